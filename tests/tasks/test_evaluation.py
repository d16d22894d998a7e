"""Filters, dates, differences between sets of trips, expressions and quantiles, against NumPy."""

import numpy as np
import pytest

from benchmarks.accuracy.evaluations import MODEL_TEXT, PERIODS, generate_diaries
from choiceledger.dictionary.files import create_dictionary
from choiceledger.model.data.columns import ColumnReader
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import parse_data_expression
from choiceledger.queries.records import FittedModel
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.registry import describe_task
from choiceledger.tasks.tabulate.record import TabulationTask
from choiceledger.tasks.tabulate.table_syntax import parse_table
from tests.tasks.support import compute_coverage, compute_rows, run_seeds

DIARIES = generate_diaries(4000, 0)
COLUMNS = DIARIES.columns
IS_LATER = COLUMNS["day"] >= np.datetime64("2027-03-01", "s").astype(float)


def create_task(*tables, **fields):
    return TabulationTask(tuple(map(parse_table, tables)), **fields)


def bootstrap_statistics(compute_statistics):
    """Return the standard deviations over resamples of the residents."""
    generator, diaries = (
        np.random.default_rng(0),
        np.split(np.arange(len(IS_LATER)), DIARIES.offsets[1:-1]),
    )
    samples = generator.integers(len(diaries), size=(200, len(diaries)))
    return np.std([compute_statistics(np.concatenate([diaries[x] for x in y])) for y in samples], 0)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("day < '2027-03-01'", [1, 0, 0, 0]),
        ("day <= '2027-03-01'", [1, 1, 1, 0]),
        ("day > '2027-03-01'", [0, 0, 0, 1]),
        ("day >= '2027-03-01'", [0, 1, 1, 1]),
        ("'2027-03-01' > day", [1, 0, 0, 0]),
        ("day > '2027-03-01T00:00'", [0, 0, 1, 1]),
        ("day < '2027-03-01 01:00+01:00'", [1, 0, 0, 0]),
        ("day in ('2027-02-28', '2027-03-02')", [1, 0, 0, 1]),
        ("purpose in ('Work', 'shop')", [1, 0, 1, np.nan]),
        ("purpose not in ['work']", [0, 1, 1, np.nan]),
        ("zone in (-1, 3) and zone in (3)", [0, 0, 1, 0]),
    ],
)
def test_dates_are_ordered_and_lists_have_members(text, expected):
    times = ["2027-02-28T23:59:59", "2027-03-01", "2027-03-01T23:59:59", "2027-03-02"]
    columns = {
        "day": np.array(times, "datetime64[s]").astype(float),
        "purpose": np.array([0, 1, 2, np.nan]),
        "zone": np.array([-1.0, 2, 3, 4]),
    }
    diaries = Diaries(np.array([0, 4]), columns, {"purpose": ("work", "school", "shop")})
    values = ColumnReader(diaries).evaluate_expression(parse_data_expression(text, ()))
    np.testing.assert_array_equal(values, expected)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("day < '01/03/2027'", "is not a date"),
        ("day < '2027-02-30'", "is not a date"),
        ("km < '2027-03-01'", "holds no dates"),
        ("day < 2027-03-11", "invalid syntax"),
        ("km in ()", "takes a column and values"),
        ("km in (day, 2)", "takes a column and values"),
        ("purpose in ('work', 'wrok')", "no label 'wrok'"),
    ],
)
def test_bad_filter_is_refused(text, message):
    columns = {"day": {"type": "date"}, "km": {}, "purpose": {"labels": ["work", "shop"]}}
    dictionary = create_dictionary({"modes": {"drive": {}, "bus": {}}, "columns": columns})
    with pytest.raises(ModelError, match=message):
        create_task("count", filter=text).resolve(dictionary)


def test_filter_of_a_forecast_is_added_to_that_of_its_model():
    fit = FittedModel(f'filter = "km > 2 or km < 1 # Comment"\n{MODEL_TEXT}', (0.4, -0.2))
    task = PredictionTask((fit,), {}, filter=PERIODS[1]).resolve(None)
    shares = 1 / (1 + np.exp(0.2 * (COLUMNS["time_bus"] - COLUMNS["km"]) - 0.4))
    expected = shares[IS_LATER & ((COLUMNS["km"] > 2) | (COLUMNS["km"] < 1))].mean()
    assert compute_rows(task, DIARIES)["share.bus"].value == pytest.approx(expected, abs=2e-4)
    with pytest.raises(ModelError, match="filter: invalid syntax"):
        PredictionTask((fit,), {}, filter="1) or (1").resolve(None)


@pytest.mark.parametrize(
    ("between", "first", "second"),
    [
        (PERIODS, ~IS_LATER, IS_LATER),
        (("km > 1", "km > 2"), COLUMNS["km"] > 1, COLUMNS["km"] > 2),
    ],
    ids=["periods", "overlapping"],
)
def test_difference_has_the_paired_standard_error(between, first, second):
    rows = compute_rows(create_task("mean choice(0, 1)", "count", between=between), DIARIES)
    values, starts = COLUMNS["choice"], DIARIES.offsets[:-1]
    influences = [
        np.add.reduceat((values - values[x].mean()) * x, starts) / x.sum() for x in (first, second)
    ]
    row, error = rows["second_minus_first.mean.choice"], np.linalg.norm(np.subtract(*influences))
    assert row.value == pytest.approx(values[second].mean() - values[first].mean(), abs=2e-4)
    assert row.standard_error == pytest.approx(error, rel=0.03)
    assert error < 0.75 * np.linalg.norm(influences)
    assert rows["first.mean.choice"].value == pytest.approx(values[first].mean(), abs=2e-4)
    assert rows["second_minus_first.trips"].value == pytest.approx(
        second.sum() - first.sum(), abs=20
    )


