"""Drivers for the production cores of relays and nodes, without sockets or files."""

import functools
from collections.abc import Callable
from typing import TYPE_CHECKING
from unittest import mock

import msgspec
import numpy as np
from numpy.typing import NDArray

from choiceledger.ledger.checkpoints import Checkpoint
from choiceledger.ledger.residents.history_copies import decode_history_copy, encode_history_copy
from choiceledger.node import core as node_core
from choiceledger.node.scoring.padding import sum_vectors_with_checksum
from choiceledger.node.scoring.scorer import Scorer, ScoringTask
from choiceledger.protocol.messages import NodeToRelay, OperatorToRelay, RelayToNode
from choiceledger.protocol.queries import NodeAnswer
from choiceledger.relay.core import RelayCore
from choiceledger.tasks.registry import decode_task
from tests.deterministic import fixtures
from tests.deterministic.operator_process import OperatorProcess
from tests.deterministic.process import Process
from tests.deterministic.promise_checker import Contribution

if TYPE_CHECKING:
    from tests.deterministic.system import System

_OFFLINE_PROBABILITY = 0.03


@functools.cache
def _get_decoder(message_type: object) -> Callable[[bytes], object]:
    return msgspec.msgpack.Decoder(message_type).decode


class RelayProcess(Process):
    """Notices a stopped peer at its next tick, and dials operators as it learns of them."""

    def __init__(self, name: str, system: "System") -> None:
        super().__init__(name, system.scheduler)
        self.tick_interval_ms = 100
        self._system = system
        # Each linked process by name, with the start count at which it connected.
        self._links: dict[str, tuple[Process, int]] = {}

    def boot(self) -> None:
        members = self._system.log.memberships[-1].members
        self.core = RelayCore(members, self._send_message, self._send_message, self.now_ms)

    def crash(self) -> None:
        super().crash()
        links, self._links = self._links, {}
        for peer, _ in links.values():
            if isinstance(peer, OperatorProcess):
                self._notify(peer, peer.core.disconnect_relay)

    def tick(self) -> None:
        self.core.tick(self.now_ms)
        for peer, start_count in list(self._links.values()):
            if not peer.is_running or peer.start_count != start_count:
                self.disconnect_peer(peer)
        operator_names = [member.name for member in self.core.members]
        for name, (peer, _) in list(self._links.items()):
            if isinstance(peer, OperatorProcess) and name not in operator_names:
                self.disconnect_peer(peer)
                self._notify(peer, peer.core.disconnect_relay)
        for name in operator_names:
            operator = self._system.operators[name]
            if name not in self._links and self._system.can_connect(self, operator):
                self._links[name] = operator, operator.start_count
                self._notify(operator, operator.core.connect_relay)

    def is_linked(self, peer: Process) -> bool:
        return self._links.get(peer.name) == (peer, peer.start_count)

    def connect_node(self, node: "NodeProcess") -> None:
        self._links[node.name] = node, node.start_count
        self.core.connect_node(node.name)

    def disconnect_peer(self, peer: Process) -> None:
        del self._links[peer.name]
        if isinstance(peer, OperatorProcess):
            self.core.disconnect_operator(peer.name)
        else:
            self.core.disconnect_node(peer.name)

    def receive_frame(self, sender: Process, frame: bytes) -> None:
        if not self.is_linked(sender):
            return
        if isinstance(sender, OperatorProcess):
            message = _get_decoder(OperatorToRelay)(frame)
            self.core.receive_from_operator(sender.name, message)
        else:
            self.core.receive_from_node(sender.name, _get_decoder(NodeToRelay)(frame))

    def _notify(self, operator: OperatorProcess, callback: Callable[[str], None]) -> None:
        self.scheduler.schedule(0, operator.handle_event, callback, self.name)

    def _send_message(self, name: str, message: object) -> None:
        if link := self._links.get(name):
            self._system.send_message(self, link[0], message)


def _create_accumulator(job, secrets):
    source = fixtures.SecretVectorSource(decode_task(job.task), secrets)
    return lambda *arguments: [sum_vectors_with_checksum(source, *arguments)]


