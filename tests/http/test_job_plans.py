import numpy as np
import pytest

from choiceledger.client.reporting.tables import format_plan
from choiceledger.estimation.task import FitTask
from choiceledger.ledger.residents.funding import CohortForecast
from choiceledger.operator.http.documents.job_plans import add_forecast, create_plan
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units
from choiceledger.queries.records import JobContext
from tests.client.documents import create_model_text


def plan_for_allowances(counts_by_epsilon, reserved_count=0, unreachable_count=0, missing_count=0):
    rho_units = [convert_epsilon_to_rho_units(value, DEFAULT_DELTA) for value in counts_by_epsilon]
    remaining = np.repeat(np.array(rho_units, np.int64), list(counts_by_epsilon.values()))
    counts = (len(remaining), len(remaining), reserved_count, unreachable_count, missing_count)
    return create_plan(CohortForecast(*counts, 1.0, lambda: remaining), 3, 1, DEFAULT_DELTA)


def test_allowances_are_rounded_down_in_count_and_epsilon():
    plan = plan_for_allowances({0: 220, 1.279: 320, 3: 520, 50: 1})
    rows = [
        (allowance.resident_count, allowance.epsilon) for allowance in plan.remaining_allowances
    ]
    assert rows == [(1000, 0), (800, 1.2), (500, 3)]


def test_plan_does_not_show_one_resident():
    assert plan_for_allowances({3: 650}) == plan_for_allowances({0.1: 1, 3: 649, 9: 1}, 1)
    assert plan_for_allowances({3: 150}).remaining_allowances == ()


def test_plan_names_each_reason_for_losing_residents():
    plan = plan_for_allowances(
        {3: 1000}, reserved_count=120, unreachable_count=250, missing_count=7
    )
    assert plan.cohort_size == 700
    missing, unreachable, queued = plan.warnings
    assert "100 consenting residents are left out" in missing
    assert "300 more residents" in unreachable
    assert "200 of its residents; --no-queue" in queued


def forecast_plan(resident_count, filter_line="", usable_percent=None):
    context = JobContext(0, convert_epsilon_to_rho_units(1, DEFAULT_DELTA), resident_count, 1.3)
    task = FitTask(filter_line + create_model_text())
    return add_forecast(plan_for_allowances({3: resident_count}), task, context, usable_percent)


@pytest.mark.parametrize(
    "line", ['filter = "time_bus > 9"\n', 'weight = "factor"\nmax_weight = 5\n']
)
def test_plan_promises_no_precision_for_an_unknown_share_of_residents(line):
    plan = forecast_plan(4000, line)
    assert plan.can_run
    assert plan.effective_resident_count is plan.standard_error_ratio is None
    text = " ".join(format_plan(plan).split())
    assert f"{forecast_plan(2000).effective_resident_count:,} people if it keeps 50%" in text
    assert "10%" not in text


def test_usable_percent_forecasts_the_precision_of_a_smaller_cohort():
    line = 'filter = "time_bus > 9"\n'
    plan = forecast_plan(40_000, line, usable_percent=45)
    assert plan.cohort_size == 40_000
    assert plan.effective_resident_count == forecast_plan(18_000).effective_resident_count < 18_000
    assert not forecast_plan(40_000, line, usable_percent=1).can_run
