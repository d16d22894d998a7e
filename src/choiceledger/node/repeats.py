"""Keeps a node's latest clipped sums, so that a repeated query costs no second computation.

A lost relay, node or leader makes the leader abandon a query, and open it again. The repeat is a
new query, with its own mask, noise and charge, so releasing both would be as private as any two.
Whether a sum is reused depends on no diary. See journal/round-latency.md.
"""

import dataclasses
from collections.abc import Container
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from choiceledger.ledger.entries import QueryOpened
from choiceledger.node.scoring.scorer import ScoringTask
from choiceledger.node.sync import Readiness
from choiceledger.protocol.queries import NodeQuery
from choiceledger.queries.records import MAX_QUERIES_IN_FLIGHT

# A repeat includes the residents who were online for the first query, so that must be recent.
_MAX_AGE_TICK_COUNT = 120


class Selection(NamedTuple):
    """A query's task, and what its answer says about the residents in it."""

    task: ScoringTask
    included: NDArray[np.bool_]
    represented_count: float


class _Record(NamedTuple):
    message: NodeQuery
    readiness: Readiness
    selection: Selection
    tick_count: int


class RepeatCache:
    def __init__(self) -> None:
        self._records: dict[tuple[str, int], _Record] = {}
        self._tick_count = 0

    def tick(self, active_job_ids: Container[str]) -> None:
        self._tick_count += 1
        oldest_count = self._tick_count - _MAX_AGE_TICK_COUNT
        self._records = {
            key: record
            for key, record in self._records.items()
            if key[0] in active_job_ids and record.tick_count > oldest_count
        }

    def add_selection(self, message: NodeQuery, readiness: Readiness, selection: Selection) -> None:
        """Call this once the task's sum has passed its checks, unless it was itself a repeat."""
        job_id, step = selection.task.entry.job_id, selection.task.entry.step
        self._records.pop((job_id, step - MAX_QUERIES_IN_FLIGHT), None)
        self._records[job_id, step] = _Record(message, readiness, selection, self._tick_count)

    def take_selection(
        self, message: NodeQuery, readiness: Readiness, entry: QueryOpened
    ) -> Selection | None:
        """A record serves once, so a sum never grows old, and a corrupt one is computed again."""
        record = self._records.pop((entry.job_id, entry.step), None)
        if record is None:
            return None
        task, inputs = record.selection.task, _list_inputs(message, readiness, entry)
        if inputs != _list_inputs(record.message, record.readiness, task.entry):
            return None
        task = dataclasses.replace(task, entry=entry, is_repeat=bool(task.clipped_sums))
        return record.selection._replace(task=task)


def _list_inputs(message: NodeQuery, readiness: Readiness, entry: QueryOpened) -> list[object]:
    """Cover all that decides a clipped sum but presence. The charge decides only the noise."""
    query, version = message.query, readiness.get_version(message.query.version_index)
    return [
        replace(entry.plan, rho_units=0),
        query.job_hash,
        query.calibration,
        message.eligibility,
        version.store.import_counter,
        version.rows.tobytes(),
        readiness.rows.tobytes(),
    ]
