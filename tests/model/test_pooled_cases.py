"""Pooled fits of the shapes of data that real surveys have, against the generating values."""

import json
import tomllib

import numpy as np
import pandas as pd
import pytest
import tomli_w
from click.testing import CliRunner
from scipy.special import log_expit, logsumexp, softmax
from scipy.stats import norm

from benchmarks.cases.surveys import DATA_DIRECTORY
from choiceledger.cli.research.pooled import pooled_command
from choiceledger.estimation.pooled.integration import integrate_design
from choiceledger.estimation.pooled.proposal import create_quantiles
from choiceledger.importer.errors import InputError
from choiceledger.model.data.design import build_design, build_terms
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import ModelError, parse_model
from tests.model.pooled_cases import (
    COSTS,
    MODES,
    TIMES,
    TRUTH,
    assert_recovered,
    create_trips,
    draw_choices,
    fit_trips,
    format_model,
)


def run_command(directory, model_text, trips, *options):
    trips.to_csv(directory / "diary.csv", index=False)
    (directory / "model.toml").write_text(model_text)
    arguments = [directory / "model.toml", directory / "diary.csv", "--threads=1", *options]
    return CliRunner().invoke(pooled_command, list(map(str, arguments)), catch_exceptions=False)


@pytest.mark.parametrize("code", [99_999, 1e9])
def test_code_for_no_path_does_not_stall_the_search(code):
    trips, generator = create_trips([8] * 1500)
    trips.loc[generator.random(len(trips)) < 0.2, "time_transit"] = code
    assert_recovered(fit_trips(format_model(), draw_choices(trips, generator)), [*TRUTH.values()])


@pytest.mark.parametrize(
    ("lowest", "highest", "coefficients"),
    [
        pytest.param(996, 1030, [0.03], id="uncentred"),
        pytest.param(18, 85, [0.1, -0.001], id="age and its square"),
        pytest.param(2010, 2026, [40.36, -0.01], id="year and its square"),
        pytest.param(0, 1e-6, [1e6], id="small unit"),
        pytest.param(0, 1e9, [1e-9], id="large unit"),
    ],
)
def test_ill_conditioned_covariate_is_identified(lowest, highest, coefficients):
    trips, generator = create_trips([8] * 1500)
    trips["x"] = generator.uniform(lowest, highest, len(trips))
    effects = np.polynomial.Polynomial([0, *coefficients])(trips["x"].to_numpy())
    trips = draw_choices(trips, generator, np.outer(effects - effects.mean(), [0, 0, 1]))
    terms = {f"b_{power}": f"x ** {power}" for power in range(1, len(coefficients) + 1)}
    expected = TRUTH | {"asc_walk": TRUTH["asc_walk"] - effects.mean()}
    assert_recovered(fit_trips(format_model(terms), trips), [*expected.values(), *coefficients])


def test_rare_mode_is_identified():
    trips, generator = create_trips([4] * 3000)
    trips = draw_choices(trips, generator, [0, 0, -6.1])
    assert 0.003 < (trips["choice"] == 2).mean() < 0.005
    assert_recovered(fit_trips(format_model(), trips), [-0.4, -5.6, -0.06, -0.3])


def test_one_trip_per_resident_identifies_a_standard_deviation():
    trips, generator = create_trips([1] * 10_000)
    trips = draw_choices(trips, generator, b_time=generator.normal(-0.06, 0.03, (len(trips), 1)))
    result = fit_trips(format_model(b_time="normal"), trips, thread_count=2)
    assert_recovered(result, [-0.4, 0.5, -0.06, 0.03, -0.3])


