"""A set of simulated operators. On its own it runs bare replicas with opaque payloads."""

import itertools
from collections.abc import Callable, Iterable, Sequence

import msgspec

from choiceledger.consensus.entries import LogEntry, Member, create_genesis_entry
from choiceledger.consensus.leases import WallClocks
from choiceledger.consensus.messages import Message
from choiceledger.consensus.replica import ReadResult, Replica
from choiceledger.consensus.state import Send
from choiceledger.consensus.storage import DurableState, LogStorage
from tests.deterministic.disk import EMPTY_IMAGE, DiskImage, SimulatedDisk
from tests.deterministic.log_checker import LogChecker
from tests.deterministic.network import Network
from tests.deterministic.process import Process
from tests.deterministic.scheduler import Scheduler, require

_encode_message = msgspec.msgpack.Encoder().encode
_decode_message = msgspec.msgpack.Decoder(Message).decode


def create_member(name: str) -> Member:
    return Member(name, f"{name}:7000", f"{name}:7001")


class ReplicaProcess(Process):
    """An operator that runs only consensus, and checks its own reads (P5)."""

    replica: Replica
    contact_timeout_ms = 0

    def __init__(self, name: str, cluster: "Cluster", image: DiskImage) -> None:
        super().__init__(name, cluster.scheduler)
        self.cluster = cluster
        self.disk = SimulatedDisk(image)
        self.storage: LogStorage = self.disk
        self.write_ms = 0.0
        self.disk.wait_for_write = lambda: self.write_ms and self.block_for(self.write_ms)
        self.bootstrap_members = cluster.log.memberships[-1].members
        # True from a restore or wipe of the disk until the next complete recovery.
        self.has_lost_data = False
        self.restore_count = 0
        self.read_results: dict[int, int | None] = {}
        self._read_ids = itertools.count()
        self._minimum_read_indexes: dict[int, int] = {}

    def boot(self) -> None:
        replica = Replica(
            self.name,
            self.cluster.genesis_entry.hash,
            self.bootstrap_members,
            self.storage,
            self.scheduler.create_random(),
            self.now_ms,
            # Bare replicas exchange no clock readings, so the true time stands for the agreed one.
            WallClocks(self.read_wall_clock_ms, self.cluster.read_true_time_ms),
            self.contact_timeout_ms,
        )
        self.attach_replica(replica)

    def attach_replica(self, replica: Replica) -> None:
        """Wrap replica.flush, the only call in which a leader advances its commit index.

        One flush can decide twice, before and after the leader's own write, and by different
        memberships. The leader announces each decision, so each is checked before it is sent.
        """
        flush = replica.flush

        def flush_and_check(now_ms: float, send: Send) -> list[ReadResult]:
            if not replica.is_leader:
                return flush(now_ms, send)

            def check_and_send(recipient_name: str, message: Message) -> None:
                self.cluster.log.check_commit_decision(replica)
                send(recipient_name, message)

            try:
                return flush(now_ms, check_and_send)
            finally:
                self.cluster.log.check_commit_decision(replica)

        replica.flush = flush_and_check
        self.replica = replica

    def read_wall_clock_ms(self) -> int:
        offset_ms = self.blocked_ms + self.cluster.skipped_ms + self.clock_offset_ms
        return int(self.scheduler.now_ms + offset_ms)

    def tick(self) -> None:
        self.replica.tick(self.now_ms)

    def flush(self) -> None:
        results = self.replica.flush(self.now_ms, self._send_message)
        self.check_replica()
        for result in results:
            minimum_index = self._minimum_read_indexes.pop(result.request_id)
            self.read_results[result.request_id] = result.index
            if result.index is not None:
                require(result.index >= minimum_index, f"P5: stale read at {self.name}")
                require(result.index <= self.cluster.log.commit_index, "P5: uncommitted read")

    def check_replica(self) -> None:
        self.cluster.log.check_replica(self.replica)
        if self.has_lost_data and self.replica.is_recovered:
            self.has_lost_data = False
            self.disk.lost_hashes.clear()

    def restore_disk(self, image: DiskImage) -> None:
        self.crash()
        self.disk.restore(image)
        self.has_lost_data = True
        self.restore_count += 1

    def request_read(self) -> int:
        request_id = next(self._read_ids)
        self._minimum_read_indexes[request_id] = self.cluster.log.commit_index
        self.handle_event(lambda: self.replica.request_read(request_id, self.now_ms))
        return request_id

    def propose_membership(self, members: Sequence[Member]) -> None:
        self.replica.propose_membership(members, is_forced=True)

    def disconnect_operator(self, name: str) -> None:
        self.replica.handle_disconnect(name, self.now_ms)

    def force_recovery(self, names: Sequence[str]) -> None:
        self.replica.force_recovery(names)

    def receive_frame(self, sender: Process, frame: bytes) -> None:
        self.replica.receive(sender.name, _decode_message(frame), self.now_ms)

    def _send_message(self, recipient_name: str, message: Message) -> None:
        self.cluster.send_message(self, self.cluster.operators[recipient_name], message)


