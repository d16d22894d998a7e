"""The faults that checks have found in nodes, relays and operators, and the resulting quarantines.

A process with faults in two queries within a day is quarantined: the leader does without it. Each
further quarantine lasts twice as long, until a day passes without a fault. These rules are part of
the ledger format. See journal/quarantine.md.
"""

from dataclasses import dataclass, field
from enum import StrEnum

import msgspec

from choiceledger.ledger import entries
from choiceledger.ledger.outcomes import ErrorCode, require
from choiceledger.queries.records import MAX_QUERIES_IN_FLIGHT

REPEAT_WINDOW_MS = 24 * 3_600_000
_MIN_QUARANTINE_MS = 600_000
_MAX_QUARANTINE_MS = 24 * 3_600_000


class FaultKind(StrEnum):
    ANSWER = "answer"
    KNOWN_ANSWER = "known_answer"
    TRANSFER = "transfer"
    PARTIAL_SUM = "partial_sum"
    MASK_SHARE = "mask_share"
    LEADER = "leader"


_DESCRIPTIONS: dict[str, str] = {
    FaultKind.ANSWER: "its own check found a corrupt sum, noise or mask",
    FaultKind.KNOWN_ANSWER: "it computed a wrong result for the known-answer diary",
    FaultKind.TRANSFER: "a query or an answer was corrupted between a relay and a node",
    FaultKind.PARTIAL_SUM: "its sum of answers was corrupt",
    FaultKind.MASK_SHARE: "its share of a mask was corrupt",
    FaultKind.LEADER: "as the leader, it corrupted a sum",
}


def describe_fault(kind: str) -> str:
    return _DESCRIPTIONS.get(kind, kind)


class FaultSummary(msgspec.Struct, frozen=True):
    """A process with faults. kind, cause and time_ms are those of its latest one.

    quarantine_end_ms is None unless the process is quarantined.
    """

    name: str
    fault_count: int
    kind: str
    cause: str
    time_ms: int
    quarantine_end_ms: int | None


@dataclass
class FaultHistory:
    """One process's faults.

    Attributes:
        kind, time_ms: those of the latest fault.
        query_indices: the queries of the latest faults. A query counts once.
        repeat_deadline_ms: a fault before this time starts a quarantine.
        quarantine_count: the quarantines since a fault last came after repeat_deadline_ms.
        quarantine_end_ms: when the leader ends the current quarantine, or None without one.
    """

    fault_count: int = 0
    kind: str = ""
    time_ms: int = 0
    query_indices: tuple[int, ...] = ()
    repeat_deadline_ms: int = 0
    quarantine_count: int = 0
    quarantine_end_ms: int | None = None


@dataclass(eq=False, repr=False)
class FaultTable:
    """histories is by the name in a process's certificate."""

    histories: dict[str, FaultHistory] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self._update_quarantined_names()

    def is_new_fault(self, name: str, query_index: int) -> bool:
        """During a quarantine, the queries that were already in flight add no faults."""
        history = self.histories.get(name)
        return history is None or not (
            name in self.quarantined_names or query_index in history.query_indices
        )

    def list_summaries(self, time_ms: int | None = None) -> list[FaultSummary]:
        """Return all processes with faults or, given time_ms, those whose faults still count."""
        return [
            FaultSummary(
                name,
                each.fault_count,
                each.kind,
                describe_fault(each.kind),
                each.time_ms,
                each.quarantine_end_ms,
            )
            for name, each in sorted(self.histories.items())
            if time_ms is None
            or time_ms < each.repeat_deadline_ms
            or name in self.quarantined_names
        ]

    def record_fault(self, entry: entries.FaultRecorded) -> None:
        require(
            self.is_new_fault(entry.name, entry.query_index),
            ErrorCode.STALE,
            f"{entry.name!r} is quarantined, or has a fault in query {entry.query_index} already",
        )
        history = self.histories.setdefault(entry.name, FaultHistory())
        if entry.time_ms < history.repeat_deadline_ms:
            duration_ms = min(_MIN_QUARANTINE_MS << history.quarantine_count, _MAX_QUARANTINE_MS)
            history.quarantine_count += 1
            history.quarantine_end_ms = entry.time_ms + duration_ms
            self._update_quarantined_names()
        else:
            history.quarantine_count = 0
        history.fault_count += 1
        history.kind, history.time_ms = entry.kind, entry.time_ms
        history.query_indices = (*history.query_indices, entry.query_index)[-MAX_QUERIES_IN_FLIGHT:]
        history.repeat_deadline_ms = entry.time_ms + REPEAT_WINDOW_MS

    def end_quarantine(self, entry: entries.QuarantineEnded) -> None:
        """An administrator's entry also makes the next fault a first one."""
        history = self.histories.get(entry.name, FaultHistory())
        require(
            entry.fault_count == history.fault_count > 0
            and (entry.administrator or entry.name in self.quarantined_names),
            ErrorCode.STALE,
            f"{entry.name!r} is not quarantined after {entry.fault_count} faults",
        )
        history.quarantine_end_ms = None
        history.repeat_deadline_ms = 0 if entry.administrator else entry.time_ms + REPEAT_WINDOW_MS
        self._update_quarantined_names()

    def _update_quarantined_names(self) -> None:
        self.quarantined_names = frozenset(
            name for name, each in self.histories.items() if each.quarantine_end_ms is not None
        )
