"""The second exchange of a query: collecting the shares of its mask, and removing that.

A sealed query is paid for. So if its sums fail their checksum, every holder computes its shares
again, and any choice of shares that passes gives the step. The query is void only once the shares
are confirmed, which shows that the sealed sum itself is wrong.
"""

import zlib
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.ledger.cohorts import decode_indices
from choiceledger.ledger.entries import CohortSealed, decode_entry
from choiceledger.ledger.faults import FaultKind
from choiceledger.ledger.jobs.records import Job, Query, Seal
from choiceledger.operator.local_ledger import LocalLedger
from choiceledger.operator.messages import PeerMessage, ShareReply, ShareRequest
from choiceledger.operator.queries.faults import FaultRecorder
from choiceledger.operator.queries.rounds import derive_word_format
from choiceledger.privacy.checksums import has_valid_checksum
from choiceledger.privacy.masks import list_key_holders
from choiceledger.privacy.word_packing import extend_signs

_SHARE_RETRY_INTERVAL_MS = 250
_SESSIONS_UNMASKED_PER_MS, _WORDS_UNMASKED_PER_MS = 20, 200_000
# 5 minutes without any holder of a key. Ticks do not count a pause of this operator.
_SHARE_TIMEOUT_TICK_COUNT = 15_000
_MAX_RECOMPUTATION_COUNT = 2
# How long a step waits for every recomputed share. Without all of them, nobody is blamed.
_CONFIRMATION_TIMEOUT_MS = 3000


class _Share(NamedTuple):
    """crc is taken on arrival, to tell the sender's faults from the leader's."""

    sender_name: str
    words: bytes
    crc: int