def compute_quadrature_log_likelihood(trips, parameters):
    """Integrate over normal constants and a negative lognormal b_time, on a dense grid."""
    transit_mean, transit_sd, walk_mean, walk_sd, mu, sigma, b_cost = parameters
    normals, weights = np.polynomial.hermite_e.hermegauss(17)
    grid, spacing = np.linspace(-7, 7, 141, retstep=True)
    factors = np.exp(
        np.meshgrid(0, transit_mean + transit_sd * normals, walk_mean + walk_sd * normals)
    )
    factors, weights = factors.reshape(3, -1), np.outer(weights, weights).ravel() / (2 * np.pi)
    total = 0.0
    for _, diary in trips.groupby("resident_id"):
        utilities = -np.exp(mu + sigma * grid)[:, None, None] * diary[TIMES].to_numpy()
        odds = softmax(utilities + b_cost * diary[COSTS].to_numpy(), axis=2)
        chosen = diary["choice"].to_numpy()
        chosen_odds = odds[:, np.arange(len(diary)), chosen].prod(axis=1)
        likelihoods = np.outer(chosen_odds, factors[chosen].prod(axis=0)) / (odds @ factors).prod(1)
        total += np.log(spacing * norm.pdf(grid) @ likelihoods @ weights)
    return total


def test_wide_lognormal_coefficient_matches_dense_quadrature():
    trips, generator = create_trips([1, 3, 5, 7] * 300)
    normals = generator.standard_normal((1200, 3))[trips["resident_id"]]
    trips = draw_choices(trips, generator, normals * [0, 1, 1.5], -np.exp(2.5 * normals[:, :1] - 3))
    text = format_model(asc_transit="normal", asc_walk="normal", b_time="negative_lognormal")
    result = fit_trips(text, trips)
    assert_recovered(result, [-0.4, 1, 0.5, 1.5, -3, 2.5, -0.3])
    # Along this direction the derivative is sigma's distance from the optimum, in standard errors.
    direction = result.hessian_covariance[5] / result.hessian_standard_errors[5]
    below, centre, above = (
        compute_quadrature_log_likelihood(trips, result.estimates + step * direction)
        for step in (-0.1, 0, 0.1)
    )
    assert result.log_likelihood == pytest.approx(centre, abs=0.3)
    assert (above - below) / 0.2 == pytest.approx(0, abs=0.1)
    assert (above - 2 * centre + below) / 0.01 == pytest.approx(-1, abs=0.05)


@pytest.mark.parametrize("trip_count", [10, 20, 25, 40])
def test_integration_finds_a_second_mode_beyond_five_standard_deviations(trip_count):
    model = parse_model(
        'choice = "choice"\nparameters.b = { distribution = "lognormal" }\n'
        'alternatives = { 0.utility = "0", 1.utility = "b" }'
    )
    terms, mu, sigma = build_terms(model), -9.0, 2.0
    [derivatives] = integrate_design(
        terms,
        build_design(model, Diaries(np.array([0, trip_count]), {"choice": np.ones(trip_count)})),
        np.concatenate(terms.expand_parameters(np.array([mu, sigma]))),
        quantiles=create_quantiles(1, 256),
        shifts=np.random.default_rng(0).random((1, 2)),
        hessian_draw_count=1,
    )
    grid, spacing = np.linspace(-9, 9, 1801, retstep=True)
    log_densities = norm.logpdf(grid) + trip_count * log_expit(np.exp(mu + sigma * grid))
    assert derivatives.log_likelihoods[0] == pytest.approx(
        logsumexp(log_densities, b=spacing), abs=0.02
    )
    assert derivatives.scores[0, 0] == pytest.approx(
        softmax(log_densities) @ grid / sigma, abs=0.05
    )


@pytest.mark.parametrize(
    ("offsets", "expected"),
    [([0, 0, -99], ("asc_walk",)), ([-99, 0, 0], ("asc_transit", "asc_walk"))],
)
def test_constants_of_a_mode_that_nobody_chooses_are_named(offsets, expected):
    trips, generator = create_trips([4] * 1000)
    result = fit_trips(format_model(), draw_choices(trips, generator, offsets))
    assert (result.converged, result.unidentified_names) == (False, expected)
    assert (np.abs(result.estimates[2:] - [-0.06, -0.3]) < 3.5 * result.standard_errors[2:]).all()


