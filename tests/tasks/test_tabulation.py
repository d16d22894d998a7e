"""Tabulations and validations, run in one process."""

import numpy as np
import pandas as pd
import pytest
from scipy import special

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.clustered_logit import fit_logit, format_model_text, generate_panel
from choiceledger.dictionary.records import ColumnDefinition, Dictionary
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.errors import ModelError
from choiceledger.queries.records import Classification, TableDefinition, Weight
from choiceledger.tasks.registry import describe_task
from choiceledger.tasks.tabulate.record import TabulationTask
from choiceledger.tasks.tabulate.table_syntax import parse_segmentation, parse_table
from choiceledger.tasks.validate.record import ValidationTask
from tests.tasks.support import (
    compute_coverage,
    compute_rows,
    create_diaries,
    create_fit,
    index_rows,
    run_analysis,
    run_seeds,
)

DICTIONARY = Dictionary(
    (),
    (
        ColumnDefinition("choice", "category", labels=("0", "1")),
        ColumnDefinition("purpose", "category", labels=("work", "shop", "school")),
        ColumnDefinition("rain", "indicator"),
        ColumnDefinition("owner", "indicator"),
        ColumnDefinition("time", minimum=0, maximum=300, median_range=(2, 50)),
        ColumnDefinition("weight", minimum=0, maximum=3),
        ColumnDefinition("age"),
        ColumnDefinition("area", minimum=0, maximum=3, integer=True),
    ),
)


def create_task(*texts, trip_filter=None, weight=None):
    weight = weight and Weight(weight, np.inf)
    task = TabulationTask(tuple(map(parse_table, texts)), trip_filter, weight)
    return (task).resolve(DICTIONARY)


def create_survey(resident_count, seed=0):
    """Return diaries and their trips as a frame. Only the first 499 residents go to school."""
    panel, generator = generate_panel(resident_count, seed), np.random.default_rng(seed)
    rows = np.repeat(np.arange(resident_count), np.diff(panel.offsets))
    columns = {
        **panel.columns,
        "purpose": np.where(rows < 499, 2, generator.choice([0, 1, np.nan], len(rows))),
        "weight": np.where(panel.columns["age"] > 60, 5.0, 1.0),
    }
    diaries = Diaries(panel.offsets, columns, {"purpose": ("Shop", "work", "school")})
    return diaries, pd.DataFrame(columns).assign(row=rows)


def compute_clustered_mean(trips, column):
    weights = trips.weight.clip(upper=3)
    mean = np.average(trips[column], weights=weights)
    residuals = (weights * (trips[column] - mean)).groupby(trips.row).sum()
    return mean, np.linalg.norm(residuals) / weights.sum()


