"""Whole fits through the in-process harness, against pooled fits and generating values."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.accuracy.harness import ResampledNodes, run_job
from benchmarks.cases.populations import CASES
from benchmarks.cases.surveys import SURVEY_MODELS
from choiceledger.estimation.measurement.matrices import unpack_triangle
from choiceledger.estimation.measurement.statistics import decode_statistic
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model
from choiceledger.simulation.synthetic.populations import generate_population
from choiceledger.tasks.registry import forecast_precision
from tests.estimation.binary_logits import (
    AMPLE_EPSILON,
    LOGIT_TASK,
    LOGIT_TRUTH,
    RESIDENT_COUNT,
    TRIP_COUNT,
    create_logit_text,
    fit_pooled_logit,
    generate_binary_diaries,
    measure_distance,
)


def test_intervals_cover_the_generating_values():
    scores = []
    for seed in range(30):
        result = run_job(LOGIT_TASK, generate_binary_diaries.__wrapped__(seed), 1.0, seed)
        assert result.estimate.converged
        scores += list((result.parameters - list(LOGIT_TRUTH.values())) / result.standard_errors)
    assert 0.7 < np.sqrt(np.mean(np.square(scores))) < 1.2


def test_small_mixed_logit_is_near_its_generating_values():
    spec = CASES["small"]
    task = FitTask(spec.model_text)
    result = run_job(task, generate_population(spec, 1)[1], spec.epsilon, 1)
    truth = [spec.truth[name] for name in result.parameter_names]
    assert result.estimate.converged
    assert len(result.steps) < 60
    assert np.abs((result.parameters - truth) / result.standard_errors).max() < 3.3
    assert result.standard_errors.max() < 0.15
    covariance = unpack_triangle(np.frombuffer(result.estimate.covariance))
    assert np.sqrt(np.diag(covariance)) == pytest.approx(result.standard_errors)
    assert np.linalg.eigvalsh(covariance).min() > 0


@pytest.mark.parametrize(("time_unit", "cost_unit"), [(1 / 60, 100), (3600, 1e-3)])
def test_units_need_no_starting_values(time_unit, cost_unit):
    diaries = generate_binary_diaries(time_unit=time_unit, cost_unit=cost_unit)
    result = run_job(LOGIT_TASK, diaries, 3.0, 0)
    assert result.estimate.converged
    assert measure_distance(result, fit_pooled_logit(diaries)) < 0.8


def test_misspecified_model_gets_clustered_standard_errors():
    diaries = generate_binary_diaries(taste_deviation=3.0)
    pooled = fit_pooled_logit(diaries)
    result = run_job(LOGIT_TASK, diaries, 20.0, 0)
    assert pooled.standard_errors[0] > 1.5 * pooled.hessian_standard_errors[0]
    assert result.standard_errors == pytest.approx(pooled.standard_errors, rel=0.12)


def test_outliers_move_the_estimate_toward_the_pooled_one_and_are_named():
    diaries = generate_binary_diaries()
    costs = diaries.columns["cost"].copy()
    costs[:: 50 * TRIP_COUNT] = np.abs(costs[:: 50 * TRIP_COUNT]) + 25
    diaries = replace(diaries, columns={**diaries.columns, "cost": costs})
    pooled = fit_pooled_logit(diaries)
    outlier_effect = pooled.estimates[2] - LOGIT_TRUTH["b_cost"]
    assert outlier_effect > 7 * pooled.standard_errors[2]
    results = [run_job(LOGIT_TASK, diaries, 2.0, seed) for seed in range(10)]
    assert sum("b_cost" in " ".join(result.estimate.warnings) for result in results) >= 8
    errors = np.array([result.parameters[2] - pooled.estimates[2] for result in results])
    assert abs(errors.mean()) < outlier_effect / 2
    assert np.sqrt(np.mean((errors / [item.standard_errors[2] for item in results]) ** 2)) < 2


def add_holder_column(share, value=1.0):
    """Return diaries whose column `held` has value for that share of residents, and else 0."""
    diaries = generate_binary_diaries()
    is_holder = np.arange(diaries.trip_count) < share * diaries.trip_count
    return replace(diaries, columns={**diaries.columns, "held": value * is_holder})


@pytest.mark.parametrize(("share", "value"), [(0.04, 1.0), (0.04, 300.0), (0.9, 1.0)])
def test_attribute_that_distinguishes_few_residents_is_estimated(share, value):
    diaries = add_holder_column(share, value)
    task = FitTask(create_logit_text("b_held = {}", " + b_held * held"))
    pooled = fit_pooled(parse_model(task.model_text), diaries, thread_count=1)
    results = [run_job(task, diaries, 4.0, seed) for seed in range(5)]
    assert sum(result.estimate.converged for result in results) >= 4
    for result in results:
        assert abs(result.parameters[-1] - pooled.estimates[-1]) < 2.5 * result.standard_errors[-1]
    typical_error = np.median([result.standard_errors[-1] for result in results])
    assert 1 < typical_error / pooled.standard_errors[-1] < 4


def test_filter_that_leaves_few_residents_is_estimated():
    diaries, text = add_holder_column(0.15), f'filter = "held"\n{LOGIT_TASK.model_text}'
    pooled = fit_pooled(parse_model(text), diaries, thread_count=1)
    result = run_job(FitTask(text), diaries, 4.0, 0)
    assert result.estimate.converged
    assert measure_distance(result, pooled) < 1.2


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("share", "epsilon"), [(0.2, 3.0), (0.2, 1.0), (0.5, 1.0)])
def test_attribute_that_predicts_choices_perfectly_is_named(share, epsilon, seed):
    diaries = add_holder_column(share)
    choices = diaries.columns["choice"] * (1 - diaries.columns["held"])
    diaries = replace(diaries, columns={**diaries.columns, "choice": choices})
    task = FitTask(create_logit_text("b_held = {}", " + b_held * held"))
    estimate = run_job(task, diaries, epsilon, seed).estimate
    assert estimate.warnings[0].startswith("not identified by these data at this epsilon: b_held")


@pytest.mark.parametrize("seed", range(3))
def test_lognormal_coefficient_recovers_from_a_distant_start(seed):
    diaries = generate_binary_diaries(cost_unit=100.0)
    text = create_logit_text(cost_table='{ distribution = "negative_lognormal", start = 0 }')
    result = run_job(FitTask(text), diaries, 3.0, seed)
    assert result.estimate.converged
    assert abs(result.parameters[2] - np.log(0.005)) < 3 * result.standard_errors[2] < 0.5


@pytest.mark.parametrize(("model_filter", "expected_share"), [("1", 1 / 3), ("choice < 2", 0)])
def test_unusable_trips_are_reported_unless_the_filter_excludes_them(model_filter, expected_share):
    diaries = generate_binary_diaries()
    choices = np.where(np.arange(diaries.trip_count) % 3, diaries.columns["choice"], 2)
    diaries = replace(diaries, columns={**diaries.columns, "choice": choices})
    task = FitTask(f'filter = "{model_filter}"\n{LOGIT_TASK.model_text}')
    estimate = run_job(task, diaries, 3.0, 0).estimate
    share, noise = estimate.statistics["unusable_trip_share"]
    assert abs(share - expected_share) < 4 * noise < 0.04
    assert ["trips were left out" in text for text in estimate.warnings] == [True][: share > 0.1]


def test_ample_budget_reproduces_the_pooled_fit_and_its_statistics():
    diaries = generate_binary_diaries()
    pooled = fit_pooled_logit(diaries)
    result = run_job(LOGIT_TASK, diaries, AMPLE_EPSILON, 0, offline_fraction=0)
    assert measure_distance(result, pooled) < 0.01
    expected_statistics = {
        "log_likelihood": pooled.log_likelihood,
        "null_log_likelihood": pooled.null_log_likelihood,
        "rho_squared": 1 - pooled.log_likelihood / pooled.null_log_likelihood,
        "aic": 6 - 2 * pooled.log_likelihood,
        "bic": 3 * np.log(RESIDENT_COUNT) - 2 * pooled.log_likelihood,
    }
    for name, expected in expected_statistics.items():
        value, noise = result.estimate.statistics[name]
        assert abs(value - expected) < 4 * noise < 1e-4 * abs(expected)


@pytest.mark.parametrize(("name", "tolerance"), [("S1", 0.01), ("S2", 0.25), ("E1", 0.01)])
def test_survey_matches_its_reference(name, tolerance):
    survey = SURVEY_MODELS[name]
    task, diaries = FitTask(survey.text), survey.read_diaries()
    # With one copy of each respondent, the largest budget leaves noise of half the tolerance.
    nodes = ResampledNodes(task, diaries, np.tile(np.arange(diaries.resident_count), 4), 0)
    result = run_job(task, nodes, 1e8, 0, offline_fraction=0)
    estimates, errors, clustered = np.transpose(
        [survey.parameters[parameter] for parameter in result.parameter_names]
    )
    assert np.abs((result.parameters - estimates) / errors).max() < tolerance
    assert 2 * result.standard_errors == pytest.approx(clustered, rel=0.15)


def test_large_cohort_with_an_ample_budget_is_stable():
    """Noise is then below the error of a one-sided difference, which must not be taken for news."""
    survey, copy_count = SURVEY_MODELS["E1"], 100
    diaries = survey.read_diaries()
    copies = Diaries(
        np.cumulative_sum(np.tile(np.diff(diaries.offsets), copy_count), include_initial=True),
        {name: np.tile(values, copy_count) for name, values in diaries.columns.items()},
    )
    result = run_job(FitTask(survey.text), copies, AMPLE_EPSILON, 0, offline_fraction=0)
    estimates, errors, _ = np.transpose(
        [survey.parameters[name] for name in result.parameter_names]
    )
    assert result.estimate.converged
    assert np.abs((result.parameters - estimates) / errors).max() < 0.01


def test_interval_of_a_zero_standard_deviation_reaches_zero():
    task = FitTask(create_logit_text(cost_table='{ distribution = "normal" }'))
    result = run_job(task, generate_binary_diaries(), 3.0, 0)
    assert result.estimate.converged
    assert result.parameter_names[-1] == "b_cost.sd"
    assert result.parameters[-1] <= 1.96 * result.standard_errors[-1] < 0.4


@pytest.mark.parametrize(
    ("column", "expected_names"),
    [("cost_copy", ["b_cost", "b_extra"]), ("one", ["asc", "b_extra"]), ("zero", ["b_extra"])],
)
@pytest.mark.parametrize("seed", range(4))
def test_unidentified_parameters_are_named(column, expected_names, seed):
    task = FitTask(create_logit_text("b_extra = {}", f" + b_extra * {column}"))
    result = run_job(task, generate_binary_diaries(), 2.0, seed)
    assert not result.estimate.converged
    assert (
        f"not identified by these data at this epsilon: {', '.join(expected_names)} ("
        in (result.estimate.warnings[0])
    )
    names = np.array(result.parameter_names)
    assert list(names[np.isnan(result.standard_errors)]) == expected_names


@pytest.mark.parametrize("seed", [155, 169])
def test_noise_along_the_longest_axis_does_not_identify_a_duplicated_column(seed):
    test_unidentified_parameters_are_named("cost_copy", ["b_cost", "b_extra"], seed)


def test_noise_at_the_level_of_one_percent_does_not_hide_perfect_prediction():
    test_attribute_that_predicts_choices_perfectly_is_named(0.5, 1.0, 129)


def test_collinear_but_identified_parameters_get_their_standard_errors():
    task = FitTask(create_logit_text("b_extra = {}", " + b_extra * (cost + 0.1 * time * time)"))
    diaries = generate_binary_diaries()
    pooled = fit_pooled(parse_model(task.model_text), diaries, thread_count=1)
    result = run_job(task, diaries, 5.0, 0)
    assert result.estimate.converged
    assert result.standard_errors == pytest.approx(pooled.standard_errors, rel=0.3)


def test_bound_is_respected_and_reported():
    task = FitTask(create_logit_text(cost_table="{ lower = -0.3 }"))
    result = run_job(task, generate_binary_diaries(), 3.0, 0)
    assert (
        min(
            step.plan.get_candidates()[: 1 + len(step.plan.moves), 2].astype(float).min()
            for step in result.steps
        )
        >= -0.3
    )
    assert result.parameters[2] == pytest.approx(-0.3)
    assert result.estimate.warnings == (
        "at a bound: b_cost (read its interval only up to the bound)",
    )


def test_underfunded_budget_is_forecast_and_reported():
    result = run_job(LOGIT_TASK, generate_binary_diaries(), 0.02, 0)
    assert "too noisy" in forecast_precision(LOGIT_TASK, result.context).warnings[0]
    assert not result.estimate.converged
    assert all(name in " ".join(result.estimate.warnings) for name in LOGIT_TRUTH)


def test_forecast_predicts_the_standard_errors():
    diaries = generate_binary_diaries()
    results = [run_job(LOGIT_TASK, diaries, 1.0, seed) for seed in range(9)]
    forecast = forecast_precision(LOGIT_TASK, results[0].context)
    errors = np.median([item.standard_errors for item in results], axis=0)
    pooled_errors = fit_pooled_logit(diaries).standard_errors
    for item in (results[0].standard_errors, errors):
        ratio = np.mean(item / pooled_errors)
        assert forecast.standard_error_ratio == pytest.approx(ratio, rel=0.2)
    assert forecast.warnings == ()


@pytest.mark.parametrize("iteration_count", [1, 2, 3, 4])
def test_too_few_iterations_are_not_converged(iteration_count):
    task = FitTask(LOGIT_TASK.model_text, iteration_count)
    result = run_job(task, generate_binary_diaries(), 1.0, 0)
    assert len(result.steps) == iteration_count
    assert not result.estimate.converged
    assert result.estimate.warnings[-1].startswith("not converged: asc, b_time, b_cost")


def test_many_iterations_are_as_precise_as_the_default():
    """A single fit's standard errors vary with the noise in its tails, so medians are compared."""
    diaries, task = generate_binary_diaries(), FitTask(LOGIT_TASK.model_text, 300)
    defaults, results = (
        [run_job(item, diaries, 3.0, seed) for seed in range(5)] for item in (LOGIT_TASK, task)
    )
    default_errors, errors = (
        np.median([item.standard_errors for item in items], axis=0) for items in (defaults, results)
    )
    assert errors == pytest.approx(default_errors, rel=0.1)
    for result in results:
        assert len(result.steps) == 300
        assert result.estimate.converged
        assert measure_distance(result, fit_pooled_logit(diaries)) < 0.7


