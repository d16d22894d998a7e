"""Drives the production core of an operator, without sockets or files."""

import functools
from collections.abc import Sequence
from typing import TYPE_CHECKING

import msgspec
import numpy as np
from nacl.public import PrivateKey

from choiceledger.consensus.entries import Member
from choiceledger.consensus.messages import Message
from choiceledger.ledger.jobs.archive import JobArchive
from choiceledger.ledger.snapshot import decode_snapshot, encode_snapshot
from choiceledger.operator.core import OperatorCore, OperatorEnvironment
from choiceledger.operator.keys import EpochKey
from choiceledger.operator.messages import MembershipChange, PeerMessage, ShareReply
from choiceledger.operator.workers.messages import WorkerKind
from choiceledger.privacy.masks import open_session_keys, sum_masks
from choiceledger.protocol.messages import OperatorToRelay, RelayToOperator
from choiceledger.protocol.queries import QueryBatch
from tests.deterministic import fixtures
from tests.deterministic.cluster import ReplicaProcess
from tests.deterministic.disk import DiskImage
from tests.deterministic.http_process import SimulatedHttpProcess
from tests.deterministic.process import Process
from tests.deterministic.scheduler import require
from tests.deterministic.workers import SimulatedWorker

if TYPE_CHECKING:
    from tests.deterministic.system import System

_MAX_FLUSH_COUNT = 200
_TRANSFER_LAG_ENTRY_COUNT = 15


_decode_peer_message = msgspec.msgpack.Decoder(PeerMessage).decode
_decode_relay_message = msgspec.msgpack.Decoder(RelayToOperator).decode


@functools.lru_cache(256)
def _open_session(sealed_keys: tuple[bytes, ...], operator_index: int, private_key: bytes):
    return open_session_keys(sealed_keys, operator_index, PrivateKey(private_key))


class OperatorProcess(ReplicaProcess):
    """Also serves as KeyStore and SnapshotStore. clock_offset_ms moves only the wall clock."""

    cluster: "System"
    key: EpochKey | None = None
    snapshot = b""
    snapshot_index = 0

    @functools.cached_property
    def archive(self) -> JobArchive:
        return JobArchive()

    @property
    def now_ms(self) -> float:
        return self.scheduler.now_ms

    def boot(self) -> None:
        self.workers = {kind: SimulatedWorker(self, kind) for kind in WorkerKind}
        self.http = SimulatedHttpProcess(self)
        environment = OperatorEnvironment(
            self.storage,
            self,
            self.archive,
            self,
            self.scheduler.create_random(),
            self.read_wall_clock_ms,
            self.workers,
            self._send_to_operator,
            self._send_to_relay,
            _TRANSFER_LAG_ENTRY_COUNT,
        )
        self.core = OperatorCore(
            self.name,
            self.cluster.genesis_entry.hash,
            self.bootstrap_members,
            environment,
            self.now_ms,
            decode_snapshot(self.snapshot, self.archive) if self.snapshot else None,
        )
        self.attach_replica(self.core.replica)

    def tick(self) -> None:
        self.core.tick(self.now_ms)

    def flush(self) -> None:
        for _ in range(_MAX_FLUSH_COUNT):
            has_work = self.core.flush(self.now_ms)
            self.check_replica()
            if not has_work:
                return
        require(False, f"progress: {self.name} flushes without end")

    def read_wall_clock_ms(self) -> int:
        return fixtures.START_TIME_MS + super().read_wall_clock_ms()

    def load_key(self) -> EpochKey | None:
        return self.key

    def save_key(self, key: EpochKey | None) -> None:
        self.disk.inject_write_fault()
        self.key = key
        self.disk.inject_write_fault()

    def read_snapshot(self) -> bytes:
        return self.snapshot

    def save_snapshot(self) -> None:
        state = self.core.ledger.state
        self.snapshot, self.snapshot_index = encode_snapshot(state), state.applied_index

    def restore_disk(self, image: DiskImage) -> None:
        super().restore_disk(image)
        if self.scheduler.random.random() < 0.5:
            self.key, self.snapshot, self.snapshot_index = None, b"", 0
            self.archive = JobArchive()

    def propose_membership(self, members: Sequence[Member]) -> None:
        change = MembershipChange(self.replica.membership.epoch, tuple(members), is_forced=True)
        self.handle_event(self.core.submit, change, lambda _: None, self.now_ms)

    def disconnect_operator(self, name: str) -> None:
        self.core.disconnect_operator(name, self.now_ms)

    def receive_frame(self, sender: Process, frame: bytes) -> None:
        if sender.name in self.cluster.relays:
            message = _decode_relay_message(frame)
            self.core.receive_from_relay(sender.name, message, self.now_ms)
        else:
            self.core.receive_from_operator(sender.name, _decode_peer_message(frame), self.now_ms)

    def _send_to_operator(self, name: str, message: Message | PeerMessage) -> None:
        if isinstance(message, ShareReply):
            self.check_replica()
            self.cluster.promises.check_share_release(message.query_hash)
            self._check_shares(message)
        self.cluster.send_message(self, self.cluster.operators[name], message)

    def _check_shares(self, reply: ShareReply) -> None:
        jobs = self.core.ledger.state.jobs.active.values()
        [query] = (job.query for job in jobs if job.query and job.query.hash == reply.query_hash)
        for key_index, share in reply.shares.items():
            if share:
                key = list(query.operator_keys).index(self.name), self.key.private_key
                sessions = map(query.sessions.get, query.seal.node_indices)
                keystreams = [_open_session(each.sealed_keys, *key)[key_index] for each in sessions]
                expected = sum_masks(keystreams, query.hash, len(share) // 8)
                wrong_count = np.count_nonzero(np.frombuffer(share, "<u8") != expected)
                is_right = wrong_count <= min(2, self.cluster.promises.flip_counts[self.name])
                require(is_right, "P4: a mask share is not that of the sealed nodes")

    def _send_to_relay(self, name: str, message: OperatorToRelay) -> None:
        if isinstance(message, QueryBatch):
            self.check_replica()
            self.cluster.promises.check_query_delivery(message.query.hash)
        self.cluster.send_message(self, self.cluster.relays[name], message)
