"""A job's work on a stored column depends neither on its labels nor on whether it has any."""

import sys

import numpy as np
import pytest

from choiceledger.dictionary.constraints import apply_constraints
from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.model.data.design import build_design
from choiceledger.model.specification import parse_model
from choiceledger.node.store.diary_store import StoredColumn, create_diaries

MODEL = parse_model("""
choice = "stop"
parameters.b_stop = {}
alternatives.bus.utility = "b_stop * ((stop == 'stop 1') + stop)"
alternatives.walk.utility = "0"
""")


def count_design_calls(label_count, definition):
    labels = tuple(f"stop {index}" for index in range(label_count))
    column = StoredColumn("stop", "text" if labels else None, labels)
    diaries = create_diaries([3], [column], lambda _: np.array([0.0, 1.0, np.nan]))
    list(diaries.labels.values())
    events = []
    sys.setprofile(lambda frame, event, argument: events.append(event))
    try:
        build_design(MODEL, apply_constraints(diaries, [definition]), np.float32)
    finally:
        sys.setprofile(None)
    return events.count("call")


@pytest.mark.parametrize(
    "definition",
    [
        ColumnDefinition("stop", "text"),
        ColumnDefinition("stop", "category", labels=("stop 1", "2")),
    ],
)
def test_design_makes_no_call_for_each_label(definition):
    count_design_calls(2, definition)  # Fills the caches of NumPy and of the model.
    expected = count_design_calls(2, definition)
    assert count_design_calls(5000, definition) == expected
    assert count_design_calls(0, definition) == expected
