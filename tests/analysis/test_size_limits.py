"""A task whose query or result would not fit into a ledger entry is refused before any charge."""

import itertools

import pytest

from choiceledger.analysis.registry import create_planner, describe_task
from choiceledger.analysis.table_syntax import parse_segmentation, parse_table
from choiceledger.model.errors import ModelError
from choiceledger.queries.records import (
    MAX_WORD_COUNT,
    FittedModel,
    JobContext,
    PredictionTask,
    TabulationTask,
    ValidationTask,
)
from tests.analysis.support import FIT, MODEL_TEXT, UNRESTRICTED_FIT


def test_long_label_is_refused():
    table = parse_table(f'share fare(1, 2) by has_car("0.{"0" * 3000}")')
    with pytest.raises(ModelError, match="the limit is 1,000"):
        describe_task(TabulationTask((table,)))


def test_long_alternative_name_is_refused():
    fit = FittedModel(MODEL_TEXT.replace("bus", "b" * 5000), FIT.values)
    with pytest.raises(ModelError, match="name exceeds 200 bytes"):
        describe_task(ValidationTask((fit,)))


def test_first_query_of_every_accepted_forecast_fits():
    word_counts = []
    for scenario_count, segmentation_count in itertools.product((4, 8, 16), range(12)):
        task = PredictionTask(
            (UNRESTRICTED_FIT,),
            {},
            scenarios={f"s{index}": {"fare": f"fare + {index}"} for index in range(scenario_count)},
            segmentations=tuple(
                parse_segmentation(f"column{index}(1)") for index in range(segmentation_count)
            ),
            surplus="b_fare",
            revenue={"bus": "fare"},
            distance={"drive": "distance"},
        )
        try:
            planner = create_planner(task, JobContext(0, 10**9, 10_000, 1.0))
        except ModelError as error:
            assert "ask for fewer cells" in str(error)
        else:
            word_counts.append(planner.propose_query(10**9).word_count)
    assert MAX_WORD_COUNT / 2 < max(word_counts) <= MAX_WORD_COUNT