def test_duplicate_columns_of_a_mixed_logit_are_named():
    trips, generator = create_trips([20] * 300)
    trips = draw_choices(trips, generator, generator.normal(0, [0, 1, 0], (300, 3)).repeat(20, 0))
    trips["celsius"] = generator.uniform(0, 30, len(trips))
    text = format_model({"b_celsius": "celsius", "b_kelvin": "kelvin"}, asc_transit="normal")
    result = fit_trips(text, trips.assign(kelvin=trips["celsius"] + 273.15))
    assert not result.converged
    assert result.unidentified_names == ("asc_walk", "b_celsius", "b_kelvin")


def test_random_constant_on_one_binary_choice_each_is_named():
    text = (
        'choice = "choice"\nparameters.asc = { distribution = "normal" }\n'
        'alternatives = { 0.utility = "0", 1.utility = "asc" }'
    )
    result = fit_trips(text, pd.DataFrame({"resident_id": range(200), "choice": [0, 0, 0, 1] * 50}))
    assert (result.converged, result.unidentified_names) == (False, ("asc.mean", "asc.sd"))


@pytest.mark.parametrize("distributions", [{}, {"asc_walk": "normal"}])
def test_weight_acts_as_copies_of_the_resident(distributions):
    trips, generator = create_trips([20] * 300)
    trips["w"] = trips["resident_id"] % 3
    trips = draw_choices(trips, generator, np.outer(trips["w"], [0, 0, -1.5]))
    copies = trips[trips["w"] == 2].assign(resident_id=lambda table: -table["resident_id"])
    text = format_model(**distributions)
    expected = fit_trips(text, pd.concat([trips[trips["w"] > 0], copies]))
    result = fit_trips('weight = "w"\n' + text, trips.assign(w=1000 * trips["w"]))
    assert result.converged
    assert (np.abs(result.estimates - expected.estimates) < 0.02 * expected.standard_errors).all()
    assert result.log_likelihood == pytest.approx(expected.log_likelihood / 1.5, abs=0.05)
    # Copies are independent and a weight is not: the variances differ by (1 + 4) / (1 + 2).
    ratios = result.standard_errors / expected.standard_errors
    assert ratios[-2:] == pytest.approx((5 / 3) ** 0.5, rel=0.1)


def test_multinomial_logit_keeps_weights_that_vary_within_a_diary():
    trips = draw_choices(*create_trips([6] * 500))
    trips["w"] = 1 + (trips["choice"] == 2)
    expected = fit_trips(format_model(), trips.loc[trips.index.repeat(trips["w"])])
    result = fit_trips('weight = "w"\n' + format_model(), trips)
    np.testing.assert_allclose(result.estimates, expected.estimates, rtol=1e-5)
    np.testing.assert_allclose(result.standard_errors, expected.standard_errors, rtol=1e-5)
    with pytest.raises(ModelError, match="'w' differs between the trips of one diary"):
        fit_trips('weight = "w"\n' + format_model(asc_walk="normal"), trips)


def test_weighted_optima_survey_matches_its_reference():
    if not DATA_DIRECTORY.is_dir():
        pytest.skip(f"the surveys are not in {DATA_DIRECTORY}")
    trips = pd.read_csv(DATA_DIRECTORY / "optima.dat", sep="\t").rename(
        columns={"ID": "resident_id"}
    )
    reference = {
        "fulltime": (-3.0159, 0.635),
        "other": (-0.27632, 0.5667),
        "cost": (-0.53085, 0.4262),
        "asc_car": (0.004016, 0.1517),
        "asc_slow": (-0.1496, 0.344),
        "male": (-1.4041, 0.3731),
        "female": (-1.2891, 0.3387),
        "unreported": (-0.84769, 0.3796),
    }
    b_time = "(fulltime * (OccupStat == 1) + other * (OccupStat != 1)) / 200"
    b_distance = "(male * (Gender == 1) + female * (Gender == 2) + unreported * (Gender == -1))"
    text = f"""
        choice = "Choice"
        weight = "Weight"
        filter = "not (Choice == 1 and CarAvail == 3)"
        alternatives.0.utility = "{b_time} * TimePT + cost * MarginalCostPT / 10"
        alternatives.1.utility = "asc_car + {b_time} * TimeCar + cost * CostCarCHF / 10"
        alternatives.2.utility = "asc_slow + {b_distance} * distance_km / 5"
    """
    result = fit_trips(text + "".join(f"parameters.{name} = {{}}\n" for name in reference), trips)
    estimates, errors = np.transpose([*reference.values()])
    assert result.converged
    assert result.log_likelihood == pytest.approx(-1323.185, abs=0.01)
    assert (np.abs(result.estimates - estimates) < 0.001 * errors).all()
    np.testing.assert_allclose(result.standard_errors, errors, rtol=0.002)


