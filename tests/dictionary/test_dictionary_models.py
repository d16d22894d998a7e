import numpy as np
import pytest

from choiceledger.dictionary.constraints import apply_constraints
from choiceledger.dictionary.models import resolve_model, select_constraints
from choiceledger.model.data.design import build_design
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.errors import ModelError
from choiceledger.model.specification import parse_model
from tests.dictionary.samples import DICTIONARY, MODEL_TEXT

NAN = np.nan


def create_diaries(labels, **columns):
    arrays = {name: np.array(values, float) for name, values in columns.items()}
    diaries = Diaries(np.array([0, len(arrays["choice"])]), arrays, labels)
    return apply_constraints(diaries, select_constraints(columns, DICTIONARY))


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("alternatives.cycle", "alternatives.bike", "'bike' is not a mode.*drive, transit, cycle"),
        ("time_cycle", "time_cylce", "unknown column 'time_cylce'.*did you mean 'time_cycle'"),
        ("time_cycle", "(purpose == 'wrok')", "no label 'wrok' .did you mean 'work'"),
        ("time_cycle", "(purpose != 2)", "no label '2'"),
        ("time_cycle", "(rain == 2)", "no label '2'"),
        ("time_cycle", "purpose", "holds labels, not numbers"),
        ("time_cycle", "(income == 'low')", "holds numbers"),
        ("time_cycle", "(income == -9)", "-9 in column 'income' is a code"),
    ],
)
def test_unknown_names_are_refused_with_the_nearest(old, new, message):
    with pytest.raises(ModelError, match=message):
        resolve_model(MODEL_TEXT.replace(old, new), DICTIONARY)


@pytest.mark.parametrize(
    ("stated", "expected"),
    [
        ("", [1, 0, 1]),
        ('available = "available_drive"', [1, 0, 1]),
        ('available = "not rain  # an open car"', [1, 0, 0]),
        ("available = true", [1, 0, 1]),
    ],
)
def test_availability_applies_without_being_named(stated, expected):
    text = MODEL_TEXT.replace("[alternatives.drive]", f"[alternatives.drive]\n{stated}")
    resolved_text = resolve_model(text, DICTIONARY)
    diaries = create_diaries(
        {"choice": ("cycle",)},
        choice=[0, 0, 0],
        available_drive=[1, 0, 1],
        time_drive=[5, 0, 5],
        time_transit=[5, 5, 99999],
        time_cycle=[5, 5, 5],
        rain=[0, 0, 1],
    )
    design = build_design(parse_model(resolved_text), diaries)
    assert design.is_usable.all()
    assert design.available.tolist() == [expected, [1, 1, 0], [1, 1, 1]]


@pytest.mark.parametrize(("stated", "expected"), [("", 10), ("max_weight = 4", 4)])
def test_weight_is_capped_by_its_maximum(stated, expected):
    text = f'weight = "income"\n{stated}{MODEL_TEXT}'
    assert parse_model(resolve_model(text, DICTIONARY)).max_weight == expected


def test_values_that_fail_read_as_missing():
    diaries = create_diaries(
        {"choice": ("Drive", "bus"), "time_cycle": ("7", "slow")},
        choice=[0, 1, NAN, 0],
        income=[10, 10.5, -9, 0],
        rain=[0, 1, 2, NAN],
        time_transit=[300, 301, 99999, -1],
        time_cycle=[0, 1, 0, NAN],
    )
    expected = {
        "choice": [0, NAN, NAN, 0],
        "income": [10, NAN, NAN, 0],
        "rain": [0, 1, NAN, NAN],
        "time_transit": [300, NAN, np.inf, NAN],
        "time_cycle": [0, NAN, 0, NAN],
    }
    np.testing.assert_equal(dict(diaries.columns), expected)