def test_generous_budget_is_left_partly_unspent():
    diaries = generate_binary_diaries()
    result = run_job(LOGIT_TASK, diaries, 50.0, 0)
    assert result.spent_fraction < 0.5
    assert measure_distance(result, fit_pooled_logit(diaries)) < 0.25


def test_warm_start_matches_parameters_by_name():
    diaries = generate_binary_diaries()
    earlier = run_job(LOGIT_TASK, diaries, 3.0, 0)
    task = FitTask(
        create_logit_text("b_extra = {}", " + b_extra * time * cost"),
        start_values=dict(zip(earlier.parameter_names, earlier.parameters.tolist(), strict=True)),
        start_covariance=earlier.estimate.covariance,
    )
    warm, cold = (run_job(item, diaries, 3.0, 1) for item in (task, FitTask(task.model_text)))
    first_move = next(step.plan.get_candidates()[1] for step in warm.steps if step.plan.moves)
    assert first_move == pytest.approx([*earlier.parameters, 0])
    assert warm.estimate.converged
    warm_count, cold_count = (
        sum(x.plan.is_search and bool(decode_statistic(x.plan.statistic).probes) for x in job.steps)
        for job in (warm, cold)
    )
    assert warm_count < cold_count
    assert np.abs((warm.parameters - cold.parameters) / cold.standard_errors).max() < 1.5


