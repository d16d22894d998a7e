"""Copies a peer's snapshot and archived jobs, when replaying the log would take much longer.

The log itself is always copied by consensus. A snapshot is adopted only from a member, and only if
the local committed log holds its last entry. Any failure ends the transfer, and the replay
continues.
"""

import logging
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Protocol

from choiceledger.ledger.jobs.archive import ArchivedJob, ArchiveError
from choiceledger.ledger.snapshot import SnapshotError, decode_snapshot
from choiceledger.ledger.state import LedgerState
from choiceledger.operator.local_ledger import LocalLedger
from choiceledger.operator.messages import (
    ArchiveReply,
    ArchiveRequest,
    PeerMessage,
    SnapshotReply,
    SnapshotRequest,
)
from choiceledger.operator.peers import PeerMonitor

logger = logging.getLogger(__name__)

# With 400,000 residents, replaying this many entries of jobs takes longer than a transfer.
TRANSFER_LAG_ENTRY_COUNT = 3000
_REPLY_BYTES = 2 * 2**20
_JOBS_PER_REQUEST = 256
_REPLY_TIMEOUT_MS = 5000
_RETRY_DELAY_MS = 10_000
# An empty log starts to fill before the first heartbeat says whether a peer has a snapshot, and a
# slow write of that log can delay heartbeats by more than the peer timeout.
_OFFER_TIMEOUT_MS = 5000


class SnapshotStore(Protocol):
    snapshot_index: int

    def read_snapshot(self) -> bytes:
        """Return the encoded snapshot of snapshot_index or a later one, or no bytes."""


class SnapshotServer:
    """Keeps the snapshot that a peer is copying, since the stored one may be replaced meanwhile."""

    def __init__(
        self, ledger: LocalLedger, store: SnapshotStore, send: Callable[[str, PeerMessage], None]
    ) -> None:
        self._ledger = ledger
        self._store = store
        self._send = send
        self._snapshot = b""
        self._release_ms = 0.0

    def tick(self) -> None:
        if self._ledger.now_ms >= self._release_ms:
            self._snapshot = b""

    def handle_request(self, sender_name: str, request: SnapshotRequest | ArchiveRequest) -> None:
        if isinstance(request, ArchiveRequest):
            self._send(sender_name, ArchiveReply(self._read_jobs(request.submitted_indices)))
            return
        self._snapshot = self._snapshot or self._store.read_snapshot()
        self._release_ms = self._ledger.now_ms + _REPLY_TIMEOUT_MS
        content = self._snapshot[request.offset : request.offset + _REPLY_BYTES]
        self._send(sender_name, SnapshotReply(request.offset, content, len(self._snapshot)))

    def _read_jobs(self, submitted_indices: tuple[int, ...]) -> list[ArchivedJob]:
        jobs, byte_count = [], 0
        for submitted_index in submitted_indices:
            try:
                job = self._ledger.state.jobs.archive.read_rows(submitted_index)
            except ArchiveError:  # The archive records it, and the driver stops the operator.
                break
            if job is None or byte_count >= _REPLY_BYTES:
                break
            jobs.append(job)
            byte_count += len(job.record) + sum(map(len, job.blocks))
        return jobs


@dataclass
class _Transfer:
    """content grows until state is decoded from it; then the missing jobs are requested."""

    source_name: str
    deadline_ms: float = 0
    content: bytearray = field(default_factory=bytearray)
    state: LedgerState | None = None
    missing_indices: list[int] = field(default_factory=list)


