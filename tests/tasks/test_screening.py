"""Score tests of candidate terms, run in one process."""

import numpy as np
import pytest

from benchmarks.cases.clustered_logit import fit_logit, format_model_text, generate_panel
from choiceledger.model.errors import ModelError
from choiceledger.tasks.registry import describe_task
from choiceledger.tasks.screen.record import ScreeningTask
from tests.tasks.support import compute_rows, create_fit

TERMS = {f"b_{name}": {"1": name} for name in ("rain", "cost", "age", "owner", "log_time")}


def create_problem(resident_count, seed, names=("time",)):
    """Return diaries, and a fit that misses their maximum by about two standard errors."""
    diaries, generator = generate_panel(resident_count, seed), np.random.default_rng(seed)
    diaries.columns["log_time"] = 1e-6 * np.log(diaries.columns["time"])
    for name in set(names) - set(diaries.columns):
        diaries.columns[name] = np.random.default_rng(list(name.encode())).normal(
            size=diaries.trip_count
        )
    values, covariance = fit_logit(diaries, names)
    values = generator.multivariate_normal(values, 4 * covariance)
    return diaries, create_fit(format_model_text(names), values, 5 * covariance)


@pytest.mark.parametrize("base_names", [["time"], ["time", *(f"x{i}" for i in range(60))]])
def test_one_step_estimates_match_the_refitted_models(base_names):
    diaries, fit = create_problem(2000, 0, base_names)
    rows = compute_rows(ScreeningTask((fit,), TERMS), diaries)
    for name, attributes in TERMS.items():
        values, covariance = fit_logit(diaries, [*base_names, attributes["1"]])
        error = np.sqrt(covariance[-1, -1])
        assert rows[name].value == pytest.approx(values[-1], abs=0.5 * error), name
        assert rows[name].standard_error == pytest.approx(error, rel=0.1), name
    assert rows["b_rain"].p_value < 1e-4


def test_true_restrictions_are_rejected_at_the_nominal_rate():
    p_values = []
    for seed in range(40):
        diaries, fit = create_problem(6000, seed, ["time", "rain"])
        terms = {name: TERMS[name] for name in TERMS if name != "b_rain"}
        rows = compute_rows(ScreeningTask((fit,), terms), diaries, 2.0, seed)
        p_values += [row.p_value for row in rows.values()]
    assert 0.01 < np.mean(np.array(p_values) < 0.05) < 0.1
    assert 0.4 < np.mean(p_values) < 0.6


def test_recomputed_hessians_give_the_same_estimates(monkeypatch):
    diaries, fit = create_problem(2000, 0)
    expected = compute_rows(ScreeningTask((fit,), TERMS), diaries)
    monkeypatch.setattr("choiceledger.tasks.screen.handler._MAX_CACHED_ENTRY_COUNT", 0)
    for name, row in compute_rows(ScreeningTask((fit,), TERMS), diaries).items():
        assert row.value == pytest.approx(expected[name].value, abs=0.01 * row.standard_error)


def test_term_without_variation_gets_no_number():
    diaries, fit = create_problem(2000, 0)
    terms = {"b_never": {"1": "time < 0"}, "b_always": {"1": "time > 0"}, "b_rain": {"1": "rain"}}
    rows = compute_rows(ScreeningTask((fit,), terms), diaries)
    assert [row.value is None for row in rows.values()] == [True, True, False]


@pytest.mark.parametrize(
    ("terms", "message"),
    [
        ({}, "1 to 20 terms"),
        ({f"b{index}": {"1": "rain"} for index in range(21)}, "1 to 20 terms"),
        ({"b_time": {"1": "rain"}}, "already has a parameter"),
        ({"b x": {"1": "rain"}}, "a name has"),
        ({"b": {"bus": "rain"}}, "unknown alternative 'bus'; expected 0, 1"),
        ({"b": {"1": "asc * rain"}}, "parameter 'asc' cannot appear"),
        ({"b": {"1": "resident_id"}}, "identifier column"),
        ({"b": {"0": "time / 60"}}, "b_time, b are not identified"),
        ({"b": {"0": "age", "1": "age"}}, "the same in every utility"),
        ({"b": {}}, "appears in no utility"),
    ],
)
def test_invalid_term_names_its_cause(terms, message):
    fit = create_fit(format_model_text(["time"]), (0, 0), np.eye(2))
    with pytest.raises(ModelError, match=message):
        describe_task(ScreeningTask((fit,), terms))
