"""Real node drivers and stores, the leader's sync server and a state machine, without sockets."""

import itertools
import random
from collections import deque
from types import SimpleNamespace
from unittest import mock

import msgspec
from nacl.public import PrivateKey
from pyroaring import BitMap

from choiceledger.consensus.entries import GENESIS_PREVIOUS_HASH, Member, Membership, create_entry
from choiceledger.ledger import entries
from choiceledger.ledger.snapshot import decode_snapshot, encode_snapshot
from choiceledger.ledger.state import LedgerState
from choiceledger.node import process
from choiceledger.node.store import store_file
from choiceledger.operator.local_ledger import create_checkpoint
from choiceledger.operator.queries.node_sync import NodeSyncServer
from choiceledger.protocol.messages import NodeToRelay
from choiceledger.protocol.presence import QUERY_VERSION, View
from choiceledger.protocol.queries import CommittedQuery, NodeQuery
from choiceledger.protocol.sync import RelayedSyncRequest, SyncRequest
from choiceledger.protocol.wire import encode_message
from tests.deterministic import fixtures

VIEW = View(1, b"view", (), QUERY_VERSION)
_MEMBERSHIP = Membership((Member("north", "north:1", "north:2"),), 1, 0)
_OPERATOR_KEY = bytes(PrivateKey(bytes(32)).public_key)
_decode_message = msgspec.msgpack.Decoder(NodeToRelay).decode


class Consortium:
    """It is also the sync server's LocalLedger, in which every proposal commits at once."""

    def __init__(self, monkeypatch, format_version=entries.FORMAT_VERSION, seed=0):
        self.state, self.payloads, self.drivers = LedgerState(), [], {}
        self._hashes = {}
        self.replica = SimpleNamespace(term=1, is_leader=True, get_hash=self._hashes.get)
        self.loss_probability, self._generator = 0.0, random.Random(seed)
        self._now_ms, self._requests = 0, deque()
        times_ns = itertools.count(fixtures.START_TIME_MS * 10**6, 10**9)
        monkeypatch.setattr(store_file, "time", SimpleNamespace(time_ns=times_ns.__next__))
        monkeypatch.setattr(process, "read_monotonic_ms", lambda: self._now_ms)
        self._apply_payload(fixtures.create_genesis_payload(format_version), _MEMBERSHIP)
        self._start_term()

    def _start_term(self):
        epoch = self.state.membership.epoch
        self.propose(entries.OperatorKeyPublished("north", epoch, _OPERATOR_KEY))
        self._server = NodeSyncServer(self, SimpleNamespace(view=VIEW), self._send_reply)

    def _apply_payload(self, payload, membership=None):
        self.payloads.append(payload)
        previous_hash = self.state.applied_hash or GENESIS_PREVIOUS_HASH
        entry = create_entry(previous_hash, len(self.payloads), 1, payload, membership)
        self._hashes[entry.index] = entry.hash
        return self.state.apply_entry(entry)

    def propose(self, entry, callback=lambda outcome: None):
        callback(self._apply_payload(entries.encode_entry(entry)))
        return self.state.applied_index

    def confirm_read(self, callback):
        callback(True)

    def get_checkpoint(self):
        return create_checkpoint(self.state)

    def require_checkpoint(self, checkpoint):
        is_forced = checkpoint.recovery_count < self.get_checkpoint().recovery_count
        assert is_forced or checkpoint.index <= self.state.applied_index

    def restore_from_snapshot(self):
        self.state = decode_snapshot(encode_snapshot(self.state), self.state.jobs.archive)

    def force_recovery_of_backup(self, entry_count):
        """Lose all later entries. Nodes notice at their next sync."""
        genesis, *payloads = self.payloads[:entry_count]
        self.state, self.payloads = LedgerState(), []
        self._apply_payload(genesis, _MEMBERSHIP)
        for payload in payloads:
            self._apply_payload(payload)
        self._apply_payload(b"", Membership(_MEMBERSHIP.members, 2, 1))
        self._start_term()

    def revoke_node(self, name):
        self.propose(entries.CredentialRevoked(name, "administrator"))

    def declare_move(self, source_name, target_name, resident_ids=None):
        """resident_ids defaults to all of the source's. Those who have left it are skipped."""
        roster = self.state.consent.get_roster(self.state.registry.nodes_by_name[source_name].index)
        rows = BitMap(roster[each] for each in roster.keys() & set(resident_ids or roster))
        entry = entries.MoveDeclared(source_name, target_name, rows.serialize(), "administrator")
        return self._apply_payload(entries.encode_entry(entry))

    def start_node(self, name, directory):
        signer = fixtures.NodeSigner(name, self.state.genesis_hash)
        signer.identity = SimpleNamespace(name=name)

        def send_frame(frame):
            if isinstance(message := _decode_message(frame), SyncRequest):
                self._requests.append(RelayedSyncRequest(name, message))

        driver = self.drivers[name] = process._NodeDriver(directory, signer, None, None, 0.01, True)
        link = SimpleNamespace(send=send_frame, close=lambda: None, peer=signer.identity)
        link.watch_progress = lambda _callback: None
        driver.handle_connect(link)

    def stop_node(self, name):
        self.drivers.pop(name).save_state()

    def _send_reply(self, _relay_name, reply):
        driver = self.drivers.get(reply.node_name)
        if driver and self._generator.random() >= self.loss_probability:
            driver.handle_frame(None, encode_message(reply))

    def run_rounds(self, round_count=12):
        """In each round, two seconds pass and the leader answers until no node asks."""
        for _ in range(round_count):
            self._now_ms += 2000
            for driver in self.drivers.values():
                driver.handle_frame(None, encode_message(VIEW))
                driver.tick()
            for request_count in itertools.count():
                assert request_count < 1000, "a node repeats its requests without a pause"
                if not self._requests:
                    break
                self._server.enqueue_request("relay", self._requests.popleft())
                self._server.advance()

    def send_query(self, name):
        """Deliver a query, after whose checks the node's core gets no message."""
        query = NodeQuery(CommittedQuery(VIEW.view_id, 1, b"", b"", b""), 0, b"")
        with mock.patch.object(self.drivers[name]._core, "receive"):
            self.drivers[name].handle_frame(None, encode_message(query))

    def get_readiness(self, name):
        return self.drivers[name]._core.sync.readiness

    def read_used_diaries(self, name, column_name="week", version_index=0):
        """Return the column's values for each resident whom a query to the node would include."""
        readiness = self.get_readiness(name)
        if readiness is None or name in self.state.revoked_names:
            return {}
        version = readiness.get_version(version_index)
        diaries, residents = version.store.diaries, version.store.residents
        return {
            residents[row].resident_id: sorted(
                diaries.columns[column_name][slice(*diaries.offsets[row : row + 2])].tolist()
            )
            for row in version.rows.tolist()
            if row >= 0
        }