class NodeProcess(Process):
    """store, versions, checkpoint and history_file are the node's disk."""

    def __init__(self, node_index: int, system: "System") -> None:
        super().__init__(fixtures.get_node_name(node_index), system.scheduler)
        self.tick_interval_ms = node_core.TICK_INTERVAL_MS
        self.node_index = node_index
        self.store = fixtures.Store(1, fixtures.get_residents(node_index))
        self.versions: dict[int, fixtures.Store] = {}
        self.checkpoint: Checkpoint | None = None
        self.history_file = b""
        self.relay: RelayProcess | None = None
        self._system = system
        self._generator = np.random.default_rng(system.scheduler.random.getrandbits(64))

    @property
    def now_ms(self) -> float:
        return self.scheduler.now_ms

    def boot(self) -> None:
        self.relay = None
        self._attempt_count = self.node_index
        self._scorer = Scorer(_create_accumulator, self._sample_noise)
        self._contribution: Contribution | None = None
        genesis_hash, self._saved_revision = self._system.genesis_entry.hash, 0
        self.core = node_core.NodeCore(
            self.name,
            fixtures.NodeSigner(self.name, genesis_hash),
            self.store,
            self.checkpoint,
            self._send_message,
            self.scheduler.create_random().randbytes,
            lambda count: self._generator.random(count) >= _OFFLINE_PROBABILITY,
            history_copy=self.history_file and decode_history_copy(self.history_file, genesis_hash),
        )
        self.versions[self.store.import_counter] = self.store
        self.core.sync.load_version = self.versions.get

    def tick(self) -> None:
        self.core.tick(self.now_ms)
        self.checkpoint = self.core.sync.checkpoint
        if self._saved_revision != self.core.histories.revision:
            self._saved_revision = self.core.histories.revision
            self.history_file = encode_history_copy(self.core.histories.copy)
        if (needed := self.core.sync.needed_counters) is not None:
            for counter in self.versions.keys() - needed - {self.store.import_counter}:
                del self.versions[counter]
        if self.relay and self.relay.is_linked(self):
            if not self.core.should_change_relay:
                return
            self.relay.handle_event(self._close_link, self.relay)
        relays = list(self._system.relays.values())
        self.relay = relays[self._attempt_count % len(relays)]
        self._attempt_count += 1
        if self._system.can_connect(self, self.relay):
            self.relay.handle_event(self.relay.connect_node, self)
            self.core.connect_relay(self.now_ms)
        else:
            self.relay = None

    def flush(self) -> None:
        while task := self.core.start_task():
            delay_ms = self._system.draw_scoring_time_ms(self) * (not task.is_repeat)
            self.schedule_timer(delay_ms, functools.partial(self._finish_task, task))

    def import_store(self, store: fixtures.Store) -> None:
        self.store = self.versions[store.import_counter] = store
        self.handle_event(lambda: self.core.set_store(store, self.now_ms))

    def receive_frame(self, sender: Process, frame: bytes) -> None:
        if sender is self.relay:
            self.core.receive(_get_decoder(RelayToNode)(frame), self.now_ms)

    def _close_link(self, relay: RelayProcess) -> None:
        if relay.is_linked(self):
            relay.disconnect_peer(self)

    def _sample_noise(self, scale: float, count: int) -> NDArray[np.int64]:
        return self._system.promises.noise.draw_values(scale, count)

    def _finish_task(self, task: ScoringTask) -> None:
        *_, noised_sum = self._scorer.compute_noised_sum(task)
        resident_ids = [task.store.residents[row].resident_id for row in task.rows.tolist()]

        mask_checked_sum = node_core.mask_checked_sum

        def record_words(words, mask, *arguments) -> NDArray[np.uint64]:
            masked_sum, word_format = (words + mask[:-1])[:-1], arguments[-1]
            self._contribution = Contribution(
                resident_ids, noised_sum[:-1], masked_sum, word_format, task.store.import_counter
            )
            return mask_checked_sum(words, mask, *arguments)

        with mock.patch.object(node_core, "mask_checked_sum", record_words):
            self.core.finish_task(task, noised_sum.copy())
        self._contribution = None
        self.flush()

    def _send_message(self, message: NodeToRelay) -> None:
        if self._contribution and isinstance(message, NodeAnswer) and message.masked_words:
            self._system.promises.check_answer(message, self._contribution)
        if self.relay:
            self._system.send_message(self, self.relay, message)