class SnapshotFetcher:
    def __init__(
        self,
        ledger: LocalLedger,
        peers: PeerMonitor,
        send: Callable[[str, PeerMessage], None],
        lag_entry_count: int,
    ) -> None:
        self._ledger = ledger
        self._peers = peers
        self._send = send
        self._lag_entry_count = lag_entry_count
        self._transfer: _Transfer | None = None
        self._retry_ms = self._offer_deadline_ms = ledger.now_ms
        self._last_source_name = ""

    def tick(self) -> None:
        ledger, replica = self._ledger, self._ledger.replica
        if self._transfer:
            if ledger.now_ms >= self._transfer.deadline_ms:
                self._end_transfer(f"no reply within {_REPLY_TIMEOUT_MS} ms")
            return
        now_ms, indices = ledger.now_ms, self._peers.get_snapshot_indices()
        minimum_index = ledger.state.applied_index + self._lag_entry_count
        offers = {
            name: index
            for name, index in indices.items()
            if index >= minimum_index and now_ms >= self._retry_ms
        }
        if replica.last_index == 0 or offers:
            self._offer_deadline_ms = now_ms + _OFFER_TIMEOUT_MS
        expects_offer = not indices and now_ms < self._offer_deadline_ms
        # A replay is wasted while an offered snapshot's last entry is being copied or committed.
        ledger.is_replay_suspended = expects_offer or any(
            not replica.is_recovered or index <= replica.last_index for index in offers.values()
        )
        source_names = [name for name in offers if offers[name] <= replica.commit_index]
        # Before recovery, the log may lack the removal of the operator that makes the offer.
        if source_names and replica.is_recovered:
            source_name = min(source_names, key=self._rank_source)
            logger.info("Copying the snapshot of %s at entry %d", source_name, offers[source_name])
            self._transfer, self._last_source_name = _Transfer(source_name), source_name
            ledger.is_replay_suspended = True
            self._continue_transfer(self._transfer)

    def handle_reply(self, sender_name: str, reply: SnapshotReply | ArchiveReply) -> None:
        transfer = self._transfer
        if transfer is None or sender_name != transfer.source_name:
            return
        if isinstance(reply, ArchiveReply):
            self._store_jobs(transfer, reply.jobs)
        elif transfer.state is None and reply.offset == len(transfer.content):
            transfer.content += reply.content
            if len(transfer.content) >= reply.size:
                archive = self._ledger.state.jobs.archive
                try:
                    transfer.state = decode_snapshot(bytes(transfer.content), archive)
                except SnapshotError as error:
                    self._end_transfer(str(error))
                    return
                transfer.missing_indices = archive.find_missing_jobs(transfer.state.jobs.end_hashes)
            self._continue_transfer(transfer)

    def _store_jobs(self, transfer: _Transfer, jobs: list[ArchivedJob]) -> None:
        if transfer.state is None or not jobs:
            return
        table = transfer.state.jobs
        expected_indices = transfer.missing_indices[: len(jobs)]
        expected_keys = [(index, table.end_hashes[index]) for index in expected_indices]
        if [(job.submitted_index, job.end_hash) for job in jobs] == expected_keys:
            table.archive.write_rows(jobs)
            del transfer.missing_indices[: len(jobs)]
            self._continue_transfer(transfer)

    def _continue_transfer(self, transfer: _Transfer) -> None:
        transfer.deadline_ms = self._ledger.now_ms + _REPLY_TIMEOUT_MS
        if transfer.state is None:
            self._send(transfer.source_name, SnapshotRequest(len(transfer.content)))
        elif indices := tuple(transfer.missing_indices[:_JOBS_PER_REQUEST]):
            self._send(transfer.source_name, ArchiveRequest(indices))
        else:
            self._ledger.offer_snapshot(transfer.state)
            self._end_transfer("complete")

    def _end_transfer(self, result: str) -> None:
        logger.info("The copy of the snapshot of %s ended: %s", self._last_source_name, result)
        self._transfer, self._ledger.is_replay_suspended = None, False
        self._retry_ms = self._ledger.now_ms + _RETRY_DELAY_MS

    def _rank_source(self, name: str) -> tuple[bool, bool]:
        # The last source may be why the last transfer failed, and the leader has other work.
        return name == self._last_source_name, name == self._ledger.replica.leader_name