def test_weighted_tables_match_pandas_with_clustered_standard_errors():
    diaries, trips = create_survey(6000)
    texts = (
        "share choice by purpose, owner",
        "mean time by rain",
        "count by purpose",
        "histogram time",
    )
    rows = compute_rows(create_task(*texts, trip_filter="time > 10", weight="weight"), diaries)
    trips = trips.query("time > 10").assign(is_in_bin=lambda frame: frame.time // 5 == 4)
    for name, selection, column in [
        ("share.choice.1[purpose=work, owner=1]", "purpose == 1 and owner == 1", "choice"),
        ("mean.time[rain=0]", "rain == 0", "time"),
        ("share.time.20 to 25", "time > 0", "is_in_bin"),
    ]:
        mean, error = compute_clustered_mean(trips.query(selection), column)
        assert rows[name].value == pytest.approx(mean, abs=0.02 * error), name
        assert rows[name].standard_error == pytest.approx(error, rel=0.01), name
    shopping = trips.query("purpose == 0").weight.clip(upper=3).groupby(trips.row)
    assert rows["trips[purpose=shop]"].value == pytest.approx(shopping.sum().sum(), rel=1e-3)
    assert rows["residents[purpose=shop]"].value == pytest.approx(shopping.max().sum(), rel=1e-3)


def test_integer_column_has_one_class_for_each_value():
    diaries, trips = create_survey(3000)
    diaries.columns["area"] = 1 + diaries.columns["owner"]
    rows = compute_rows(create_task("share area"), diaries)
    assert list(rows) == [f"share.area.{value}" for value in range(4)]
    assert rows["share.area.1"].value == pytest.approx(1 - trips.owner.mean(), abs=1e-4)


def test_labels_must_name_every_interval_between_the_cut_points():
    table = TableDefinition("share", Classification("time", ("short",), (10, 20)))
    with pytest.raises(ModelError, match="1 labels for 2 cut points"):
        describe_task(TabulationTask((table,)))


def test_segments_of_499_residents_are_withheld_and_never_summed():
    diaries, _ = create_survey(2000)
    task = create_task("count by purpose", "share purpose", "mean time by purpose")
    result = run_job(task, diaries, 1e9, 0, offline_fraction=0)
    rows = index_rows(result.estimate)
    assert {name for name, row in rows.items() if row.value is None} == {
        name for name in rows if "=school" in name
    }
    assert "3 of 12 results are withheld" in result.estimate.warnings[0]
    diaries.columns["purpose"][diaries.offsets[499]] = 2
    enlarged = run_job(task, diaries, 1e9, 0, offline_fraction=0)
    assert enlarged.estimate.warnings == ()
    assert result.steps[-1].plan.word_count < enlarged.steps[-1].plan.word_count


@pytest.mark.parametrize("user_count", [0, 40, 350])
def test_share_of_a_large_segment_is_reported_however_few_residents_have_the_class(user_count):
    diaries = create_diaries(np.tile([2, 5, 9, 20], 1500))
    columns = diaries.columns
    columns["rain"], columns["owner"] = (
        columns["row"] // 4 % 4 // 3,
        1.0 * (columns["row"] < user_count),
    )
    tables = "share owner", "share owner by rain", "share choice by rain", "mean weight by owner"
    columns["weight"] = np.ones(diaries.trip_count)
    estimates = run_seeds(create_task(*tables), diaries, epsilon=0.7)
    for name, trips in ("share.owner.1", ...), ("share.owner.1[rain=1]", columns["rain"] == 1):
        assert compute_coverage(estimates, name, columns["owner"][trips].mean()) > 0.83
    assert {index_rows(item)["mean.weight[owner=1]"].note for item in estimates} == {"withheld"}


@pytest.mark.parametrize("sigma", [0, 1])
def test_noise_is_within_the_forecast_range(sigma):
    lengths = np.ceil(np.random.default_rng(0).lognormal(1.5, sigma, 20_000)).astype(int)
    diaries, task = (
        create_diaries(lengths),
        create_task("count by rain", "share choice by rain", "mean time"),
    )
    diaries.columns["rain"], diaries.columns["time"] = (
        diaries.columns["row"] % 2,
        diaries.columns["fare"],
    )
    results = [run_job(task, diaries, 1.0, seed) for seed in range(5)]
    forecasts = describe_task(task).forecast_noise(results[0].context)
    units = {"residents[rain=1]": 1, "trips[rain=1]": lengths.mean(), "share.choice.1[rain=1]": 1}
    units["mean.time"] = diaries.columns["time"].std()
    for (name, unit), forecast in zip(units.items(), forecasts, strict=True):
        noise = np.median([index_rows(item.estimate)[name].noise for item in results]) / unit
        assert 0.9 * forecast.low_noise < noise < forecast.high_noise, name


def test_segment_of_the_forecast_size_is_not_withheld():
    task = create_task("share choice by rain", "share choice by area", "count")
    context = run_job(task, create_diaries(np.full(6000, 2)), 1.0, 0).context
    size, diaries = (
        describe_task(task).forecast_noise(context)[0].min_segment_size,
        create_diaries(np.full(6000, 2)),
    )
    diaries.columns["rain"], diaries.columns["area"] = (
        1.0 * (diaries.columns["row"] < size),
        diaries.columns["row"] % 4,
    )
    notes = [
        index_rows(item)["share.choice.1[rain=1]"].note for item in run_seeds(task, diaries, 20)
    ]
    assert size < 1000 and notes.count("withheld") <= 1


def test_intervals_cover_the_generating_values_at_epsilon_one():
    task = create_task("share choice by rain", "mean time by choice", "count by rain")
    expected = compute_rows(task, generate_panel(240_000, 1000))
    is_covered = []
    for seed in range(40):
        for name, row in compute_rows(task, generate_panel(12_000, seed), 1.0, seed).items():
            value = expected[name].value / (1 if name.startswith(("share", "mean")) else 20)
            is_covered.append(row.lower <= value <= row.upper)
    assert 0.92 <= np.mean(is_covered) <= 0.98


@pytest.mark.parametrize("rare_count", [400, 2500])
def test_shares_of_a_segment_never_add_up_to_more_than_one(rare_count):
    """The rare class has so few trips that noise makes its share negative."""
    trip_counts = np.tile([3, 3, 3, 3, 300], 1000)
    diaries = create_diaries(trip_counts)
    diaries.columns["area"] = diaries.columns["row"] % 2
    diaries.columns["area"][diaries.offsets[:rare_count]] = 2
    estimates = run_seeds(TabulationTask((parse_table("share area(0.5, 1.5)"),)), diaries, 20)
    totals = [sum(row.value or 0 for row in item.tables[0].rows) for item in estimates]
    assert max(totals) == pytest.approx(1)


def test_title_says_which_values_a_table_leaves_out():
    texts = "mean time(0, 30)", "mean weight(0, 3)", "share purpose(work, shop)", "share rain"
    estimate = run_analysis(create_task(*texts), create_survey(2000)[0])
    assert [table.title for table in estimate.tables] == [
        "Mean of time (only values from 0 to 30)",
        "Mean of weight",
        "Shares of purpose (among work, shop)",
        "Shares of rain",
    ]


def test_validation_shows_an_omitted_term_in_its_segment():
    diaries, trips = create_survey(3000)
    values, covariance = fit_logit(generate_panel(3000, 1), ["time"])
    fit = create_fit(format_model_text(["time"]), values, covariance)
    task = ValidationTask((fit,), (parse_segmentation("rain"), parse_segmentation("purpose")))
    rows = compute_rows((task).resolve(DICTIONARY), diaries)
    trips = trips.query("rain == 1").assign(weight=1)
    trips["predicted"] = special.expit(values[0] + values[1] * trips.time)
    trips["observed"], trips["difference"] = trips.choice, trips.choice - trips.predicted
    densities = trips.predicted * (1 - trips.predicted)
    gradient = np.array([densities.mean(), (densities * trips.time).mean()])
    for statistic in "observed", "predicted", "difference":
        mean, error = compute_clustered_mean(trips, statistic)
        variance = error**2 + (statistic != "observed") * gradient @ covariance @ gradient
        row = rows[f"{statistic}.1[rain=1]"]
        assert row.value == pytest.approx(mean, abs=1e-4)
        assert row.standard_error == pytest.approx(np.sqrt(variance), rel=0.03)
        assert rows[f"{statistic}.1[purpose=school]"].note == "withheld"
    assert rows["difference.1[rain=1]"].p_value < 0.01 < rows["difference.1"].p_value


@pytest.mark.parametrize(
    "text",
    [
        "share choice by purpose(work, shop), age(18, 65)",
        "  Shares of CHOICE  BY `Purpose` ( 'work',\"shop\" ) ,age(18.0,65)\n",
    ],
)
def test_spellings_of_a_table_are_equivalent(text):
    segmentation = Classification("purpose", ("work", "shop")), Classification("age", (), (18, 65))
    expected = TableDefinition("share", Classification("choice", ("0", "1")), segmentation)
    assert create_task(text).tables == (expected,)


@pytest.mark.parametrize(
    ("texts", "message"),
    [
        ([], "1 to 32 tables"),
        (["maximum time"], "does not start with count"),
        (["share by rain"], "names no column"),
        (["share choice rain"], "expected 'by'"),
        (["count by rain owner"], "expected a comma"),
        (["count by"], "expected a column"),
        (["count by porpose"], "did you mean 'purpose'"),
        (["count by purpose(wrok)"], "did you mean 'work'"),
        (["count by purpose(work, Work)"], "given twice"),
        (["count by age"], "cut points, as in age"),
        (["count by age(65, 18)"], "not finite and increasing"),
        (["count by age(nan)"], "not finite and increasing"),
        (["count by age(1; 2)"], "holds numbers"),
        (["share rain by rain"], "a column twice"),
        (["mean age"], "needs a range"),
        (["mean purpose"], "has no mean"),
        (["count", "COUNT"], "given twice"),
        ([f"share time by age({str(list(range(99)))[1:-1]}), rain"], "the limit is 1,000"),
    ],
)
def test_invalid_table_names_its_cause(texts, message):
    with pytest.raises(ModelError, match=message):
        describe_task(create_task(*texts))


def test_means_over_two_ranges_are_two_tables():
    diaries, trips = create_survey(20_000)
    rows = compute_rows(create_task("mean time(0, 20)", "mean time(20, 300)"), diaries)
    for lower, upper in (0, 20), (20, 300):
        expected = trips.time[trips.time.between(lower, upper)].mean()
        assert rows[f"mean.time({lower}, {upper})"].value == pytest.approx(expected, rel=0.02)
