"""Limits bound what a task costs operators and nodes, and not only its text."""

import asyncio
import contextlib
import time
from unittest import mock

import pytest

from choiceledger.dictionary.tasks import check_task_size
from choiceledger.estimation.task import FitTask
from choiceledger.model.checks import redundancy
from choiceledger.model.checks.identification import expand_expression
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import parse_data_expression
from choiceledger.model.specification import parse_model
from choiceledger.operator.http.background import run_in_background
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.limits import submission_budgets
from choiceledger.operator.http.limits.admission import RequestClass
from choiceledger.operator.http.routes.request_routes import withdraw_request
from choiceledger.operator.http.server import collect_routes
from choiceledger.queries import records
from choiceledger.tasks.predict.record import PredictionTask

SERVICE = mock.Mock()
PARAMETER_SUM = "+".join(f"p{index}*y{index}" for index in range(128))


def create_model(utilities, parameter_count=128):
    lines = [
        'choice = "c"',
        "[parameters]",
        *(f"p{index} = {{}}" for index in range(parameter_count)),
    ]
    for index, utility in enumerate(utilities):
        lines += [f"[alternatives.a{index}]", f'utility = "{utility}"']
    return "\n".join(lines)


def sum_columns(count):
    return "+".join(f"x{index}" for index in range(count))


LARGEST_LINEAR_MODEL = create_model(
    "+".join(f"p{index}*x{index}_{mode}" for index in range(128)) for mode in range(16)
)


@pytest.mark.parametrize(
    ("utility", "message"),
    [
        (f"({PARAMETER_SUM})*({sum_columns(12 * 100)})", "more than 8192 names"),
        (f"({PARAMETER_SUM})*max({','.join(['a**b'] * 420)})", "more than 8192 names"),
        ("+".join(f"exp(p{i % 128}*(x+{i}))" for i in range(400)), "nonlinear terms"),
    ],
    ids=["product-of-sums", "copied-factor", "nonlinear"],
)
def test_short_text_with_a_large_expansion_is_refused(utility, message):
    with pytest.raises(ModelError, match=message):
        check_task_size(FitTask(create_model([utility, "0"]), None, "surrogate"))


def test_model_on_a_ledger_is_read_whatever_its_size():
    text = create_model([f"({PARAMETER_SUM})*({sum_columns(70)})", "0"])
    with pytest.raises(ModelError, match="more than 8192"):
        parse_model(text, limits_size=True)
    assert len(parse_model(text).parameters) == 128


def test_largest_ordinary_models_are_accepted_and_scenarios_multiply_them():
    for text in (LARGEST_LINEAR_MODEL, create_model([f"p0*({PARAMETER_SUM[6:]}+cost)", "0"])):
        check_task_size(FitTask(text, None, "surrogate"))
    fits = (records.FittedModel(LARGEST_LINEAR_MODEL, (0.0,) * 128),)
    scenarios = [(str(index), {"x0_0": "2 * x0_0"}) for index in range(16)]
    check_task_size(PredictionTask(fits, {}, dict(scenarios[:8])))
    with pytest.raises(ModelError, match="fewer scenarios"):
        check_task_size(PredictionTask(fits, {}, dict(scenarios)))


def test_many_factors_are_not_copied_into_every_summand():
    text = f"({sum_columns(900)})" + "".join(f"*z{index}" for index in range(58))
    assert sum(map(len, expand_expression(parse_data_expression(text, ())))) < 900


def test_callers_take_turns_on_the_background_thread():
    callers = []

    def record_caller(caller):
        return run_in_background(lambda: (time.sleep(0.01), callers.append(caller)), caller)

    async def run_calls():
        await asyncio.gather(*map(record_caller, ["flood"] * 10 + ["other"]))

    asyncio.run(run_calls())
    assert callers.index("other") == 1


def create_call(caller):
    call = mock.Mock(service=SERVICE)
    call.caller.name = caller
    return call


def test_submissions_of_one_researcher_cannot_fill_the_log(monkeypatch):
    monkeypatch.setattr(submission_budgets, "encode_entry", lambda entry: bytes(2**20 - 1))
    for _ in range(16):
        submission_budgets.charge_entry(create_call("flood"), mock.Mock())
    with pytest.raises(HttpError, match="too many submissions"):
        submission_budgets.charge_entry(create_call("flood"), mock.Mock())
    submission_budgets.charge_entry(create_call("other"), mock.Mock())


def test_withdrawals_of_one_caller_cannot_fill_the_log(monkeypatch):
    monkeypatch.setattr(submission_budgets, "DAILY_BYTES", 5 * 2**10 + 1)
    call = create_call("flood")
    call.service = mock.Mock(submit=mock.AsyncMock())
    call.service.state.requests.find_outcome.return_value = None
    call.decode_body.return_value.request_id = "0" * 32
    for _ in range(20):
        with contextlib.suppress(HttpError):
            asyncio.run(withdraw_request(call))
    assert call.service.submit.call_count == 5


def test_only_residents_use_the_limit_of_grants():
    assert not [route for route in collect_routes() if route.request_class is RequestClass.WRITE]


def test_check_for_redundant_parameters_counts_the_size_of_each_feature():
    conditions = "*".join(f"(x>{index})" for index in range(16))
    text = create_model([f"p0*(rain*{conditions}*max({','.join(['rain**3'] * 100)}))", "0"], 1)
    with mock.patch.object(redundancy, "ColumnReader", side_effect=AssertionError):
        redundancy.check_redundant_parameters(parse_model(text), {"rain": ("0", "1")})