class Cluster:
    """Operators are named A, B, C and so on. None runs until start() is called."""

    operator_class = ReplicaProcess

    def __init__(self, operator_count: int, seed: int = 0, genesis_payload: bytes = b"") -> None:
        self.scheduler = Scheduler(seed)
        self.network = Network(self.scheduler)
        self.run_for = self.scheduler.run_for
        self.wait_until = self.scheduler.wait_until
        # A directed test replaces this to observe, hold or drop messages.
        self.filter_message: Callable[[str, str, object], bool] = lambda *_: True
        # Time that has passed on every wall clock without being simulated.
        self.skipped_ms = 0
        self.operators: dict[str, ReplicaProcess] = {}
        names = [get_operator_name(index) for index in range(operator_count)]
        self.genesis_entry = create_genesis_entry(map(create_member, names), genesis_payload)
        self.log = LogChecker(self.genesis_entry)
        for _ in names:
            self.create_operator(DiskImage(DurableState(commit_index=1), (self.genesis_entry,)))

    @property
    def processes(self) -> list[Process]:
        return list(self.operators.values())

    @property
    def members(self) -> list[ReplicaProcess]:
        """The operators of the committed membership."""
        return [self.operators[name] for name in self.log.memberships[-1].names]

    def read_true_time_ms(self) -> int:
        return int(self.scheduler.now_ms + self.skipped_ms)

    def create_operator(self, image: DiskImage = EMPTY_IMAGE) -> ReplicaProcess:
        name = get_operator_name(len(self.operators))
        operator = self.operators[name] = self.operator_class(name, self, image)
        self.log.disks[name] = operator.disk
        return operator

    def send_message(self, sender: Process, recipient: Process, message: object) -> None:
        if self.filter_message(sender.name, recipient.name, message):
            self.network.transmit(sender, recipient, _encode_message(message))

    def forget_commits(self) -> None:
        """Check a new history from genesis, after an administrator has accepted a loss."""
        previous, self.log = self.log, LogChecker(self.genesis_entry)
        self.log.disks, self.log.decided_memberships = previous.disks, previous.decided_memberships

    def start(self, processes: Iterable[Process] | None = None) -> None:
        for process in self.processes if processes is None else processes:
            process.start()

    def crash(self, processes: Iterable[Process]) -> None:
        for process in processes:
            process.crash()

    def close_links(self, operator: Process, peers: Iterable[ReplicaProcess]) -> None:
        """Tell peers that their links to operator have closed, as after a kill or a reset."""
        for peer in peers:
            if peer is not operator:
                peer.handle_event(peer.disconnect_operator, operator.name)

    def partition(self, *sides: Iterable[Process]) -> None:
        self.network.partition(*([process.name for process in side] for side in sides))

    def find_leader(self) -> ReplicaProcess | None:
        """Return the active leader of the highest term."""
        leaders = [o for o in self.operators.values() if o.is_active and o.replica.is_leader]
        return max(leaders, key=lambda operator: operator.replica.term, default=None)

    def wait_for_leader(self) -> ReplicaProcess:
        """Return a leader that has committed its whole log."""

        def find_idle_leader() -> ReplicaProcess | None:
            leader = self.find_leader()
            is_idle = leader and leader.replica.commit_index == leader.replica.last_index
            return leader if is_idle else None

        return self.wait_until(find_idle_leader, "leader")

    def get_followers(self, leader: ReplicaProcess) -> list[ReplicaProcess]:
        return [operator for operator in self.members if operator is not leader]

    def is_committed(self, entry: LogEntry) -> bool:
        return self.log.entries[entry.index - 1 : entry.index] == [entry]

    def commit_payload(self, payload: bytes) -> LogEntry:
        entry = self.wait_for_leader().replica.propose(payload)
        self.wait_until(lambda: self.is_committed(entry), f"commit of entry {entry.index}")
        return entry

    def wait_for_convergence(self, operators: Iterable[ReplicaProcess] | None = None) -> None:
        """Wait until operators, by default the members, have recovered and hold every commit."""
        commit_index = self.log.commit_index
        self.wait_until(
            lambda: all(
                operator.replica.is_recovered and operator.replica.commit_index >= commit_index
                for operator in operators or self.members
            ),
            "convergence",
        )


def get_operator_name(index: int) -> str:
    return chr(ord("A") + index)
