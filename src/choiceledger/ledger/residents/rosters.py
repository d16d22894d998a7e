"""Which residents each node has, and conversions between values by node and by resident."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from choiceledger.ledger.residents.key_table import IdTable

# Only enrolments, erasures and moves look up an identifier, so few rosters need an index at once.
_MAX_INDEXED_ROW_COUNT = 2**18


class RosterIndexes:
    """The rows by identifier of the rosters that were last searched."""

    def __init__(self, resident_ids: IdTable) -> None:
        self.resident_ids = resident_ids
        self._indexes: dict[int, dict[str, int]] = {}
        self._row_count = 0

    def get_index(self, node_index: int, rows: NDArray[np.int32]) -> dict[str, int]:
        """rows must extend those of the previous call, unless the index has been discarded."""
        index = self._indexes[node_index] = self._indexes.pop(node_index, {})
        if added := rows[len(index) :].tolist():
            index.update(zip(map(self.resident_ids.__getitem__, added), added, strict=True))
            self._row_count += len(added)
            while self._row_count > max(_MAX_INDEXED_ROW_COUNT, len(index)):
                self.discard_index(next(iter(self._indexes)))
        return index

    def discard_index(self, node_index: int) -> None:
        self._row_count -= len(self._indexes.pop(node_index, ()))


@dataclass(eq=False, slots=True)
class Roster(Mapping[str, int]):
    """The resident index of each identifier of a node. rows lists them in order of arrival."""

    node_index: int
    rows: NDArray[np.int32]
    indexes: RosterIndexes

    def __len__(self) -> int:
        return len(self.rows)

    def __iter__(self) -> Iterator[str]:
        return map(self.indexes.resident_ids.__getitem__, self.rows.tolist())

    def __getitem__(self, resident_id: str) -> int:
        return self.get_index()[resident_id]

    def get_index(self) -> dict[str, int]:
        return self.indexes.get_index(self.node_index, self.rows)


class NodeRuns:
    """The runs of consecutive residents on one node. An enrolment makes at most one."""

    def __init__(self, resident_nodes: NDArray[np.int32]) -> None:
        is_start = np.ones(len(resident_nodes), np.bool_)
        np.not_equal(resident_nodes[1:], resident_nodes[:-1], out=is_start[1:])
        self._starts = np.flatnonzero(is_start)
        self._lengths = np.diff(self._starts, append=len(resident_nodes))
        self._nodes = resident_nodes[self._starts]

    def expand_values(self, values_by_node: NDArray[Any]) -> NDArray[Any]:
        """Return the value of each resident's node."""
        return np.repeat(values_by_node[self._nodes], self._lengths)

    def count_flags(self, flags: NDArray[np.bool_], node_count: int) -> NDArray[np.intp]:
        """Return how many of each node's residents are flagged."""
        packed = np.packbits(flags, bitorder="little")
        words = np.pad(packed, (0, 8 - len(packed) % 8)).view("<u8")
        # Flags before each bound: those of the earlier words, and of the bound's own word.
        word_indices, bit_indices = np.divmod(np.append(self._starts, len(flags)), 64)
        totals = np.cumulative_sum(np.bitwise_count(words), dtype=np.intp, include_initial=True)
        masks = (np.uint64(1) << bit_indices.astype(np.uint64)) - np.uint64(1)
        counts = np.diff(totals[word_indices] + np.bitwise_count(words[word_indices] & masks))
        return np.bincount(self._nodes, counts, node_count).astype(np.intp)
