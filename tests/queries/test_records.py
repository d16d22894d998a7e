"""Task records of format version 1 still decode."""

import msgspec
import pytest

from choiceledger.queries import records
from choiceledger.tasks.compare.record import ComparisonTask
from choiceledger.tasks.elasticities.record import ElasticityTask
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.registry import UnknownTaskError, decode_task, encode_task

RELEASED_FIT = {"model_text": "text", "values": [1.5], "shortfall": [2.0, 0.5]}
FIT = records.FittedModel("text", (1.5,), (2.0, 0.5))


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"type": "predict", "changes": {"x": "0"}}, PredictionTask((FIT,), {"x": "0"})),
        ({"type": "elasticities", "columns": ["x"]}, ElasticityTask((FIT,), ("x",))),
        ({"type": "compare", "fits": [RELEASED_FIT] * 2}, ComparisonTask((FIT, FIT))),
    ],
)
def test_released_task_decodes(fields, expected):
    payload = msgspec.msgpack.encode({"fits": [RELEASED_FIT], **fields})
    assert decode_task(msgspec.msgpack.decode(payload)) == expected


def test_stored_task_survives_the_ledger_unread():
    task = PredictionTask((FIT,), {"x": "0"})
    assert decode_task(encode_task(task)) == task


@pytest.mark.parametrize(("kind", "version"), [("predict", 2), ("forecast", 1)])
def test_task_of_a_later_release_is_refused_by_name(kind, version):
    with pytest.raises(UnknownTaskError, match=f"version {version} of the task '{kind}'"):
        decode_task(records.StoredTask(kind, version, b""))
