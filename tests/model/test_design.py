import numpy as np
import pytest

from choiceledger.importer.readers.mapping import DiaryMapping
from choiceledger.likelihood.kernel_evaluator import LikelihoodEvaluator
from choiceledger.model.data.columns import ColumnReader
from choiceledger.model.data.design import build_design
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.expressions import parse_data_expression
from choiceledger.model.specification import ModelError, parse_model
from tests.node.hosts import read_diaries

NAN = np.nan
MODEL_TEXT = """
choice = "Mode"
filter = "keep"
parameters.b = {}
alternatives.walk = { code = 1, utility = "b * log(time_walk)" }
alternatives.Drive = { code = 2, available = "has_car", utility = "b * time_drive" }
"""
MODEL = parse_model(MODEL_TEXT)


def create_diaries(offsets, labels=None, **columns) -> Diaries:
    arrays = {name: np.array(values, float) for name, values in columns.items()}
    return Diaries(np.array(offsets), arrays, labels or {})


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("-x ** 2 + 6 / x - 1 - 1", [3, -3, NAN]),
        ("max(x, 1.5, 0) + min(x, 1) + abs(-x)", [3.5, 5, NAN]),
        ("sqrt(exp(2 * log(X)))", [1, 2, NAN]),
        ("(x > 1) + (x >= 1) + (x != 5)", [2, 3, NAN]),
        ("not (x == 1 or x < 0 and x <= 9)", [0, 1, NAN]),
        ("`time.car` # minutes\n / 2", [5, 10, 15]),
        ("purpose == 'WORK'", [1, 0, NAN]),
        ("'work' != purpose", [0, 1, NAN]),
        ("x == '2'", [0, 1, NAN]),
        ("purpose + 1", [NAN, 8, NAN]),
        ("x > 1 and absent", [0, NAN, NAN]),
        ("absent or x > 1", [NAN, 1, NAN]),
        ("absent", [NAN] * 3),
    ],
)
def test_expression_values(text, expected):
    columns = {"x": [1, 2, NAN], "time.car": [10, 20, 30], "purpose": [1, 0, NAN]}
    reader = ColumnReader(create_diaries([0, 3], {"purpose": ("7", "Work")}, **columns))
    np.testing.assert_allclose(
        reader.evaluate_expression(parse_data_expression(text, ())), expected
    )


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("student == 'Yes'", [1, 0]),
        ("student != 'no'", [1, 0]),
        ("start == '2026-03-02'", [1, 1]),
        ("start == '2026-03-01'", [0, 0]),
        ("start == '2026-03-02T00:00'", [0, 1]),
        ("start == '2026-03-02T09:15+01:00'", [1, 0]),
        ("zones == '1_12'", [1, 0]),
        ("town == 'Gene\u0300ve'", [0, 1]),
    ],
)
def test_label_matches_the_cell_as_the_file_spells_it(tmp_path, text, expected):
    path = tmp_path / "diary.csv"
    path.write_text(
        "resident_id,student,start,zones,town\n"
        "a,yes,2026-03-02T08:15,1_12,Bern\n"
        "b,no,2026-03-02,11_2,Gen\u00e8ve\n"
    )
    mapping = DiaryMapping(text=["zones"], unknown_modes="keep")
    reader = ColumnReader(read_diaries([path], mapping)[1])
    assert reader.evaluate_expression(parse_data_expression(text, ())).tolist() == expected


@pytest.mark.parametrize(
    ("values", "labels"),
    [([2, 1], None), ([0, 1], ("DRIVE", " Walk")), ([1, 0], ("1.0", "2"))],
)
def test_choice_matches_a_name_or_a_code(values, labels):
    columns = dict.fromkeys(("keep", "has_car", "time_walk", "time_drive"), (1, 1))
    diaries = create_diaries([0, 2], labels and {"mode": labels}, mode=values, **columns)
    assert build_design(MODEL, diaries).chosen.tolist() == [1, 0]


def test_unusable_trips_are_neutral_and_counted_by_cause():
    trips = [
        # keep, mode, has_car, time_walk, time_drive
        (1, 1, 0, 1, NAN),
        (0, 1, 1, 1, 1),
        (NAN, 1, 1, 1, 1),
        (1, 3, 1, 1, 1),
        (1, NAN, 1, 1, 1),
        (1, 1, NAN, 1, 1),
        (1, 2, 0, 1, 1),
        (1, 2, 1, 0, 1),
        (1, 1, 1, 1, NAN),
        (1, 2, 1, 1, 7),
    ]
    names = ("keep", "mode", "has_car", "time_walk", "time_drive")
    columns = dict(zip(names, np.transpose(trips), strict=True))
    diaries = create_diaries([0, 2, 9, 10], **columns)
    evaluator = LikelihoodEvaluator(MODEL, diaries, np.random.default_rng(0))
    assert evaluator.skipped_trip_counts.tolist() == [1, 7, 0]
    assert evaluator.filtered_trip_counts.tolist() == [1, 0, 0]
    design = build_design(MODEL, diaries)
    assert design.usable_trip_counts.tolist() == [1, 0, 1]
    assert design.filtered_trip_counts.tolist() == [1, 0, 0]
    assert design.available.tolist() == [[True] * 10, [False] * 9 + [True]]
    assert design.chosen.tolist() == [0] * 9 + [1]
    assert design.features.tolist() == [[0] * 10, [0] * 9 + [7]]
    assert +design.dropped_counts == {
        "missing value in the filter": 1,
        "excluded by the filter": 1,
        "missing or unknown choice": 2,
        "missing value in the availability of Drive": 1,
        "chosen alternative is unavailable": 1,
        "missing or invalid value in the utility of walk": 1,
        "missing or invalid value in the utility of Drive": 1,
    }


@pytest.mark.parametrize(("first", "second", "usable_count"), [(2.5, 2.5, 5), (2, 3, 2)])
def test_resident_weight_is_the_capped_mean_of_its_valid_values(first, second, usable_count):
    model = parse_model('weight = "W"\nmax_weight = 5\n' + MODEL_TEXT)
    columns = dict.fromkeys(("mode", "has_car", "time_walk", "time_drive"), [1] * 9)
    columns |= {"w": [first, NAN, second, -1, np.inf, 40, 0, NAN, 2], "keep": [1] * 8 + [0]}
    design = build_design(model, create_diaries([0, 5, 6, 6, 7, 8, 9], **columns))
    assert design.weights.tolist() == [2.5, 5, 0, 0, 0, 0]
    assert design.usable_trip_counts.tolist() == [usable_count, 1, 0, 0, 0, 0]
    assert design.dropped_counts["zero or missing weight"] == 7 - usable_count
    assert "W" in model.column_names


@pytest.mark.parametrize(
    "lines", ["max_weight = 2", "weight = 'w'\nmax_weight = 0", "weight = 'trip_id'"]
)
def test_invalid_weight_settings_are_refused(lines):
    with pytest.raises(ModelError, match=r"max_weight|identifier column"):
        parse_model(lines + MODEL_TEXT)


def test_float32_features_keep_differences_beside_a_large_shared_level():
    model = parse_model(MODEL_TEXT.replace("log(time_walk)", "time_walk"))
    columns = {"keep": [1, 1], "mode": [1, 2], "has_car": [1, 1], "time_walk": [1e12, 3]}
    design = build_design(
        model, create_diaries([0, 2], time_drive=[1e12 + 1, 5], **columns), np.float32
    )
    assert design.features.tolist() == [[0, -2], [1, 0]]
