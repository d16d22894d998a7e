"""Errors and p-values that must agree with the other numbers of a result."""

from unittest.mock import Mock, patch

import numpy as np
import pytest
from scipy import special

from choiceledger.operator.http.documents import job_requests
from choiceledger.queries.records import Estimate, FittedModel, Weight
from choiceledger.tasks.calibrate.record import CalibrationTask
from choiceledger.tasks.compare.record import ComparisonTask
from choiceledger.tasks.tabulate.table_syntax import parse_segmentation
from choiceledger.tasks.validate.record import ValidationTask
from tests.tasks.support import create_fit, index_rows, run_analysis, run_seeds
from tests.tasks.travel import TRUE_VALUES, Travel, format_model


def test_validation_p_value_is_significant_only_if_the_interval_excludes_zero():
    travel = Travel(8000, np.ceil(np.random.default_rng(0).lognormal(1.5, 0.7, 8000)).astype(int))
    travel.columns["weight"] = travel.generator.uniform(0.4, 1.6, 8000)[travel.owners]
    travel.columns["zone"] = travel.generator.uniform(0, 6, travel.size)
    travel.draw_choices(drive=0.1 * (travel.columns["zone"] - 3))
    fit, segmentation = FittedModel(format_model(), TRUE_VALUES), "zone(1, 2, 3, 4, 5)"
    task = ValidationTask((fit,), (parse_segmentation(segmentation),), Weight("weight", 2))
    estimates = run_seeds(task, travel.diaries, 12, epsilon=3)
    rows = [row for item in estimates for row in index_rows(item).values() if row.p_value]
    assert 10 < sum(row.p_value < 0.05 for row in rows) < len(rows) - 10
    assert all((row.p_value < 0.05) != (row.lower <= 0 <= row.upper) for row in rows)


@pytest.mark.parametrize("rain_effect", [-0.5, -3.0])
def test_comparison_covers_long_diaries_whether_or_not_their_differences_are_clipped(rain_effect):
    travel = Travel(30_000, np.where(np.arange(30_000) < 150, 400, 4))
    offsets = np.outer(rain_effect * travel.columns["rain"], [0, 1, 0, 0])
    travel.draw_choices(transit=offsets[:, 1])
    first, second = (special.log_softmax(travel.compute_utilities() + x, 1) for x in (0, offsets))
    expected = (second - first)[np.arange(travel.size), travel.get_choices()].sum()
    larger = FittedModel(format_model(["b"], transit="b * rain"), (*TRUE_VALUES, rain_effect))
    task = ComparisonTask((FittedModel(format_model(), TRUE_VALUES), larger))
    for estimate in run_seeds(task, travel.diaries, 10, epsilon=2):
        value, noise = estimate.statistics["log_likelihood_difference"]
        assert value == pytest.approx(expected, abs=3 * noise)


def test_calibration_keeps_the_widened_error_of_a_skewed_parameter():
    travel, text = Travel(2000), format_model()
    travel.draw_choices()
    covariance = create_fit(text, TRUE_VALUES, 1e-6 * np.eye(4)).covariance
    errors = 1e-3, 1e-3, 1e-3, 1.5e-3
    estimate = Estimate(1.0, converged=True, standard_errors=errors, covariance=covariance)
    with patch.multiple(
        job_requests,
        _get_finished_fit=Mock(return_value=(Mock(steps=[Mock(cohort_size=2000)]), text, estimate)),
        get_parameters=Mock(return_value=TRUE_VALUES),
        check_units=Mock(),
    ):
        fit = job_requests._get_fitted_model(Mock(), "base")
    calibrated = run_analysis(CalibrationTask((fit,)), travel.diaries)
    assert calibrated.standard_errors[3] == pytest.approx(errors[3])