class ShareCollection:
    """Obtains one share of the cohort's mask per mask key.

    Each key is first requested from one holder, before the seal, so that the holders divide the
    work and do it while the nodes compute. Keys still missing after the seal are requested from
    all their holders.
    """

    def __init__(
        self,
        ledger: LocalLedger,
        faults: FaultRecorder,
        send: Callable[[str, PeerMessage], None],
        query: Query,
        reachable_peers: Collection[str],
    ) -> None:
        self.query_hash = query.hash
        self._ledger, self._send, self._query = ledger, send, query
        self._check_words = ledger.state.rules.check_words
        self._faults, self._word_count = faults, self._check_words.count_masked_words(query)
        self._recomputation_count, self._confirmation_deadline_ms = 0, 0.0
        self._has_new_shares = False
        self._retry_ms: float | None = None
        self._unreachable_tick_count = 0
        names = list(query.operator_keys)
        # By key index, the operators that have not lost the key.
        self._holders = {
            key_index: [names[index] for index in holders if query.operator_keys[names[index]]]
            for key_index, holders in enumerate(list_key_holders(len(names)))
        }
        # By key index: all shares so far, and for each missing key, who may still supply it.
        self._shares: dict[int, list[_Share]] = {key_index: [] for key_index in self._holders}
        self._awaited = {key_index: list(each) for key_index, each in self._holders.items()}
        requests: dict[str, list[int]] = {name: [] for name in names}
        reachable_names = {ledger.replica.name, *reachable_peers}
        # A tie goes to the holder of the fewest unassigned keys, which evens out the work.
        unassigned_counts = Counter(name for each in self._holders.values() for name in each)

        def rank_holder(name: str) -> tuple[bool, bool, int, int]:
            is_quarantined = name in ledger.state.faults.quarantined_names
            return (
                name not in reachable_names,
                is_quarantined,
                len(requests[name]),
                unassigned_counts[name],
            )

        for key_index, holders in self._holders.items():
            if holders:
                requests[min(holders, key=rank_holder)].append(key_index)
                unassigned_counts.subtract(holders)
        self._first_requests = requests
        self._send_requests(requests)

    @property
    def is_complete(self) -> bool:
        return not self._awaited

    def find_failure(self) -> str:
        """Return why `unmask_sum` will give no result, or an empty string."""
        has_timed_out = self._unreachable_tick_count >= _SHARE_TIMEOUT_TICK_COUNT
        if self._recomputation_count:
            is_final = not self._has_new_shares and (has_timed_out or not self._awaited)
            return "the check words do not match the sums" if is_final else ""
        is_lost = has_timed_out or not all(self._awaited.values())
        return "the mask keys are lost" if is_lost else ""

    def tick(self, list_reachable_peers: Callable[[], list[str]]) -> None:
        """A void loses the query's charge, so a holder that is only slow never causes one."""
        if self._retry_ms is not None:
            names = {self._ledger.replica.name, *list_reachable_peers()}
            self._unreachable_tick_count += any(map(names.isdisjoint, self._awaited.values()))

    def announce_seal(self, seal: CohortSealed) -> None:
        """Have the holders subtract the absent nodes' masks while seal commits."""
        is_sealed = np.zeros(len(self._query.session_indices), np.bool_)
        is_sealed[decode_indices(seal.node_indices, len(is_sealed))] = True
        self._send_requests(self._first_requests, np.packbits(is_sealed).tobytes())

    def retry_requests(self) -> None:
        """Call this repeatedly once the query is sealed."""
        now_ms = self._ledger.now_ms
        if self._retry_ms is not None:
            if now_ms < self._retry_ms:
                return
            self._request_awaited_shares()
        # A retry triples every holder's work, so it waits for the time that the work may take.
        work_ms = len(self._query.sessions) * (
            1 / _SESSIONS_UNMASKED_PER_MS + self._word_count / _WORDS_UNMASKED_PER_MS
        )
        self._retry_ms = now_ms + _SHARE_RETRY_INTERVAL_MS + work_ms

    def add_shares(self, sender_name: str, reply: ShareReply) -> None:
        """A recomputed share is awaited until two holders agree on it, or all have replied."""
        if reply.recomputation_count != self._recomputation_count:
            return
        for key_index, words in reply.shares.items():
            if sender_name not in self._awaited.get(key_index, ()):
                continue
            awaited, shares = self._awaited[key_index], self._shares[key_index]
            awaited.remove(sender_name)
            if len(words) != 8 * self._word_count:
                self._holders[key_index].remove(sender_name)
                is_decided = self._recomputation_count > 0 and not awaited
            else:
                is_confirmed = any(
                    s.words == words and s.sender_name != sender_name for s in shares
                )
                is_decided = not self._recomputation_count or is_confirmed or not awaited
                shares.append(_Share(sender_name, words, zlib.crc32(words)))
                self._has_new_shares = True
            if is_decided:
                del self._awaited[key_index]

    def unmask_sum(self, job: Job, seal: Seal) -> bytes | None:
        """Return the sums of the job's sealed query, or None while no valid ones are known."""
        if self._awaited and self._ledger.now_ms < self._confirmation_deadline_ms:
            return None
        if self._has_new_shares and all(self._shares.values()):
            masked_sum, valid_sums, valid_choices = self._read_masked_sum(seal), None, []
            for shares in self._generate_choices():
                rows = np.frombuffer(b"".join(shares), "<u8").reshape(len(shares), -1)
                sums = self._extend_signs(masked_sum - rows.sum(axis=0)).tobytes()
                if self._check_words.match_sums(job, sums):
                    valid_sums = sums
                    valid_choices.append(shares)
                elif not self._is_difference(sums, masked_sum, rows):
                    self._faults.record_own_fault()
                    return None
            if valid_sums:
                if self._recomputation_count and not self._awaited:
                    self._record_faults(valid_choices)
                return valid_sums
            self._has_new_shares = False
        if not self._awaited and self._recomputation_count < _MAX_RECOMPUTATION_COUNT:
            self._recomputation_count += 1
            self._confirmation_deadline_ms = self._ledger.now_ms + _CONFIRMATION_TIMEOUT_MS
            self._awaited = {key: list(names) for key, names in self._holders.items() if names}
            self._request_awaited_shares()
        return None

    def _is_difference(
        self, sums: bytes, masked_sum: NDArray[np.uint64], shares: NDArray[np.uint64]
    ) -> bool:
        """Check the leader's own subtraction, whose failure must not void a query."""
        words, word_format = np.frombuffer(sums, "<i8"), derive_word_format(self._query)
        bit_count = word_format.shift + 8 * word_format.byte_count
        errors = words.view(np.uint64) + shares.sum(axis=0) - masked_sum
        errors[: word_format.packed_count] <<= 64 - bit_count
        signs = words[: word_format.packed_count] >> (bit_count - 1)
        return not errors.any() and bool(((signs == 0) | (signs == -1)).all())

    def _read_masked_sum(self, seal: Seal) -> NDArray[np.uint64]:
        """Read the seal from the log if the state's copy of it has become corrupt."""
        ledger, masked_sum = self._ledger, seal.masked_sum
        if not has_valid_checksum(np.frombuffer(masked_sum, "<u8")):
            self._faults.record_own_fault(self._query.index)
            for index in range(ledger.state.applied_index, self._query.index, -1):
                payload = ledger.read_entry(index).payload
                entry = decode_entry(payload) if payload else None
                if isinstance(entry, CohortSealed) and entry.query_index == self._query.index:
                    masked_sum = entry.masked_sum
                    break
        return np.frombuffer(masked_sum, "<u8", self._word_count)

    def _generate_choices(self) -> Iterator[list[bytes]]:
        """Yield one share per key: the most common, then the newest without each operator's."""
        candidates = [shares[::-1] for shares in self._shares.values()]
        yield [Counter(s.words for s in shares).most_common(1)[0][0] for shares in candidates]
        if not self._recomputation_count:
            return
        for name in ("", *self._query.operator_keys):
            yield [
                next((s for s in shares if s.sender_name != name), shares[0]).words
                for shares in candidates
            ]

    def _record_faults(self, valid_choices: list[list[bytes]]) -> None:
        """Blame the fewest operators: one's errors in two shares can cancel, and then pass too."""
        names = min(map(self._find_mismatched_operators, valid_choices), key=len)
        for name in sorted(names):
            if name:
                self._faults.record_fault(name, FaultKind.MASK_SHARE, self._query.index)
            else:
                self._faults.record_own_fault(self._query.index)

    def _find_mismatched_operators(self, valid_shares: list[bytes]) -> set[str]:
        """Return the senders of other shares. An empty name stands for the leader's copy."""
        return {
            share.sender_name if zlib.crc32(share.words) == share.crc else ""
            for shares, valid in zip(self._shares.values(), valid_shares, strict=True)
            for share in shares
            if share.words != valid
            and self._extend_signs(
                np.frombuffer(share.words, "<u8") - np.frombuffer(valid, "<u8")
            ).any()
        }

    def _extend_signs(self, words: NDArray[np.uint64]) -> NDArray[np.int64]:
        return extend_signs(words, derive_word_format(self._query))

    def _request_awaited_shares(self) -> None:
        requests: dict[str, list[int]] = {}
        for key_index, holders in self._awaited.items():
            for name in holders:
                requests.setdefault(name, []).append(key_index)
        self._send_requests(requests)

    def _send_requests(self, requests: dict[str, list[int]], proposed_nodes: bytes = b"") -> None:
        index, query_hash, count = self._query.index, self.query_hash, self._recomputation_count
        for name, key_indices in requests.items():
            if key_indices:
                self._send(
                    name, ShareRequest(index, query_hash, tuple(key_indices), proposed_nodes, count)
                )
