"""Forecasts with given coefficients, new modes and local trips, against NumPy."""

import json

import numpy as np
import pandas as pd
import pytest
from click.testing import CliRunner
from scipy.special import expit, softmax

from benchmarks.accuracy.evaluations import (
    COVARIANCE,
    MODEL_TEXT,
    TRAM,
    TRUE_VALUES,
    compute_tram_shares,
    generate_diaries,
)
from choiceledger import ChoiceLedgerError, create_given_model, predict_on
from choiceledger.cli.research.analysis import predict_command
from choiceledger.dictionary.files import create_dictionary
from choiceledger.tasks.common.given_models import create_fitted_model
from choiceledger.tasks.predict.record import PredictionTask
from tests.tasks.support import compute_rows

DIARIES = generate_diaries(2000, 0)
TRIPS = pd.DataFrame(dict(DIARIES.columns)).drop(columns="choice")
NAMES = ["asc", "b_time"]
VALUES = dict(zip(NAMES, TRUE_VALUES, strict=True))
FRAME = pd.DataFrame(COVARIANCE, NAMES, NAMES)
# The order of the names differs from the model's.
GIVEN = create_given_model(MODEL_TEXT, dict(reversed(VALUES.items())), covariance=FRAME)
BUS_SHARES = expit(0.4 - 0.2 * (TRIPS.time_bus - TRIPS.km))


def test_private_forecast_of_a_new_mode_in_a_new_nest():
    task = PredictionTask(
        (create_fitted_model(GIVEN),),
        {},
        {"tram": TRAM, "slow": {"time_bus": "2 * time_bus"}},
        surplus="b_time",
        revenue={"tram": "time_bus"},
    )
    rows = compute_rows(task, DIARIES)
    shares, logsum = compute_tram_shares(DIARIES.columns, TRUE_VALUES)
    for mode, share in zip(("drive", "bus", "tram"), shares, strict=True):
        assert rows[f"scenario_share.tram.{mode}"].value == pytest.approx(share, abs=5e-4)
    for name in "share.tram", "scenario_share.slow.tram":
        assert rows[name].value == pytest.approx(0, abs=1e-5)
    recorded = np.logaddexp(-0.2 * TRIPS.km, 0.4 - 0.2 * TRIPS.time_bus).mean()
    assert rows["surplus_change.tram"].value == pytest.approx((logsum - recorded) / 0.2, rel=0.005)
    points = TRUE_VALUES + 1e-5 * np.eye(2)
    slopes = np.array([compute_tram_shares(DIARIES.columns, x)[0][2] - shares[2] for x in points])
    error = np.sqrt(slopes @ COVARIANCE @ slopes) / 1e-5
    assert rows["change.tram.tram"].standard_error == pytest.approx(error, rel=0.03)


def test_new_mode_reads_the_recorded_values_and_has_its_own_constant_and_availability():
    changes = {"time_bus": "2 * time_bus", "tram.like": "Bus", "tram.added_constant": 0.3}
    changes |= {"tram.available": "km > 2"}
    result = predict_on(GIVEN, TRIPS, changes, revenue={"tram": "time_bus"})
    tram = np.where(TRIPS.km > 2, 0.7 - 0.2 * TRIPS.time_bus, -np.inf)
    expected = softmax([-0.2 * TRIPS.km, 0.4 - 0.4 * TRIPS.time_bus, tram], axis=0)
    assert result.probabilities.filter(like="scenario").T.to_numpy() == pytest.approx(expected)
    assert result.statistics["scenario_share.tram"].value == pytest.approx(expected[2].mean())
    revenue = np.mean(expected[2] * TRIPS.time_bus)
    assert result.statistics["revenue_change.tram"].value == pytest.approx(revenue)


CROSS_NESTED_TEXT = """
choice = "choice"
parameters = { b_time = {}, theta_road = {}, theta_public = {}, alpha = {} }
alternatives.drive = { utility = "b_time * km" }
alternatives.bus = { utility = "b_time * time_bus" }
alternatives.rail = { utility = "b_time * 9" }
alternatives.walk = { utility = "b_time * 4 * km" }
nests.public = { parameter = "theta_public", alternatives = ["bus", "rail"] }
[nests.road]
parameter = "theta_road"
alternatives = ["drive", "Bus"]
allocations = { BUS = "alpha" }
"""
CROSS_NESTED = create_given_model(
    CROSS_NESTED_TEXT, {"b_time": -0.2, "theta_road": 0.7, "theta_public": 0.4, "alpha": 0.3}
)


