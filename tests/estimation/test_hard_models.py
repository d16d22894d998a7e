"""Synthetic stand-ins for the kinds of real survey that defeat a simpler estimator."""

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.clustered_logit import fit_logit, format_model_text, generate_panel
from benchmarks.cases.random_models import generate_case
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model
from tests.estimation.binary_logits import (
    LOGIT_TASK,
    LOGIT_TRUTH,
    RESIDENT_COUNT,
    TRIP_COUNT,
    create_logit_text,
    fit_pooled_logit,
    generate_binary_diaries,
)
from tests.estimation.support import replace_columns

SEEDS = range(3)


def draw_resident_values(lower, upper):
    return np.repeat(np.random.default_rng(5).uniform(lower, upper, RESIDENT_COUNT), TRIP_COUNT)


def draw_choices(utilities):
    return (utilities + np.random.default_rng(6).logistic(size=len(utilities)) > 0).astype(float)


def assert_near(result, expected_values, max_errors):
    assert_typically_near([result], expected_values, max_errors)


def assert_typically_near(results, expected_values, max_errors):
    """The width varies with the noise in the scores' tail, so max_errors limits its median."""
    for result in results:
        assert result.estimate.converged, result.estimate.warnings
        errors = np.minimum(result.standard_errors, max_errors)
        assert np.abs((result.parameters - expected_values) / errors).max() < 3.5
    assert (np.median([item.standard_errors for item in results], axis=0) < max_errors).all()


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(
    ("terms", "bounds"),
    [(["x"], (996, 1030)), (["x", "x * x"], (18, 80)), (["x"], (0, 1e-6)), (["x"], (0, 1e7))],
    ids=["uncentred", "age_and_its_square", "tiny_unit", "huge_unit"],
)
def test_badly_conditioned_covariates_are_identified(terms, bounds, seed):
    text = create_logit_text(
        "\n".join(f"b{index} = {{}}" for index in range(len(terms))),
        "".join(f" + b{index} * {term}" for index, term in enumerate(terms)),
    )
    diaries = replace_columns(x=draw_resident_values(*bounds))
    pooled = fit_pooled(parse_model(text), diaries, thread_count=1)
    result = run_job(FitTask(text), diaries, 1.0, seed)
    assert_near(result, pooled.estimates, 3 * pooled.standard_errors)


@pytest.mark.parametrize("seed", SEEDS)
def test_warm_start_moves_a_new_collinear_parameter(seed):
    x, columns = draw_resident_values(7, 9), generate_binary_diaries().columns
    choices = draw_choices(-7.7 + x - 0.8 * columns["time"] - 0.5 * columns["cost"])
    diaries = replace_columns(x=x, choice=choices)
    earlier = run_job(LOGIT_TASK, diaries, 2.0, seed)
    task = FitTask(
        create_logit_text("b_x = {}", " + b_x * x"),
        start_values=dict(zip(earlier.parameter_names, earlier.parameters.tolist(), strict=True)),
        start_covariance=earlier.estimate.covariance,
    )
    assert_near(run_job(task, diaries, 2.0, seed + 10), [-7.7, -0.8, -0.5, 1], [0.5, 0.1, 0.1, 0.1])


def test_mode_with_a_share_of_4_in_1000_is_estimated():
    columns = generate_binary_diaries().columns
    choices = draw_choices(-5.9 - 0.8 * columns["time"] - 0.5 * columns["cost"])
    assert choices.mean() == pytest.approx(0.004, abs=0.0007)
    results = [run_job(LOGIT_TASK, replace_columns(choice=choices), 4.0, x) for x in range(5)]
    assert_typically_near(results, [-5.9, -0.8, -0.5], 0.4)
    for result in results[:3]:
        assert_near(result, [-5.9, -0.8, -0.5], 0.5)


def test_wide_constant_of_a_rare_mode_is_estimated():
    """The first round of estimation can put the standard deviation at zero."""
    results = [fit_wide_rare_constant(seed) for seed in (29, 65, 66)]
    assert_typically_near(results, [-5.5, 1.8, -0.8, -0.5], [0.6, 1.0, 0.1, 0.1])
    for result in results[:2]:
        assert_near(result, [-5.5, 1.8, -0.8, -0.5], 0.6)


