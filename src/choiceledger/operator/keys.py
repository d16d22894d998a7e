"""An operator's encryption key, which lasts for one membership epoch.

An operator publishes only a key that this process has drawn for the current membership. Epoch
numbers repeat after a restore, so a stored key with the right number may be of a lost history.
"""

from collections.abc import Callable
from typing import NamedTuple, Protocol

from choiceledger.consensus.entries import Membership
from choiceledger.ledger.entries import OperatorKeyPublished
from choiceledger.ledger.outcomes import Outcome
from choiceledger.operator.commands import CommandRouter
from choiceledger.operator.local_ledger import LocalLedger
from choiceledger.privacy.masks import PRIVATE_KEY_SIZE, derive_public_key


class EpochKey(NamedTuple):
    epoch: int
    private_key: bytes
    public_key: bytes


class KeyStore(Protocol):
    def load_key(self) -> EpochKey | None: ...

    def save_key(self, key: EpochKey | None) -> None:
        """Durably replace the stored key, erasing the previous one."""


class KeyManager:
    """Keeps the ledger's key for this operator equal to the one that the operator holds."""

    def __init__(
        self,
        ledger: LocalLedger,
        commands: CommandRouter,
        store: KeyStore,
        random_bytes: Callable[[int], bytes],
    ) -> None:
        self.key = store.load_key()
        self._ledger = ledger
        self._commands = commands
        self._store = store
        self._random_bytes = random_bytes
        self._is_updating = False
        self._drawn_for: Membership | None = None

    def tick(self) -> None:
        state, replica, key = self._ledger.state, self._ledger.replica, self.key
        published_key = state.registry.operator_keys.get(replica.name)
        if published_key is None:
            if key and key.epoch < state.membership.epoch:
                self._replace_key(None)
        elif not self._is_updating and replica.leader_name and self._needs_new_key():
            # Only the current state may cause an erasure, not a prefix that is being replayed.
            self._is_updating = True
            self._ledger.confirm_read(self._publish_key)

    def erase_key(self) -> None:
        if self.key:
            self._replace_key(None)

    def _needs_new_key(self) -> bool:
        """The old key stays until a query that has outlasted a forced recovery is unmasked."""
        jobs, name = self._ledger.state.jobs, self._ledger.replica.name
        needed_keys = (
            job.query.operator_keys.get(name)
            for job in jobs.active.values()
            if job.query and job.query.recovery_index and not job.has_ambiguous_seal
        )
        return not (self._is_published() or (self.key and self.key.public_key in needed_keys))

    def _is_published(self) -> bool:
        state = self._ledger.state
        published_key = state.registry.operator_keys.get(self._ledger.replica.name)
        return self.key is not None and self.key.public_key == published_key

    def _publish_key(self, is_confirmed: bool) -> None:
        name, membership = self._ledger.replica.name, self._ledger.state.membership
        if not is_confirmed or name not in membership.names or not self._needs_new_key():
            self._is_updating = False
            return
        key = self.key
        if key is None or self._drawn_for != membership:
            private_key = self._random_bytes(PRIVATE_KEY_SIZE)
            key = EpochKey(membership.epoch, private_key, derive_public_key(private_key))
            self._replace_key(key)
            self._drawn_for = membership
        entry = OperatorKeyPublished(name, key.epoch, key.public_key)
        self._commands.submit(entry, self._finish_update)

    def _finish_update(self, _: Outcome) -> None:
        self._is_updating = False

    def _replace_key(self, key: EpochKey | None) -> None:
        self._store.save_key(key)
        self.key = key
