"""The residents whom a job's result describes, and how they change while it runs.

From the first charge on, a job's population only shrinks. See journal/bug-population-changes.md.
"""

from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from choiceledger.ledger.nodes import NodeRegistry


@dataclass
class Population:
    """A job's population as of its latest reservation.

    Attributes:
        members: for each resident in the job's columns, whether they consent and have not left.
        eligible_count, opened_index: those of the job's latest query.
        changed_count: a running total of the residents who left or whose diaries may have changed.
            The difference between two queries bounds how many residents they disagree on.
    """

    members: NDArray[np.bool_] = field(default_factory=lambda: np.zeros(0, np.bool_))
    eligible_count: int = 0
    opened_index: int = 0
    changed_count: int = 0

    def count_changes(
        self,
        eligible: NDArray[np.bool_],
        resident_nodes: NDArray[np.integer],
        registry: NodeRegistry,
    ) -> None:
        """Add the changes since the latest query."""
        self.changed_count += self.eligible_count - int(np.count_nonzero(eligible))
        has_changed = np.zeros(len(eligible), np.bool_)
        if (changed_nodes := registry.find_changed_nodes(self.opened_index)) is not None:
            has_changed = changed_nodes.take(resident_nodes)
        has_changed[registry.list_moved_rows(self.opened_index)] = True
        self.changed_count += int(np.count_nonzero(eligible & has_changed))