def fit_wide_rare_constant(seed):
    generator, resident_count, trip_count = np.random.default_rng(seed), 10_000, 20
    times, costs = generator.normal(size=(2, resident_count * trip_count))
    constants = np.repeat(generator.normal(-5.5, 1.8, resident_count), trip_count)
    utilities = constants - 0.8 * times - 0.5 * costs + generator.logistic(size=len(times))
    columns = {"choice": 1.0 * (utilities > 0), "time": times, "cost": costs}
    text = create_logit_text().replace("asc = {}", 'asc.distribution = "normal"')
    diaries = Diaries(trip_count * np.arange(resident_count + 1), columns)
    return run_job(FitTask(text), diaries, 1.0, seed)


@pytest.mark.parametrize(
    ("seed", "fit_count", "max_error"),
    [
        pytest.param(
            12, 1, 0.5, marks=pytest.mark.xfail(strict=False, reason="the hidden tail is wide")
        ),
        (248, 3, 0.3),
    ],
)
def test_narrow_normal_coefficients_are_estimated_from_two_trips_each(seed, fit_count, max_error):
    case = generate_case(seed)
    task = FitTask(case.model_text)
    results = [run_job(task, case.diaries, case.epsilon, seed + x) for x in range(fit_count)]
    assert_typically_near(results, [case.truth[x] for x in results[0].parameter_names], max_error)


@pytest.mark.parametrize("seed", SEEDS)
def test_code_for_no_path_does_not_set_the_unit(seed):
    columns = generate_binary_diaries().columns
    times = np.where(
        np.random.default_rng(7).random(len(columns["time"])) < 0.2, 99_999, columns["time"]
    )
    diaries = replace_columns(
        time=times, choice=draw_choices(0.3 - 0.8 * times - 0.5 * columns["cost"])
    )
    assert_near(run_job(LOGIT_TASK, diaries, 1.0, seed), list(LOGIT_TRUTH.values()), 0.06)


@pytest.mark.parametrize("seed", SEEDS)
def test_standard_deviation_is_estimated_from_one_trip_each(seed):
    generator, count = np.random.default_rng(8), 20_000
    times = generator.uniform([5, 10, 10], [40, 50, 80], (count, 3))
    costs = generator.uniform([1, 1, 0], [8, 4, 0], (count, 3))
    utilities = generator.normal(-0.06, 0.03, (count, 1)) * times - 0.3 * costs + [0, -0.4, 0.5]
    columns = {"choice": np.argmax(utilities + generator.gumbel(size=(count, 3)), axis=1) * 1.0}
    for index in range(3):
        columns |= {f"time{index}": times[:, index], f"cost{index}": costs[:, index]}
    text = """
        choice = "choice"
        parameters = { asc1 = {}, asc2 = {}, b_time.distribution = "normal", b_cost = {} }
        [alternatives]
        0.utility = "b_time * time0 + b_cost * cost0"
        1.utility = "asc1 + b_time * time1 + b_cost * cost1"
        2.utility = "asc2 + b_time * time2"
    """
    result = run_job(FitTask(text), Diaries(np.arange(count + 1), columns), 4.0, seed)
    assert_near(result, [-0.4, 0.5, -0.06, 0.03, -0.3], [0.1, 0.15, 0.005, 0.008, 0.03])


@pytest.mark.parametrize("seed", SEEDS)
def test_lognormal_coefficient_of_the_wrong_sign_is_named(seed):
    task = FitTask(create_logit_text(cost_table='{ distribution = "lognormal" }'))
    estimate = run_job(task, generate_binary_diaries(), 1.0, seed).estimate
    assert not estimate.converged
    assert estimate.warnings[0].startswith("b_cost tends to zero")
    assert estimate.warnings[0].endswith("it should be negative_lognormal")


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("epsilon", [1.0, 5.0])
def test_constants_are_named_if_nobody_chooses_the_base_alternative(epsilon, seed):
    text = """
        choice = "choice"
        parameters = { asc0 = {}, asc1 = {}, b_time = {} }
        [alternatives]
        0.utility = "asc0"
        1.utility = "asc1 + b_time * time"
        2.utility = "0"
    """
    estimate = run_job(FitTask(text), generate_binary_diaries(), epsilon, seed).estimate
    assert "not identified by these data at this epsilon: asc0, asc1 (" in estimate.warnings[0]
    assert estimate.standard_errors[2] < 0.05


