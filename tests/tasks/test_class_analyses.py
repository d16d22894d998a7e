"""Every analysis of a cross-nested or latent class model, against the independent formulas."""

from functools import cache

import numpy as np
import pytest

from benchmarks.cases.class_families import CLASS_FAMILIES
from benchmarks.cases.families import MODES
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.model.specification import parse_model
from choiceledger.tasks.calibrate.record import CalibrationTask
from choiceledger.tasks.compare.record import ComparisonTask
from choiceledger.tasks.elasticities.record import ElasticityTask
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.screen.record import ScreeningTask
from choiceledger.tasks.validate.record import ValidationTask
from tests.tasks.support import compute_rows, create_fit, run_analysis

each_name = pytest.mark.parametrize("name", ["cross_nested", "classes_by_age", "three_classes"])


def fit_text(text, diaries):
    result = fit_pooled(parse_model(text), diaries, thread_count=1)
    return result, create_fit(text, result.estimates, result.covariance)


@cache
def fit_family(name):
    family = CLASS_FAMILIES[name]
    diaries = family.generate_diaries([8] * 1000)
    return family, diaries, *fit_text(family.model_text, diaries)


def compute_shares(family, values, columns):
    return family.compute_probabilities(values, columns).mean(axis=1)


@each_name
def test_forecast_surplus_and_elasticity_match_the_oracle(name):
    family, diaries, result, fit = fit_family(name)
    values, columns = result.estimates, diaries.columns
    changed = columns | {"cost_bus": 0.5 * columns["cost_bus"]}
    rows = compute_rows(
        PredictionTask((fit,), {"cost_bus": "0.5 * cost_bus"}, surplus="b_cost"), diaries
    )
    before, after = (compute_shares(family, values, x) for x in (columns, changed))
    assert [rows[f"share.{x}"].value for x in MODES] == pytest.approx(before, abs=1e-4)
    assert [rows[f"change.{x}"].value for x in MODES] == pytest.approx(after - before, abs=1e-4)
    logsums = [family.compute_class_probabilities(values, x)[1] for x in (columns, changed)]
    costs = values[[x.startswith("b_cost") for x in result.parameter_names], np.newaxis]
    gains = (logsums[0] - logsums[1]) / costs * family.compute_class_shares(values, columns["age"])
    assert rows["surplus_change"].value == pytest.approx(gains.sum(axis=0).mean(), rel=1e-3)
    raised = compute_shares(family, values, columns | {"time_bus": 1.0001 * columns["time_bus"]})
    rows = compute_rows(ElasticityTask((fit,), ("time_bus",)), diaries)
    actual = [row.value for key, row in rows.items() if key.startswith("elasticity")]
    assert actual == pytest.approx(1e4 * (raised / before - 1), abs=0.002)


def test_scenario_may_change_what_only_a_membership_reads():
    family, diaries, result, fit = fit_family("classes_by_age")
    rows = compute_rows(PredictionTask((fit,), {"age": "age + 20"}), diaries)
    columns = diaries.columns | {"age": diaries.columns["age"] + 20}
    before, after = (
        compute_shares(family, result.estimates, x) for x in (diaries.columns, columns)
    )
    assert [rows[f"change.{x}"].value for x in MODES] == pytest.approx(after - before, abs=2e-5)


@each_name
def test_validation_and_calibration_match_the_oracle(name):
    family, diaries, result, fit = fit_family(name)
    rows = compute_rows(ValidationTask((fit,)), diaries)
    expected = compute_shares(family, result.estimates, diaries.columns)
    assert [rows[f"predicted.{x}"].value for x in MODES] == pytest.approx(expected, abs=1e-4)
    targets = dict(zip(MODES, (0.2, 0.3, 0.25, 0.25), strict=True))
    values = run_analysis(CalibrationTask((fit,), targets), diaries).parameters
    assert compute_shares(family, values, diaries.columns) == pytest.approx(
        [*targets.values()], abs=2e-3
    )


@each_name
def test_screening_and_comparison_match_the_refitted_model(name):
    family, diaries, result, fit = fit_family(name)
    row = compute_rows(ScreeningTask((fit,), {"extra": {"bus": "cost_bus"}}), diaries)["extra"]
    text = family.model_text.replace("asc_bus + ", "asc_bus + extra * cost_bus + ")
    expected, larger_fit = fit_text(f"{text}\n[parameters.extra]", diaries)
    assert row.value == pytest.approx(expected.estimates[-1], abs=0.2 * row.standard_error)
    assert row.standard_error == pytest.approx(expected.standard_errors[-1], rel=0.1)
    statistics = run_analysis(ComparisonTask((fit, larger_fit)), diaries).statistics
    gain = expected.log_likelihood - result.log_likelihood
    assert statistics["log_likelihood_difference"][0] == pytest.approx(gain, abs=0.02)
    statistic = (expected.estimates[-1] / expected.standard_errors[-1]) ** 2
    assert statistics["wald_statistic"][0] == pytest.approx(statistic)