@pytest.mark.parametrize(
    ("changes", "tram_allocations"),
    [
        ({"tram.like": "bus"}, [0.3, 0.7, 0, 0]),
        ({"tram.like": "bus", "tram.nest": "public"}, [0, 1, 0, 0]),
        ({"tram.like": "bus", "tram.nest": "none"}, [0, 0, 0, 1]),
        ({"tram.like": "rail"}, [0, 1, 0, 0]),
        ({"tram.like": "walk", "tram.nest": "0.5"}, [0, 0, 1, 0]),
    ],
)
def test_new_mode_of_a_cross_nested_logit(changes, tram_allocations):
    times = {
        "drive": TRIPS.km,
        "bus": TRIPS.time_bus,
        "rail": 9 + 0 * TRIPS.km,
        "walk": 4 * TRIPS.km,
    }
    utilities = -0.2 * np.array([*times.values(), times[changes["tram.like"]]])
    utilities[-1] += 0.3
    # The nests are road, public, one that holds walk, and one for the tram alone.
    allocations = [[1, 0, 0, 0], [0.3, 0.7, 0, 0], [0, 1, 0, 0], [0, 0, 1, 0], tram_allocations]
    scales = np.array([0.7, 0.4, 0.5, 1])[:, None]
    terms = (np.array(allocations)[..., None] * np.exp(utilities[:, None])) ** (1 / scales)
    totals = terms.sum(axis=0)
    weights = np.divide(totals**scales, totals, out=0 * totals, where=totals > 0)
    expected = (terms * weights).sum(axis=1) / (totals**scales).sum(axis=0)
    result = predict_on(CROSS_NESTED, TRIPS, changes | {"tram.added_constant": 0.3})
    assert result.probabilities.filter(like="scenario").T.to_numpy() == pytest.approx(expected)


def test_new_nest_within_a_cross_nest_is_refused():
    with pytest.raises(ChoiceLedgerError, match="expected public, road or none, because"):
        predict_on(CROSS_NESTED, TRIPS, {"tram.like": "bus", "tram.nest": "0.5"})


@pytest.mark.parametrize(
    ("nest", "scale", "inner_scale"), [(None, 0.5, 1), ("transit", 0.5, 1), ("0.4", 0.5, 0.4)]
)
def test_new_mode_joins_a_nest(nest, scale, inner_scale):
    text = MODEL_TEXT.replace("b_time = {}", "b_time = {}, theta = {}")
    text += 'alternatives.rail = { utility = "b_time * 9" }\n'
    text += 'nests.transit = { parameter = "theta", alternatives = ["bus", "rail"] }\n'
    changes = {"tram.like": "bus"} | ({"tram.nest": nest} if nest else {})
    result = predict_on(create_given_model(text, VALUES | {"theta": scale}), TRIPS, changes)
    pair = 2**inner_scale * np.exp((0.4 - 0.2 * TRIPS.time_bus) / scale)
    total = pair + np.exp(-1.8 / scale)
    expected = total**scale / (total**scale + np.exp(-0.2 * TRIPS.km)) * pair / total / 2
    assert result.probabilities["scenario_share.tram"].to_numpy() == pytest.approx(expected)


