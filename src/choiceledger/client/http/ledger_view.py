"""What a client remembers about a ledger between runs: its operators and highest checkpoint."""

import logging
import threading
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Literal

import msgspec

from choiceledger.api import protocol
from choiceledger.api.protocol import OperatorDirectory
from choiceledger.client.errors import ConfigError
from choiceledger.ledger.checkpoints import Checkpoint
from choiceledger.transport.credentials import ConsortiumProfile
from choiceledger.transport.files import write_file_atomically

_logger = logging.getLogger(__name__)

_SAVE_INTERVAL_SECONDS = 5


class _StoredView(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    genesis_hash: str
    checkpoint: Checkpoint
    directory: OperatorDirectory
    pre_recovery_addresses: dict[str, str] = msgspec.field(default={}, name="pre_vouch_addresses")


class LedgerView:
    """Thread-safe. With a path of None, the view lasts only as long as the process."""

    def __init__(self, profile: ConsortiumProfile, path: Path | None) -> None:
        self._genesis_hash = profile.genesis_hash
        self._path = path
        self._lock = threading.Lock()
        self.checkpoint = Checkpoint(1, bytes.fromhex(profile.genesis_hash), 0)
        self._issued_addresses = {member.name: member.http_address for member in profile.operators}
        self._directory = OperatorDirectory(0, self._issued_addresses)
        # A restored ledger lists the addresses of its backup, which may be older than these.
        self._pre_recovery_addresses: dict[str, str] = {}
        self._merge_stored_view()
        self._saved = (self.checkpoint, self._directory)
        self._next_save_time = 0.0

    def get_addresses(self) -> dict[str, str]:
        return self._directory.addresses

    def get_fallback_addresses(self) -> list[tuple[str, str]]:
        """Return the names and addresses that the ledger lacks: retired ones, or newer ones."""
        addresses = self.get_addresses().values()
        known = dict.fromkeys(
            [*self._issued_addresses.items(), *self._pre_recovery_addresses.items()]
        )
        return [(name, address) for name, address in known if address not in addresses]

    def create_headers(self) -> dict[str, str]:
        return {
            protocol.LEDGER_HEADER: self._genesis_hash,
            protocol.CHECKPOINT_HEADER: protocol.format_checkpoint(self.checkpoint),
            protocol.EPOCH_HEADER: str(self._directory.epoch),
        }

    def record_headers(self, headers: Mapping[str, str]) -> None:
        if checkpoint_text := headers.get(protocol.CHECKPOINT_HEADER):
            directory = self._directory
            if directory_text := headers.get(protocol.OPERATORS_HEADER):
                directory = msgspec.json.decode(directory_text, type=OperatorDirectory)
            checkpoint = protocol.parse_checkpoint(checkpoint_text)
            with self._lock:
                if checkpoint.recovery_count > self.checkpoint.recovery_count:
                    self._pre_recovery_addresses = (
                        self._pre_recovery_addresses | self.get_addresses()
                    )
            self._merge_view(checkpoint, directory)
            if time.monotonic() >= self._next_save_time:
                self.save_view()

    def save_view(self) -> None:
        self._next_save_time = time.monotonic() + _SAVE_INTERVAL_SECONDS
        if self._path is None or self._saved == (self.checkpoint, self._directory):
            return
        try:
            self._merge_stored_view()  # Another process may have seen more.
            self._saved = (self.checkpoint, self._directory)
            view = _StoredView(1, self._genesis_hash, *self._saved, self._pre_recovery_addresses)
            write_file_atomically(self._path, msgspec.json.encode(view))
        except OSError as error:
            _logger.warning("the ledger checkpoint is not stored: %s", error)

    def _merge_stored_view(self) -> None:
        if self._path is None or not self._path.exists():
            return
        try:
            view = msgspec.json.decode(self._path.read_bytes(), type=_StoredView)
        except msgspec.DecodeError as error:
            raise ConfigError(f"{self._path} is malformed ({error}); delete it") from error
        if view.genesis_hash == self._genesis_hash:
            self._pre_recovery_addresses = (
                view.pre_recovery_addresses | self._pre_recovery_addresses
            )
            self._merge_view(view.checkpoint, view.directory)

    def _merge_view(self, checkpoint: Checkpoint, directory: OperatorDirectory) -> None:
        with self._lock:
            known = self.checkpoint
            if (checkpoint.recovery_count, checkpoint.index) >= (known.recovery_count, known.index):
                self.checkpoint, self._directory = checkpoint, directory
