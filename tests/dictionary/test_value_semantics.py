"""Codes, labels and out-of-range weights mean the same in every expression."""

import numpy as np
import pytest

from choiceledger.dictionary.constraints import apply_constraints
from choiceledger.dictionary.files import create_dictionary
from choiceledger.dictionary.models import resolve_model, select_constraints
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.columns import ColumnReader
from choiceledger.model.data.design import build_design
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.data.weights import compute_trip_weights
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import parse_data_expression
from choiceledger.model.prediction import ChoicePredictor
from choiceledger.model.specification import parse_model
from choiceledger.queries import records
from choiceledger.tasks.common.models import select_columns
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.tabulate.record import TabulationTask
from choiceledger.tasks.validate.record import ValidationTask

CAR_LABELS = "0", "1", "2", "3+"
DICTIONARY = create_dictionary(
    {
        "modes": {"drive": {}, "transit": {}},
        "columns": {
            "available_transit": {"type": "indicator"},
            "cost_transit": {"minimum": 0, "maximum": 10, "unavailable_values": [-1]},
            "departure": {"type": "date"},
            "cars": {"labels": list(CAR_LABELS)},
            "expansion": {"minimum": 0, "maximum": 500, "missing_values": [9999]},
        },
    }
)
MODEL = """
choice = "choice"
parameters.b = {}
alternatives = { drive.utility = 0, transit.utility = "b * cost_transit" }
"""
FIT = records.FittedModel(MODEL, (-1.0,))


def create_trips(constraints=DICTIONARY.columns, labels=None, weight_names=(), **columns):
    arrays = {name: np.array(values, float) for name, values in columns.items()}
    offsets = np.arange(1 + len(next(iter(arrays.values()))))
    return apply_constraints(Diaries(offsets, arrays, labels or {}), constraints, weight_names)


def evaluate_text(text, trips):
    return ColumnReader(trips).evaluate_expression(parse_data_expression(text, ()))


def predict_transit_shares(model_text, changes):
    """The trips have service, a no-service code, and both a code and an indicator of 0."""
    trips = create_trips(cost_transit=[4, -1, -1], available_transit=[1, 1, 0])
    scenario = {name: parse_data_expression(text, ()) for name, text in changes.items()}
    predictor = ChoicePredictor(parse_model(model_text), [scenario])
    result = predictor.predict_trips(trips, np.array([FIT.values]), 2, np.random.default_rng(0))
    assert result.is_defined.all()
    return result.probabilities[0, 1, 0]


@pytest.mark.parametrize(
    ("text", "expected"),
    [("cars != 0", [0, 1, 1, np.nan]), ("1 == cars", [0, 1, 0, np.nan])],
)
def test_text_label_differs_from_every_number(text, expected):
    trips = create_trips(labels={"cars": CAR_LABELS}, cars=[0, 1, 3, np.nan])
    np.testing.assert_array_equal(evaluate_text(text, trips), expected)


def test_boolean_label_has_its_number_in_a_column_stored_as_text():
    trips = create_trips((), {"student": ("yes", "no", "unknown")}, student=[0, 1, 2])
    np.testing.assert_array_equal(evaluate_text("student == 1", trips), [1, 0, 0])


@pytest.mark.parametrize("text", ["cars > 0", "cars", "min(cars, 2) == 2"])
def test_arithmetic_on_a_column_with_a_text_label_is_refused(text):
    with pytest.raises(ModelError, match=r"holds labels.*cars == '3\+'"):
        (TabulationTask((), filter=text)).resolve(DICTIONARY)


def test_day_matches_each_of_its_times():
    midnight = 1_772_409_600
    trips = create_trips(departure=np.add(midnight, [-1, 0, 86_399, 86_400, np.nan]))
    actual = evaluate_text("departure != '2026-03-02'", trips)
    np.testing.assert_array_equal(actual, [1, 0, 0, 1, np.nan])


@pytest.mark.parametrize(
    "text", ["!= '2026/03/02'", "== '2 Mar 2026'", "== '20260302'", ">= 2026-10-10", "== 20260302"]
)
def test_date_that_could_match_nothing_is_refused(text):
    with pytest.raises(ModelError, match="holds dates"):
        (TabulationTask((), filter=f"departure {text}")).resolve(DICTIONARY)


def test_surplus_is_checked_against_the_dictionary():
    task = PredictionTask((FIT,), {"cost_transit": "0"}, surplus="b * (cars == 'many')")
    with pytest.raises(ModelError, match="no label 'many'"):
        (task).resolve(DICTIONARY)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("cost_transit > 3", [1, np.nan]),
        ("cost_transit != 4", [0, np.nan]),
        ("min(cost_transit, 2)", [2, np.nan]),
        ("1 / cost_transit", [0.25, np.nan]),
        ("cost_transit < 1e30", [1, 0]),
    ],
)
def test_no_service_code_is_missing_except_in_the_service_test(text, expected):
    np.testing.assert_array_equal(evaluate_text(text, create_trips(cost_transit=[4, -1])), expected)


@pytest.mark.parametrize(
    ("cells", "labels"),
    [([4, -1, np.nan], None), ([0, 1, 2], {"cost_transit": ("4", "-1", "free")})],
)
def test_service_test_is_false_for_the_code_alone(cells, labels):
    trips = create_trips(labels=labels, cost_transit=cells)
    assert evaluate_text("cost_transit < 1e30", trips).tolist() == [1, 0, 1]