@pytest.mark.parametrize("changes", [{}, {"tram.available": "1"}])
def test_new_mode_has_no_service_where_its_attributes_have_none(changes):
    columns = {"km": {}, "time_bus": {"unavailable_values": [-1], "mode": "bus"}}
    dictionary = create_dictionary({"modes": {"drive": {}, "bus": {}}, "columns": columns})
    trips = pd.DataFrame({"km": [3, 3], "time_bus": [5, -1]})
    result = predict_on(GIVEN, trips, TRAM | changes, dictionary=dictionary)
    assert result.warnings == ()
    assert result.probabilities.iloc[1].tolist() == [1, 0, 0, 1, 0, 0]


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"tram.like": "ferry"}, "unknown alternative 'ferry'"),
        ({"bus.like": "drive"}, "already has an alternative"),
        ({"tram.like": "bus", "tram.constant": "1"}, "the other keys are like, added_constant"),
        ({"tram.like": "bus", "tram.km": "1"}, "no numeric column 'km'"),
        ({"tram.like": "bus", "tram.nest": "2"}, "from 0.05 to 1"),
        ({"tram.time_bus": "1"}, "is in no utility"),
    ],
)
def test_bad_new_mode_is_refused(changes, message):
    with pytest.raises(ChoiceLedgerError, match=message):
        predict_on(GIVEN, TRIPS, changes)


@pytest.mark.parametrize(
    ("values", "covariance", "message"),
    [
        ({"asc": 1}, None, "no value for b_time"),
        (None, None, "no value for asc, b_time"),
        (VALUES | {"b_tme": 1}, None, "no free parameter 'b_tme'"),
        (VALUES | {"asc": np.nan}, None, "asc = nan is outside"),
        (VALUES, FRAME.iloc[:1], "one labelled row and column for each"),
        (VALUES, FRAME * np.array([[1, 0], [1, 1]]), "not symmetric"),
        (VALUES, FRAME * np.array([[1, 9], [9, 1]]), "not positive semidefinite"),
    ],
)
def test_bad_coefficients_are_refused(values, covariance, message):
    with pytest.raises(ChoiceLedgerError, match=message):
        create_given_model(MODEL_TEXT, values, covariance=covariance)


def test_mixed_logit_with_only_fixed_values_averages_over_its_distribution():
    table = 'asc = { distribution = "normal", fixed = 0.4, sd = { fixed = 2 } }, '
    table += "b_time = { fixed = -0.2 }"
    model = create_given_model(MODEL_TEXT.replace("asc = {}, b_time = {}", table))
    nodes, weights = np.polynomial.hermite_e.hermegauss(40)
    utilities = np.add.outer((0.4 - 0.2 * (TRIPS.time_bus - TRIPS.km)).to_numpy(), 2 * nodes)
    row = predict_on(model, TRIPS).statistics["share.bus"]
    assert row.value == pytest.approx(np.mean(expit(utilities) @ weights) / weights.sum(), abs=5e-4)
    assert row.standard_error == 0


def test_command_applies_a_model_file_to_a_file_without_a_consortium(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "model.toml").write_text(MODEL_TEXT)
    (tmp_path / "values.csv").write_text(
        "\ufeffTable 3\nParameter;Estimate;t\nasc;0,4;x\nb_time;-0,2;\n"
    )
    FRAME.rename_axis("parameter").to_csv("covariance.csv")
    trips = TRIPS.assign(factor=1 + TRIPS.index % 3, area=np.where(TRIPS.km > 3, "far", "near"))
    trips.assign(time_bus=trips.time_bus.mask(trips.index == 1)).to_csv("trips.csv", index=False)
    arguments = "model.toml --coefficients values.csv --covariance covariance.csv --on trips.csv"
    arguments += " --weight factor --by area(far,near) --output probabilities.csv"
    result = CliRunner().invoke(
        predict_command, [*arguments.split(), "--json"], catch_exceptions=False
    )
    document, is_far = json.loads(result.stdout), (trips.area == "far") & (trips.index != 1)
    row = document["statistics"]["share.bus[area=far]"]
    assert row["value"] == pytest.approx(
        np.average(BUS_SHARES[is_far], weights=trips.factor[is_far])
    )
    assert row["standard_error"] > 0.005
    assert "of the trips are left out" in document["warnings"][0]
    actual = pd.read_csv("probabilities.csv")["share.bus"].to_numpy()
    assert actual == pytest.approx(BUS_SHARES.mask(trips.index == 1), abs=1e-6, nan_ok=True)
    assert (
        "Predicted shares by area" in CliRunner().invoke(predict_command, arguments.split()).stdout
    )
    result = CliRunner().invoke(predict_command, [*arguments.split(), "--epsilon", "1"])
    assert "--on starts no job" in result.output