def test_result_does_not_depend_on_the_thread_count():
    trips, generator = create_trips([30] * 400)
    trips = draw_choices(trips, generator, generator.normal(0, [0, 0, 1], (400, 3)).repeat(30, 0))
    # The first of three batches has no usable trip.
    trips.loc[:5000, "choice"] = np.nan
    first, second = (fit_trips(format_model(asc_walk="normal"), trips, count) for count in (1, 3))
    np.testing.assert_allclose(first.estimates, second.estimates, rtol=1e-6)


def test_command_names_the_right_distribution_for_a_wrong_sign(tmp_path):
    trips = draw_choices(*create_trips([40] * 300))
    output = run_command(tmp_path, format_model(b_cost="lognormal"), trips).stdout
    assert "b_cost should be negative_lognormal" in output
    assert "Converged" not in output


def test_command_applies_availability_and_counts_skipped_modes(tmp_path):
    trips, generator = create_trips([8] * 1000)
    trips["available_drive"] = (generator.random(len(trips)) < 0.7).astype(int)
    trips.loc[trips["available_drive"] == 0, ["time_drive", "cost_drive"]] = 0
    trips = draw_choices(trips, generator, np.outer(1 - trips["available_drive"], [-99, 0, 0]))
    trips["choice"] = np.where(trips.index < 25, "ferry", np.take(MODES, trips["choice"]))
    mapping = {"unknown_modes": "skip", "modes": {mode: [] for mode in MODES}}
    (tmp_path / "mapping.toml").write_text(tomli_w.dumps(mapping))
    model = tomllib.loads(format_model())
    for alternative in model["alternatives"].values():
        del alternative["code"]
    options = "--mapping", tmp_path / "mapping.toml", "--json"
    result = run_command(tmp_path, tomli_w.dumps(model), trips, *options)
    document = json.loads(result.stdout)
    assert document["parameters"]["b_cost"]["estimate"] == pytest.approx(-0.3, abs=0.05)
    assert (document["trip_count"], [*document["dropped_trips"].values()]) == (7975, [25])
    assert "% Pass 1 over " in result.stderr


def test_command_applies_the_codes_of_a_given_dictionary(tmp_path):
    trips = draw_choices(*create_trips([8] * 1000))
    trips["choice"] = np.take(MODES, trips["choice"])
    trips.loc[::20, "time_transit"] = -99
    with pytest.raises(InputError, match="time_transit: -99 looks like a missing-value code"):
        run_command(tmp_path, format_model(), trips)
    columns = {name: {"type": "number", "missing_values": [-99]} for name in TIMES + COSTS}
    columns["choice"] = {"type": "category", "labels": MODES}
    dictionary = {"modes": {mode: {} for mode in MODES}, "columns": columns}
    (tmp_path / "dictionary.toml").write_text(tomli_w.dumps(dictionary))
    options = "--dictionary", tmp_path / "dictionary.toml", "--json"
    document = json.loads(run_command(tmp_path, format_model(), trips, *options).stdout)
    assert document["trip_count"] == 7600
    assert document["parameters"]["b_time"]["estimate"] == pytest.approx(-0.06, abs=0.005)
