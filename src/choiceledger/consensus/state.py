"""The state that a replica keeps in every role, and the order of its writes and messages."""

from collections.abc import Callable
from random import Random

from choiceledger.consensus.entries import GENESIS_INDEX
from choiceledger.consensus.leases import Lease, WallClocks
from choiceledger.consensus.log import Log
from choiceledger.consensus.messages import Body, Message
from choiceledger.consensus.storage import DurableState, LogStorage, StorageError
from choiceledger.consensus.timing import COMMIT_WRITE_DELAY_MS, RunningClock

Send = Callable[[str, Message], None]

_INCARNATION_NONCE_BITS = 40


class ReplicaState:
    """Term, vote, incarnation vector and log. Queued messages leave only once these are durable."""

    def __init__(
        self,
        name: str,
        genesis_hash: bytes,
        storage: LogStorage,
        random: Random,
        now_ms: float,
        wall_clocks: WallClocks,
    ) -> None:
        self.name = name
        self.genesis_hash = genesis_hash
        self.random = random
        self.clock = RunningClock(now_ms)
        self._stored = storage.read_state()
        self.term = self._stored.term
        self.voted_for = self._stored.voted_for
        # Replaced on change, never mutated: queued messages refer to it.
        self.incarnations = self._stored.incarnations
        self.is_stale = self._stored.is_stale
        self.log = Log(storage, self._stored.commit_index)
        self.lease = Lease(self._stored, self.log, wall_clocks)
        self._written_ms = 0.0
        self._outbox: list[tuple[str, Message]] = []
        if self.log.get_hash(GENESIS_INDEX) not in (None, genesis_hash):
            raise StorageError(f"the stored ledger's genesis hash is not {genesis_hash.hex()}")

    @property
    def incarnation(self) -> int:
        return self.incarnations.get(self.name, 0)

    @property
    def is_term_durable(self) -> bool:
        return self.term == self._stored.term and self.voted_for == self._stored.voted_for

    def start_incarnation(self) -> None:
        """Take an incarnation above every one known for this replica.

        The high bits count starts. The low bits are a nonce, so a start from an old disk never
        repeats an incarnation, and a reply that carries it is known to be fresh.
        """
        counter = (self.incarnation >> _INCARNATION_NONCE_BITS) + 1
        nonce = self.random.getrandbits(_INCARNATION_NONCE_BITS)
        incarnation = counter << _INCARNATION_NONCE_BITS | nonce
        self.incarnations = self.incarnations | {self.name: incarnation}

    def merge_incarnations(self, incarnations: dict[str, int]) -> list[str]:
        """Take the element-wise maximum. Return the names whose incarnation increased."""
        if incarnations == self.incarnations:
            return []
        increased = {
            name: incarnation
            for name, incarnation in incarnations.items()
            if incarnation > self.incarnations.get(name, 0)
        }
        if increased:
            self.incarnations = self.incarnations | increased
        return list(increased)

    def renew_lease(self) -> None:
        self.lease.renew(self.log)

    def create_message(self, body: Body) -> Message:
        return Message(self.genesis_hash, self.term, self.incarnations, body)

    def queue_message(self, recipient_name: str, body: Body) -> None:
        self._outbox.append((recipient_name, self.create_message(body)))

    def flush(self, send: Send) -> None:
        """Make every change durable, then send the queued messages."""
        if self._needs_write():
            state = DurableState(
                self.term,
                self.voted_for,
                self.incarnations,
                self.log.commit_index,
                self.is_stale,
                self.lease.time_ms,
                self.lease.epoch_times_ms,
            )
            self.log.write(state)
            self._stored, self._written_ms = state, self.clock.elapsed_ms
        if self._outbox:
            outbox, self._outbox = self._outbox, []
            for recipient_name, message in outbox:
                send(recipient_name, message)

    def _needs_write(self) -> bool:
        # The commit index is stored with the next write, or after a delay. That of a membership
        # entry is stored at once, because it decides whose acknowledgements a later leader needs.
        log = self.log
        is_idle = self.clock.elapsed_ms >= self._written_ms + COMMIT_WRITE_DELAY_MS
        return (
            log.durable_index < log.last_index
            or not self.is_term_durable
            or self.is_stale != self._stored.is_stale
            or self.lease.time_ms != self._stored.lease_time_ms
            or self.incarnations is not self._stored.incarnations
            or self._stored.commit_index < log.membership_index <= log.commit_index
            or (is_idle and self._stored.commit_index < log.commit_index)
            or (is_idle and self._stored.epoch_times_ms is not self.lease.epoch_times_ms)
        )
