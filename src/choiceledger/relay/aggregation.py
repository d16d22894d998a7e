"""Adds the masked answers of one relay's nodes to one query."""

import math
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from typing import NamedTuple

from choiceledger.ledger.cohorts import hash_indices
from choiceledger.privacy.masked_vectors import deduct_overflow, is_intact
from choiceledger.privacy.word_packing import pack_words, sum_packed_words
from choiceledger.protocol.queries import (
    AnswerCounts,
    NodeAnswer,
    NodeQuery,
    PartialSum,
    QueryBatch,
    QueryProgress,
    compute_repeat_delay_ms,
    count_residents,
)
from choiceledger.queries.node_weights import MAX_WEIGHT
from choiceledger.relay.deadlines import PeerTimes

_LAG_THRESHOLD_MS = 10_000
_LAST_NODES_FRACTION = 0.25


class _Part(NamedTuple):
    """A node's position in the batch, and the offset of its bits in bytes."""

    position: int
    offset: int
    eligible_count: int
    query: NodeQuery
    session_checksum: int


class Aggregation:
    """Each node is added at most once, and none is added after the last awaited one has left.

    Attributes:
        pending: the nodes whose answers can still be added.
        awaited: those of them that are not stragglers.
        suspended: the awaited nodes that fell silent, and still have their links.
        reported_progress: the latest result of take_progress.
    """

    def __init__(
        self,
        batch: QueryBatch,
        sessions: Mapping[str, int],
        stragglers: Container[str],
        now_ms: float,
    ) -> None:
        self.batch = batch
        self.deadline_ms = now_ms + batch.timeout_ms
        self.pending: dict[str, _Part] = {}
        self.suspended: dict[str, _Part] = {}
        self.suspension_end_ms = math.inf
        self.reported_progress: QueryProgress | None = None
        self._late_positions: tuple[int, ...] = ()
        self._answers: list[tuple[_Part, NodeAnswer]] = []
        self._included_count = 0
        self._repeated_names: set[str] = set()
        self._has_created_sum = False
        self._answer_size = batch.query.word_format.compute_size(batch.masked_word_count)
        committed, packed_candidates = batch.query.split_candidates()
        # A node that has answered replies to a repeat with its answer.
        transfer_bytes = len(committed.payload) + len(packed_candidates) + self._answer_size
        self._repeat_delay_ms = compute_repeat_delay_ms(transfer_bytes)
        self._repeat_times_ms: dict[str, float] = {}
        offset, checksums = 0, hash_indices([node[1] for node in batch.nodes]).tolist()
        for position, (name, session_index, size) in enumerate(batch.nodes):
            if sessions.get(name) == session_index < batch.query.index:
                eligibility = batch.eligibility[offset : offset + size]
                query = NodeQuery(committed, session_index, eligibility, packed_candidates)
                self.pending[name] = _Part(
                    position, offset, count_residents(eligibility), query, checksums[position]
                )
            offset += size
        self.awaited = dict.fromkeys(name for name in self.pending if name not in stragglers)
        node_count = sum(self.pending[name].eligible_count > 0 for name in self.awaited)
        self.peer_times = PeerTimes(batch.job_id, now_ms, node_count)

    @property
    def is_nearly_complete(self) -> bool:
        """Whether any answer may complete the quorum, so that the leader needs each at once."""
        return 0 < len(self.awaited) <= math.ceil(_LAST_NODES_FRACTION * len(self.batch.nodes))

    def is_corrupt(self, name: str, answer: NodeAnswer) -> bool:
        """Return whether answer is one that could be added, but for its check words."""
        part = self.pending.get(name)
        return (
            part is not None
            and answer.session_index == part.query.session_index
            and len(answer.masked_words) == self._answer_size
            and not self._is_intact(part, answer)
        )

    def admit_transfer(self, name: str, now_ms: float) -> bool:
        """Return whether to send name the query now. A long one is repeated seldom.

        A suspended node reads nothing, and TCP closes a link whose window stays full.
        """
        if is_due := name not in self.suspended and now_ms >= self._repeat_times_ms.get(
            name, now_ms
        ):
            self._repeat_times_ms[name] = now_ms + self._repeat_delay_ms
        return is_due

    def admit_repeat(self, name: str) -> bool:
        """Return whether to ask name again after a corrupt answer. A node gets one more try."""
        is_first = name not in self._repeated_names
        self._repeated_names.add(name)
        return is_first

    def add_answer(self, name: str, answer: NodeAnswer) -> bool:
        """Add answer, unless it would spoil the seal. Return whether it was the last one.

        The caller has checked `is_corrupt`.
        """
        part = self.pending.pop(name, None)
        if part is None or not self.awaited:
            return False
        eligibility = part.query.eligibility
        if (
            answer.session_index == part.query.session_index
            and len(answer.masked_words) == self._answer_size
            and len(answer.included) == len(eligibility)
            and not int.from_bytes(answer.included) & ~int.from_bytes(eligibility)
            and 0 <= answer.represented_count <= MAX_WEIGHT * part.eligible_count
        ):
            self._answers.append((part, answer))
            self._included_count += count_residents(answer.included)
        self.awaited.pop(name, None)
        return not self.awaited

    def drop_nodes(self, names: Iterable[str]) -> bool:
        """Stop waiting for names. Return whether they were the last ones."""
        was_open = bool(self.awaited)
        for name in names:
            self.pending.pop(name, None)
            self.awaited.pop(name, None)
        return was_open and not self.awaited

    def suspend_node(self, name: str) -> None:
        """Call this before drop_nodes for a node that may return."""
        if name in self.awaited:
            self.suspended[name] = self.pending[name]

    def resume_node(self, name: str, session_index: int) -> bool:
        """Await a suspended node again, unless the sum is complete or its session has changed."""
        part = self.suspended.pop(name, None)
        if not (part and self.awaited and part.query.session_index == session_index):
            return False
        self.pending[name], self.awaited[name] = part, None
        return True

    def await_suspended_nodes(self, now_ms: float) -> bool:
        """Call this once no node is awaited. Return whether a long query now awaits those.

        It does so until suspension_end_ms, since a repeat would take as long, or until a cutoff.
        """
        duration_ms = now_ms - self.peer_times.sent_ms
        self.suspension_end_ms = min(self.suspension_end_ms, now_ms + duration_ms)
        if duration_ms < _LAG_THRESHOLD_MS or now_ms >= min(
            self.suspension_end_ms, self.deadline_ms
        ):
            self.suspended = {}
        self.pending |= self.suspended
        self.awaited = dict.fromkeys(self.suspended)
        return bool(self.awaited)

    def release_nodes(self, names: Iterable[str]) -> bool:
        """Like drop_nodes, but an answer of names still counts while others are awaited."""
        was_open = bool(self.awaited)
        for name in names:
            del self.awaited[name]
        return was_open and not self.awaited

    def take_progress(self, is_silent: Callable[[str], bool]) -> QueryProgress | None:
        """Return the counts, if they have changed and could decide a cutoff."""
        parts = self._iterate_responsive_parts(is_silent)
        is_reported = self.batch.allows_late_nodes or self.reported_progress
        if not is_reported and any(part.eligible_count for part in parts):
            return None
        counts = AnswerCounts(
            len(self._answers),
            self._included_count,
            sum(part.eligible_count for part in parts),
        )
        unanswered_count = sum(self.pending[name].eligible_count for name in self.awaited)
        query = self.batch.query
        progress = QueryProgress(
            query.view_id, query.hash, counts, unanswered_count - counts.awaited_count
        )
        if progress == self.reported_progress:
            return None
        self.reported_progress = progress
        return progress

    def stop_waiting(self, is_silent: Callable[[str], bool], max_late_count: int) -> list[str]:
        """Return the nodes that become late.

        Do nothing if more residents would be late, as when a silent node has spoken again.
        """
        parts = [part for part in self._iterate_responsive_parts(is_silent) if part.eligible_count]
        if not self.awaited or sum(part.eligible_count for part in parts) > max_late_count:
            return []
        self._late_positions = tuple(part.position for part in parts)
        self.awaited, self.suspended = {}, {}
        return [self.batch.nodes[position][0] for position in self._late_positions]

    def list_lagging_nodes(self, now_ms: float) -> list[str]:
        """Return the awaited nodes of a long query, unless it is long for most of its nodes."""
        is_long = now_ms >= self.peer_times.sent_ms + _LAG_THRESHOLD_MS
        is_minority = 2 * len(self.awaited) <= len(self.batch.nodes) + 1
        return list(self.awaited) if is_long and is_minority else []

    def create_partial_sum(self) -> PartialSum:
        """A repeat may be due to a corrupt sum, so it leaves out the answers that are corrupt."""
        if self._has_created_sum:
            self._answers = [each for each in self._answers if self._is_intact(*each)]
        self._has_created_sum = True
        has_answered = bytearray(len(self.batch.nodes))
        included = bytearray(len(self.batch.eligibility))
        for part, answer in self._answers:
            has_answered[part.position] = 1
            included[part.offset : part.offset + len(answer.included)] = answer.included
        word_count, word_format = self.batch.masked_word_count, self.batch.query.word_format
        vectors = [answer.masked_words for _, answer in self._answers]
        masked_sum = sum_packed_words(vectors, word_count, word_format)
        deduct_overflow(masked_sum, word_format)
        return PartialSum(
            self.batch.query.view_id,
            self.batch.query.hash,
            bytes(has_answered),
            bytes(included),
            pack_words(masked_sum, word_format),
            self._late_positions,
            math.fsum(answer.represented_count for _, answer in self._answers),
            self.peer_times.max_work_size,
        )

    def _is_intact(self, part: _Part, answer: NodeAnswer) -> bool:
        word_count, word_format = self.batch.masked_word_count, self.batch.query.word_format
        return is_intact(answer.masked_words, part.session_checksum, word_count, word_format)

    def _iterate_responsive_parts(self, is_silent: Callable[[str], bool]) -> Iterator[_Part]:
        return (self.pending[name] for name in self.awaited if not is_silent(name))