@pytest.mark.parametrize(
    ("changes", "fares"),
    [
        ({"cost_transit": "0"}, [0, np.inf, np.inf]),
        ({"cost_transit": "min(cost_transit, 2)"}, [2, np.inf, np.inf]),
        ({"cost_transit": "0 * cost_transit"}, [0, np.inf, np.inf]),
        ({"available_transit": "1"}, [4, np.inf, np.inf]),
        ({"available_transit": "1", "cost_transit": "2"}, [2, np.inf, 2]),
    ],
)
def test_only_a_change_of_an_availability_adds_a_mode(changes, fares):
    actual = predict_transit_shares(resolve_model(MODEL, DICTIONARY), changes)
    np.testing.assert_allclose(actual, 1 / (1 + np.exp(fares)), atol=1e-12)


def test_earlier_fit_gets_the_conditions_of_a_later_dictionary_once():
    task = (ValidationTask((FIT,))).resolve(DICTIONARY)
    actual = predict_transit_shares(task.fits[0].model_text, {})
    np.testing.assert_allclose(actual, [1 / (1 + np.exp(4)), 0, 0], atol=1e-12)
    assert (task).resolve(DICTIONARY) == task


@pytest.mark.parametrize(
    "task",
    [
        TabulationTask((), weight=records.Weight("expansion", np.inf)),
        FitTask('weight = "Expansion"' + MODEL),
        ValidationTask(
            (records.FittedModel('weight = "expansion"\nmax_weight = 1000' + MODEL, (-1.0,)),)
        ),
    ],
)
def test_weight_above_the_maximum_is_capped(task):
    task = (task).resolve(DICTIONARY)
    constraints = select_constraints(["expansion"], DICTIONARY)
    trips = create_trips(constraints, {}, (task).list_weight_columns(), expansion=[100, 600, 9999])
    if isinstance(task, TabulationTask):
        maximum = task.weight.maximum
    else:
        maximum = parse_model(getattr(task, "fits", [task])[0].model_text).max_weight
    assert compute_trip_weights(trips, "expansion", maximum).tolist() == [100, 500, 0]


@pytest.mark.parametrize(
    ("walk", "expected"),
    [
        ('{ utility = "b * cost_transit", available = "cost_transit < 9" }', 0),
        ('{ utility = "b * (cost_transit > 9)" }', 1 / (1 + np.e)),
        ('{ utility = "b * min(cost_transit, 2)" }', 1 / (1 + np.e**2)),
    ],
)
def test_code_of_one_mode_leaves_the_trip_usable_for_the_others(walk, expected):
    transit = 'cost_transit", transit.available = "cost_transit < 1e30"'
    model = parse_model(MODEL.replace('cost_transit"', f"{transit}, walk = {walk}"))
    trips = create_trips(
        DICTIONARY.columns,
        {"choice": ("drive",)},
        choice=[0],
        cost_transit=[-1],
        available_transit=[1],
    )
    assert build_design(model, trips).is_usable.all()
    predictor = ChoicePredictor(
        model, [{}, {"cost_transit": parse_data_expression("cost_transit / 2", ())}]
    )
    result = predictor.predict_trips(trips, np.array([FIT.values]), 2, np.random.default_rng(0))
    assert result.is_defined.all()
    np.testing.assert_allclose(result.probabilities[:, 2].ravel(), expected, atol=1e-12)


@pytest.mark.parametrize(
    "task",
    [
        FitTask('weight = "expansion"' + MODEL.replace("cost_transit", "Expansion")),
        TabulationTask((), "expansion > 5", records.Weight("expansion", np.inf)),
        TabulationTask(
            (records.TableDefinition("mean", records.Classification("expansion")),),
            weight=records.Weight("expansion", np.inf),
        ),
    ],
)
def test_weight_that_is_also_an_attribute_is_capped_only_as_a_weight(task):
    constraints = select_constraints(["expansion"], DICTIONARY)
    trips = create_trips(constraints, {}, (task).list_weight_columns(), expansion=[100, 600])
    trips = select_columns(trips, ["Expansion"])
    assert compute_trip_weights(trips, "expansion", 500).tolist() == [100, 500]
    np.testing.assert_array_equal(evaluate_text("expansion", trips), [100, np.nan])


@pytest.mark.parametrize("text", ["!= '1971-05-05'", "> 42249600", "== '1970-01-01T08:15:00'"])
def test_date_near_1970_is_accepted(text):
    task = TabulationTask((), filter=f"departure {text}")
    assert (task).resolve(DICTIONARY) == task


@pytest.mark.parametrize(
    ("term", "value"),
    [("1 / (1 + exp(-(expansion - k) / 2))", 65), ("(expansion / k) ** 2", 40_000)],
)
def test_fixed_parameter_in_real_units_is_no_redundancy(term, value):
    text = MODEL.replace("b * cost_transit", f"b * {term}") + f"parameters.k.fixed = {value}"
    assert parse_model((FitTask(text)).resolve(DICTIONARY).model_text).parameter_names == ("b",)


def test_weight_that_is_stored_as_text_is_capped():
    labels = {"Expansion": ("600", "unknown", "100")}
    trips = create_trips(DICTIONARY.columns, labels, ["expansion"], Expansion=[0, 1, 2])
    assert compute_trip_weights(trips, "EXPANSION", 500).tolist() == [500, 0, 100]
