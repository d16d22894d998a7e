"""A task whose query or result would not fit into a ledger entry is refused before any charge."""

import itertools

import msgspec
import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from choiceledger.ledger.entries import MAX_ENTRY_BYTES
from choiceledger.model.errors import ModelError
from choiceledger.queries.blocks import count_words
from choiceledger.queries.records import MAX_WORD_COUNT, FittedModel
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.ratios.estimator import RatioEstimator
from choiceledger.tasks.ratios.queries import create_scale_blocks
from choiceledger.tasks.registry import describe_task
from choiceledger.tasks.tabulate.record import TabulationTask
from choiceledger.tasks.tabulate.table_syntax import parse_segmentation, parse_table
from choiceledger.tasks.validate.record import ValidationTask
from tests.tasks.support import (
    FIT,
    MODEL_TEXT,
    NOISELESS_EPSILON,
    UNRESTRICTED_FIT,
    create_diaries,
    index_rows,
)


def test_long_label_is_refused():
    table = parse_table(f'share fare(1, 2) by has_car("0.{"0" * 3000}")')
    with pytest.raises(ModelError, match="the limit is 1,000"):
        describe_task(TabulationTask((table,)))


def create_large_tabulation(template, table_count):
    edges = ", ".join(map(str, range(1, 10)))
    texts = (
        template.format(f"x{index}({edges})", f"b({edges}), c({edges})")
        for index in range(table_count)
    )
    return TabulationTask(tuple(map(parse_table, texts)))


def test_job_may_have_three_tables_of_the_largest_size():
    diaries, task = create_diaries(np.full(600, 4)), create_large_tabulation("share {} by {}", 3)
    diaries.columns.update(b=np.zeros(2400), c=np.full(2400, 9.0))
    for index in range(3):
        diaries.columns[f"x{index}"] = 5.0 * (np.arange(2400) % 4 <= index)
    result = run_job(task, diaries, NOISELESS_EPSILON, 0, offline_fraction=0)
    assert max(step.plan.word_count for step in result.steps) <= MAX_WORD_COUNT
    rows = index_rows(result.estimate)
    values = [rows[f"share.x{index}.5 to 6[b=under 1, c=9 or more]"].value for index in range(3)]
    assert values == pytest.approx([0.25, 0.5, 0.75], abs=1e-3)
    assert len(rows) == 3000 and result.spent_fraction == 1


@pytest.mark.parametrize(
    ("template", "table_count"),
    [("share {} by {}", 32), ("count by {}, {}", 28), ("mean y(0, 9) by {}, {}", 32)],
)
def test_result_of_the_most_tables_of_the_largest_size_fits_into_an_entry(template, table_count):
    handler = describe_task(create_large_tabulation(template, table_count))
    for table in handler._tables[-2:]:
        estimator = RatioEstimator(table.ratios)
        for estimate in estimator.estimates.values():
            estimate.values += 0.001
            estimate.noise_variances += 1
            estimate.has_absence = np.True_
        result = table.create_result([*estimator.estimates.values()], (1000, 1000))
        assert len(msgspec.msgpack.encode(result)) <= table.result_bytes
    assert table_count * table.result_bytes < MAX_ENTRY_BYTES


def test_result_that_exceeds_an_entry_is_refused():
    with pytest.raises(ModelError, match="the limit is 14,000,000; ask for fewer cells"):
        describe_task(create_large_tabulation(f"share {'x' * 300}{{}} by {{}}", 32))


def test_long_alternative_name_is_refused():
    fit = FittedModel(MODEL_TEXT.replace("bus", "b" * 5000), FIT.values)
    with pytest.raises(ModelError, match="name exceeds 200 bytes"):
        describe_task(ValidationTask((fit,)))


def test_query_of_scales_of_every_accepted_forecast_fits():
    word_counts = []
    for scenario_count, segmentation_count in itertools.product((4, 8, 16), range(0, 12, 2)):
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
            handler = describe_task(task)
        except ModelError as error:
            assert "ask for fewer cells" in str(error)
        else:
            word_counts.append(count_words(create_scale_blocks(dict.fromkeys(handler._ratios, 1))))
    assert MAX_WORD_COUNT / 2 < max(word_counts) <= MAX_WORD_COUNT
