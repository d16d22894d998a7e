"""Why eligible residents are missing from a cohort, and what that leaves of a job's coverage.

A seal names the nodes that answered and those that were late. Every other node is unreachable, so
each eligible resident is included, offline, late or unreachable. See journal/outages.md.
"""

from dataclasses import dataclass
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

# Below these sizes, the variance that missing nodes add to a result cannot be measured.
_MIN_NODE_COUNT = 40
_LARGEST_NODE_COUNT = 10
_MIN_RESIDENTS_OUTSIDE_LARGEST_NODES = 5000


class Status(IntEnum):
    """A resident's part in one seal."""

    INELIGIBLE = 0
    INCLUDED = 1
    OFFLINE = 2
    LATE = 3
    UNREACHABLE = 4


ABSENT_STATUSES = Status.OFFLINE, Status.LATE, Status.UNREACHABLE


class Absences(NamedTuple):
    """The rows of the eligible residents that one cohort lacks."""

    offline_rows: NDArray[np.intp]
    late_rows: NDArray[np.intp]
    unreachable_rows: NDArray[np.intp]


@dataclass
class Coverage:
    """Totals over a job's steps. They are reported, and decide nothing in the state machine.

    Attributes:
        rho_units: the cost of the steps.
        weighted_shares: the sums of each step's cost times its share of eligible residents who
            were offline, late and unreachable.
        reachable_range: the fewest and the most eligible residents on reachable nodes in a step.
    """

    rho_units: int = 0
    weighted_shares: tuple[float, ...] = (0.0, 0.0, 0.0)
    max_unreachable_share: float = 0.0
    reachable_range: tuple[int, int] | None = None

    def add_step(
        self, rho_units: int, eligible_count: int, absent_counts: tuple[int, int, int]
    ) -> None:
        """absent_counts is in the order of Absences."""
        self.rho_units += rho_units
        self.weighted_shares = tuple(
            total + rho_units * count / eligible_count
            for total, count in zip(self.weighted_shares, absent_counts, strict=True)
        )
        unreachable_count = absent_counts[-1]
        self.max_unreachable_share = max(
            self.max_unreachable_share, unreachable_count / eligible_count
        )
        counts = eligible_count - unreachable_count, *(self.reachable_range or ())
        self.reachable_range = min(counts), max(counts)


def classify_absences(
    is_absent: NDArray[np.bool_],
    resident_nodes: NDArray[np.integer],
    has_answered: NDArray[np.bool_],
    is_late: NDArray[np.bool_],
) -> Absences:
    """The first two arguments are by resident, and the others by node."""
    rows = np.flatnonzero(is_absent)
    nodes = resident_nodes[rows]
    is_unreachable = ~(has_answered | is_late)
    return Absences(*(rows[each.take(nodes)] for each in (has_answered, is_late, is_unreachable)))


def classify_nodes(has_answered: NDArray[np.bool_], is_late: NDArray[np.bool_]) -> NDArray[np.int8]:
    """Return the Status of each node's eligible residents who are not in the cohort."""
    return np.select([has_answered, is_late], ABSENT_STATUSES[:2], Status.UNREACHABLE).astype(
        np.int8
    )


def is_small_consortium(eligible_counts: NDArray[np.intp], node_count: int) -> bool:
    """eligible_counts is by node, and node_count counts the nodes that a job expects."""
    remaining_count = int(np.sort(eligible_counts)[:-_LARGEST_NODE_COUNT].sum())
    return node_count < _MIN_NODE_COUNT or remaining_count < _MIN_RESIDENTS_OUTSIDE_LARGEST_NODES