def test_difference_is_withheld_with_either_of_its_parts():
    task = create_task("share (choice == 1)", between=("km > 0", "km > 30"))
    rows = compute_rows(task, DIARIES, 2.0)
    assert rows["first.share.(choice == 1).1"].value == pytest.approx(0.5, abs=0.06)
    assert rows["second_minus_first.share.(choice == 1).1"].note == "withheld"


def test_expressions_have_means_and_define_segments():
    rows = compute_rows(create_task("mean (km / time_bus)(0, 1) by (km > 3)"), DIARIES)
    expected = (COLUMNS["km"] / COLUMNS["time_bus"])[COLUMNS["km"] > 3].mean()
    assert rows["mean.(km / time_bus)[(km > 3)=1]"].value == pytest.approx(expected, abs=2e-4)


def test_quantiles_equal_those_of_the_trips_and_a_small_segment_is_withheld():
    task = create_task("quantiles 10%, 90% of km(0, 200) by (km > 25)", "median time_bus(0, 600)")
    rows = compute_rows(task, DIARIES)
    for level in 0.1, 0.9:
        row = rows[f"quantile.km.{level}[(km > 25)=0]"]
        assert row.value == pytest.approx(
            np.quantile(COLUMNS["km"][COLUMNS["km"] <= 25], level), rel=0.004
        )
        assert row.upper - row.lower < 0.15 * row.value
        assert rows[f"quantile.km.{level}[(km > 25)=1]"].note == "withheld"
    expected = np.median(COLUMNS["time_bus"])
    assert rows["quantile.time_bus.0.5"].value == pytest.approx(expected, rel=0.004)


def test_interval_of_a_noisy_median_covers_it():
    estimates = run_seeds(create_task("median km(0, 200)"), DIARIES, 20)
    assert compute_coverage(estimates, "quantile.km.0.5", np.median(COLUMNS["km"])) >= 0.9


def test_interval_of_a_median_is_as_wide_as_its_sampling_error():
    row = compute_rows(create_task("median km(0, 200)"), DIARIES)["quantile.km.0.5"]
    [expected] = bootstrap_statistics(lambda trips: [np.median(COLUMNS["km"][trips])])
    assert row.standard_error == pytest.approx(expected, rel=0.2)


def test_difference_of_medians_has_the_paired_bootstrap_error():
    def compute_medians(trips):
        values, is_later = COLUMNS["later_km"][trips], IS_LATER[trips]
        first, second = np.median(values[~is_later]), np.median(values[is_later])
        return first, second, second - first

    rows = compute_rows(create_task("median later_km(0, 200)", between=PERIODS), DIARIES)
    rows = [rows[f"{x}.quantile.later_km.0.5"] for x in ("first", "second", "second_minus_first")]
    errors = bootstrap_statistics(compute_medians)
    assert [row.value for row in rows] == pytest.approx(compute_medians(slice(None)), abs=0.01)
    assert [row.standard_error for row in rows] == pytest.approx(errors, rel=0.25)
    assert errors[2] < 0.75 * np.hypot(*errors[:2])
    assert rows[2].lower > 0 and rows[2].p_value < 0.05


@pytest.mark.parametrize("expression", ["minutes", "(km > 2)", "(max(km - 10, 0))", "(-minutes)"])
def test_quantile_of_tied_values_is_exact(expression):
    task = create_task(f"quantile 0.43 of {expression}(-500, 500)")
    [row] = compute_rows(task, DIARIES).values()
    values = eval(expression, COLUMNS | {"max": np.maximum})
    assert row.value == np.quantile(1.0 * values, 0.43, method="inverted_cdf")
    assert row.lower <= row.value <= row.upper <= row.lower + 1.01


def test_difference_of_quantiles_is_withheld_with_either_of_its_parts():
    task = create_task("median km(0, 200)", between=("km > 0", "km > 30"))
    rows = compute_rows(task, DIARIES, 2.0)
    assert rows["first.quantile.km.0.5"].value == pytest.approx(np.median(COLUMNS["km"]), rel=0.2)
    assert rows["second_minus_first.quantile.km.0.5"].note == "withheld"


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ("mean (km * 2)", "needs a range"),
        ("mean (km * 2", "not closed"),
        ("quantile km", "expected levels"),
        ("quantile 50 of km", "expected levels"),
        ("quantile 0,5 of km", "expected levels"),
        ("count by (km * 2)", "cut points"),
        ("count by (resident_id > 2)", "identifier"),
    ],
)
def test_bad_table_is_refused(table, message):
    with pytest.raises(ModelError, match=message):
        describe_task(create_task(table))