def test_model_wider_than_one_query_converges():
    generator = np.random.default_rng(0)
    attributes = generator.normal(size=(60, 3000 * 8))
    truth = generator.normal(0, 0.15, 60)
    columns = {f"x{index}": values for index, values in enumerate(attributes)}
    columns["choice"] = (truth @ attributes + generator.logistic(size=3000 * 8) > 0).astype(float)
    parameters = "\n".join(f"b{index} = {{}}" for index in range(60))
    utility = " + ".join(f"b{index} * x{index}" for index in range(60))
    text = f'choice = "choice"\n[parameters]\n{parameters}\n[alternatives]\n0.utility = "0"\n'
    task = FitTask(f'{text}1.utility = "{utility}"')
    result = run_job(task, Diaries(8 * np.arange(3001), columns), 20.0, 0)
    assert result.estimate.converged
    assert 0.7 < np.sqrt(np.mean(((result.parameters - truth) / result.standard_errors) ** 2)) < 1.3


def test_plain_proposer_approaches_the_optimum_without_claiming_convergence():
    task = FitTask(LOGIT_TASK.model_text, 60, "plain")
    result = run_job(task, generate_binary_diaries(), 10.0, 0)
    assert len(result.steps) == 60
    assert result.parameters == pytest.approx(list(LOGIT_TRUTH.values()), abs=0.15)
    assert not result.estimate.converged


def test_residents_without_trips_do_not_disturb_the_fit():
    diaries = generate_binary_diaries()
    padded = replace(diaries, offsets=np.concatenate([np.zeros(2000, int), diaries.offsets]))
    result = run_job(LOGIT_TASK, padded, 5.0, 0)
    pooled = fit_pooled_logit(diaries)
    assert measure_distance(result, pooled) < 0.6
    assert result.standard_errors == pytest.approx(pooled.standard_errors, rel=0.15)
