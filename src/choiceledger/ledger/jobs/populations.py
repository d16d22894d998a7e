"""The residents whom a job's result describes, and how they change while it runs.

From the first charge on, a job's population only shrinks. See journal/bug-population-changes.md.
"""

from collections.abc import Collection
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from choiceledger.ledger.nodes import NodeAvailability, NodeRegistry
from choiceledger.ledger.residents.rosters import NodeRuns


class Exclusions(NamedTuple):
    """Counts of the consenting residents whom a job cannot ask. Each is in the first that fits."""

    erased_count: int = 0
    retired_count: int = 0
    missing_column_count: int = 0
    unexpected_count: int = 0


@dataclass
class Population:
    """A job's population as of its latest reservation.

    Attributes:
        members: for each resident in the job's columns, whether they consent and have not left.
        eligible_count, opened_index: those of the job's latest query. They stay 0 before format 4,
            which fixed no population.
        changed_count: a running total of the residents who left or whose diaries may have changed.
            The difference between two queries bounds how many residents they disagree on.
        erased_count, retired_count: those of Exclusions.
        refused_count: the members whom the latest query refused. Those who have left are not.
        joined_count: the consenting residents who became available after the first charge.
        columnless_nodes: those that lacked a column of the job at its first charge.
        version_index: the log index as of which the job reads the diaries, or 0.
        diary_version: the registry's at version_index, or 0 once a node has had to read another.
        retained_counters: by node index, the import counter of the store that the job reads, if
            that is not the node's current one.
        last_members: once the job has ended, a bit for each eligible resident of its last query.
    """

    members: NDArray[np.bool_] = field(default_factory=lambda: np.zeros(0, np.bool_))
    eligible_count: int = 0
    opened_index: int = 0
    changed_count: int = 0
    erased_count: int = 0
    retired_count: int = 0
    refused_count: int = 0
    joined_count: int = 0
    columnless_nodes: BitMap = field(default_factory=BitMap)
    version_index: int = 0
    diary_version: int = 0
    retained_counters: dict[int, int] = field(default_factory=dict)
    last_members: bytes = b""

    def unpack_last_members(self, row_count: int) -> NDArray[np.bool_]:
        bits = np.frombuffer(self.last_members, np.uint8)
        return np.unpackbits(bits, count=row_count).view(np.bool_)

    def count_later_changes(
        self,
        eligible: NDArray[np.bool_],
        node_runs: NodeRuns,
        registry: NodeRegistry,
    ) -> int:
        """Return changed_count for a later job. eligible flags some of last_members."""
        count = self.changed_count + self.eligible_count - int(np.count_nonzero(eligible))
        if (changed_nodes := registry.find_changed_nodes(self.version_index)) is not None:
            count += int(np.count_nonzero(eligible & node_runs.expand_values(changed_nodes)))
        return count


def exclude_residents(
    consenting: NDArray[np.bool_],
    node_runs: NodeRuns,
    registry: NodeRegistry,
    column_names: tuple[str, ...],
    excluded_nodes: BitMap,
    retaining_nodes: Collection[int] = (),
) -> Exclusions:
    """Clear the residents whom a job cannot ask in consenting, and count them.

    The job reads earlier stores on retaining_nodes, which had its columns.
    """
    counts = []
    copy_rows, retired_rows = (
        np.asarray(each.to_array(), np.intp)
        for each in (registry.erased_copy_rows, registry.retired_rows)
    )
    for rows in (np.concatenate([registry.get_erased_rows(), copy_rows]), retired_rows):
        counts.append(int(np.count_nonzero(consenting[rows])))
        consenting[rows] = False
    availability = registry.get_node_availability(column_names).copy()
    availability[list(retaining_nodes)] = NodeAvailability.USABLE
    indices = np.asarray(excluded_nodes.to_array(), np.intp)
    indices = indices[availability[indices] == NodeAvailability.USABLE]
    availability[indices] = NodeAvailability.NOT_EXPECTED
    if availability.any():
        availability = node_runs.expand_values(availability)
        for cause in (NodeAvailability.LACKS_COLUMN, NodeAvailability.NOT_EXPECTED):
            counts.append(int(np.count_nonzero(consenting & (availability == cause.value))))
        consenting &= availability == NodeAvailability.USABLE.value
    return Exclusions(*counts)