@pytest.mark.parametrize("seed", [1006, 1012])
def test_diverging_constants_do_not_cost_the_other_estimates(seed):
    """With these seeds, noise points a step of 11 or of 190 utility units along the constants."""
    test_constants_are_named_if_nobody_chooses_the_base_alternative(5.0, seed)


def test_slope_is_estimated_beside_constants_that_have_diverged_far():
    test_constants_are_named_if_nobody_chooses_the_base_alternative(5.0, 2026)


def test_standard_errors_include_the_variance_of_long_diaries():
    names, ratios = ["time", "rain", "age"], []
    for seed in range(8):
        diaries = generate_panel(6000, seed)
        result = run_job(FitTask(format_model_text(names)), diaries, 4.0, seed)
        ratios.append(result.standard_errors / np.sqrt(fit_logit(diaries, names)[1].diagonal()))
    assert np.mean(ratios, axis=0).min() > 0.97


@pytest.mark.parametrize(
    ("max_error", "seed_count"),
    [(0.16, 1), pytest.param(0.13, 3, marks=pytest.mark.xfail(strict=True, reason="too wide"))],
)
def test_wide_lognormal_coefficient_is_estimated(max_error, seed_count):
    columns, generator = generate_binary_diaries().columns, np.random.default_rng(9)
    coefficients = np.repeat(generator.lognormal(-0.5, 2.5, RESIDENT_COUNT), TRIP_COUNT)
    choices = draw_choices(0.3 - 0.8 * columns["time"] - coefficients * columns["cost"])
    task = FitTask(create_logit_text(cost_table='{ distribution = "negative_lognormal" }'))
    for seed in range(seed_count):
        result = run_job(task, replace_columns(choice=choices), 8.0, seed)
        assert_near(result, [0.3, -0.8, -0.5, 2.5], max_error)


