"""Decides when a query stops waiting for its remaining nodes. See journal/slow-nodes.md."""

from msgspec.structs import astuple

from choiceledger.ledger.entries import QueryOpened
from choiceledger.protocol.queries import AnswerCounts


class Quorum:
    """Adds up the relays' counts for one query.

    The quorum is reached when the answers suffice for a seal, and the responsive nodes that have
    yet to answer hold at most 100 - quorum_percent of the eligible residents that were queried.
    Silent nodes may only be busy, so they are awaited if a seal could not spare their residents.
    """

    def __init__(
        self,
        entry: QueryOpened,
        minimum_cohort_size: int,
        max_silent_count: int,
        eligible_counts: dict[str, int],
    ) -> None:
        """eligible_counts holds the number of eligible residents in each relay's batch."""
        self._minimum_node_count = entry.minimum_node_count
        self._minimum_cohort_size = minimum_cohort_size
        self._max_silent_count = max_silent_count
        self._silent_counts: dict[str, int] = {}
        self._total = AnswerCounts(0, 0, sum(eligible_counts.values()))
        self._max_late_count = entry.compute_max_late_count(self._total.awaited_count)
        self.counts = {name: AnswerCounts(0, 0, count) for name, count in eligible_counts.items()}
        self.is_reached = False

    def record_counts(self, relay_name: str, counts: AnswerCounts, silent_count: int = 0) -> None:
        fields = zip(*map(astuple, (self._total, counts, self.counts[relay_name])), strict=True)
        total = self._total = AnswerCounts(*(value + new - old for value, new, old in fields))
        self.counts[relay_name], self._silent_counts[relay_name] = counts, silent_count
        self.is_reached = (
            total.node_count >= self._minimum_node_count
            and total.included_count >= self._minimum_cohort_size
            and total.awaited_count <= self._max_late_count
            and sum(self._silent_counts.values()) <= self._max_silent_count
        )