def test_residents_who_never_vary_are_covered_or_named():
    """2% of the residents always choose an alternative that the others seldom do."""
    resident_count, trip_count = 10_000, 20
    times, costs = np.random.default_rng(10).normal(size=(2, resident_count * trip_count))
    choices = draw_choices(-2.5 - 0.8 * times - 0.5 * costs)
    choices[: len(choices) // 50] = 1
    columns = {"choice": choices, "time": times, "cost": costs}
    diaries = Diaries(trip_count * np.arange(resident_count + 1), columns)
    pooled = fit_pooled_logit(diaries)
    assert pooled.estimates[0] + 2.5 > 10 * pooled.standard_errors[0]
    for seed in SEEDS:
        assert_near(run_job(LOGIT_TASK, diaries, 1.0, seed), pooled.estimates, 0.15)


def test_ordinary_long_tails_raise_no_warning():
    columns = generate_binary_diaries().columns
    costs = np.exp(0.7 * columns["cost"])
    diaries = replace_columns(
        cost=costs, choice=draw_choices(0.3 - 0.8 * columns["time"] - 0.5 * costs)
    )
    assert not any(run_job(LOGIT_TASK, diaries, 1.0, seed).estimate.warnings for seed in range(8))


def test_underfunded_fit_stops_early_and_names_a_sufficient_epsilon():
    result = run_job(LOGIT_TASK, generate_binary_diaries(), 0.04, 0)
    assert not result.estimate.converged
    assert result.spent_fraction < 0.1
    epsilon = float(result.estimate.warnings[0].split("an epsilon of about ")[1].split(",")[0])
    assert run_job(LOGIT_TASK, generate_binary_diaries(), epsilon, 1).estimate.converged


@pytest.mark.parametrize(("trip_count", "is_stopped"), [(1, True), (12, False)])
def test_early_stop_is_repeatable_and_follows_the_length_of_the_diaries(trip_count, is_stopped):
    generator, resident_count = np.random.default_rng(0), 2500
    names = ["time", "cost", *(f"x{index}" for index in range(5))]
    columns = {name: generator.normal(size=resident_count * trip_count) for name in names}
    columns["choice"] = draw_choices(0.3 - 0.8 * columns["time"] - 0.5 * columns["cost"])
    text = create_logit_text(
        "\n".join(f"b_{name} = {{}}" for name in names[2:]),
        "".join(f" + b_{name} * {name}" for name in names[2:]),
    )
    diaries = Diaries(trip_count * np.arange(resident_count + 1), columns)
    for seed in range(4):
        result = run_job(FitTask(text), diaries, 1.0, seed)
        assert (result.spent_fraction < 0.1) == is_stopped
        assert any("needs an epsilon" in text for text in result.estimate.warnings) == is_stopped


@pytest.mark.parametrize("seed", range(3))
def test_mode_with_30_users_gets_an_interval_that_covers(seed):
    """Noise hides so few users, so the interval has no lower limit."""
    generator, trip_count = np.random.default_rng(0), RESIDENT_COUNT * TRIP_COUNT
    columns = generate_binary_diaries().columns
    utilities = [0 * columns["time"], 0.3 - 0.8 * columns["time"], np.full(trip_count, -6.2)]
    choices = np.argmax(utilities + generator.gumbel(size=(3, trip_count)), axis=0)
    assert 25 <= np.sum(choices == 2) <= 35
    text = create_logit_text("asc_rare = {}") + '2.utility = "asc_rare"'
    result = run_job(FitTask(text), replace_columns(choice=1.0 * choices), 1.0, seed)
    assert np.abs((result.parameters - [0.3, -0.8, 0, 0]) / result.standard_errors)[:3].max() < 3
    lower, upper = result.estimate.intervals[3]
    assert lower is None and -6.2 < upper < -2


def test_weights_give_the_weighted_estimate():
    columns, weights = generate_binary_diaries().columns, draw_resident_values(0, 1) ** 2 * 900
    choices = draw_choices(weights / 600 - 0.8 * columns["time"] - 0.5 * columns["cost"])
    diaries = replace_columns(expansion=weights, choice=choices)
    text = f'weight = "expansion"\nmax_weight = 5000\n{LOGIT_TASK.model_text}'
    pooled = fit_pooled(parse_model(text), diaries, thread_count=1)
    assert pooled.estimates[0] - fit_pooled_logit(diaries).estimates[0] > 0.3
    assert_near(
        run_job(FitTask(text), diaries, 2.0, 0), pooled.estimates, 3 * pooled.standard_errors
    )


def test_ample_budget_gives_the_pooled_standard_errors_of_a_mixed_logit():
    diaries = generate_binary_diaries(taste_deviation=1.5)
    text = LOGIT_TASK.model_text.replace("asc = {}", 'asc = { distribution = "normal" }')
    pooled = fit_pooled(parse_model(text), diaries, thread_count=1)
    result = run_job(FitTask(text), diaries, 1e7, 0, offline_fraction=0)
    assert result.standard_errors == pytest.approx(pooled.standard_errors, rel=0.05)


def test_zero_standard_deviation_converges_with_many_residents():
    times, costs = np.random.default_rng(11).normal(size=(2, 20_000 * TRIP_COUNT))
    columns = {
        "choice": draw_choices(0.3 - 0.8 * times - 0.5 * costs),
        "time": times,
        "cost": costs,
    }
    task = FitTask(create_logit_text(cost_table='{ distribution = "normal" }'))
    result = run_job(task, Diaries(TRIP_COUNT * np.arange(20_001), columns), 3.0, 0)
    assert_near(result, [0.3, -0.8, -0.5, 0], 0.1)


def test_fit_without_usable_trips_stops_early_and_says_so():
    diaries = replace_columns(choice=np.full(RESIDENT_COUNT * TRIP_COUNT, 7.0))
    result = run_job(LOGIT_TASK, diaries, 1.0, 0)
    assert result.estimate.warnings[0].startswith("too few residents have usable trips")
    assert result.spent_fraction < 0.1
