"""What a node's directory records about its store, outside that store's file.

The records outlast a store that is deleted or restored from a backup. The ledger has the same
erasures, keys and import counter, and a running node copies them here after a lost disk.
"""

import contextlib
import hashlib
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from choiceledger.node.store.store_file import StoreError
from choiceledger.transport.files import (
    create_directory,
    inherit_owner,
    sync_directory,
    write_file_atomically,
)

_Record = TypeVar("_Record")


class ImportHistory(msgspec.Struct, frozen=True):
    """The files behind the store's trips.

    Attributes:
        files: the name and size of each, oldest first.
    """

    import_counter: int = 0
    files: tuple[tuple[str, int], ...] = ()
    format_version: Literal[1] = 1


class LedgerCounter(msgspec.Struct, frozen=True):
    """An import on the ledger that the store lacks, or 0.

    Attributes:
        has_current_diaries: whether only residents of a revoked node are outdated, and the node
            answers for others.
    """

    import_counter: int = 0
    has_current_diaries: bool = False
    format_version: Literal[1] = 1


class _EnrolledKeys(msgspec.Struct, frozen=True):
    public_keys: dict[str, bytes] = {}
    format_version: Literal[1] = 1


class StoreRecords:
    """A record that cannot be written is skipped, since a full disk must not fail an erasure."""

    def __init__(self, directory: Path) -> None:
        self._history_path = directory / "import-history.json"
        self._counter_path = directory / "ledger-import-counter.json"
        self._keys_path = directory / "enrolled-keys.json"
        # It holds an empty file for each resident, so that writers need neither space nor a lock.
        self._erasure_directory = directory / "erased"

    def read_history(self) -> ImportHistory:
        return _read_record(self._history_path, ImportHistory())

    def save_history(self, history: ImportHistory) -> None:
        with contextlib.suppress(OSError):
            write_file_atomically(self._history_path, msgspec.json.encode(history))

    def read_ledger_counter(self) -> LedgerCounter:
        return _read_record(self._counter_path, LedgerCounter())

    def save_ledger_counter(self, import_counter: int, has_current_diaries: bool = False) -> None:
        with contextlib.suppress(OSError):
            if import_counter:
                record = LedgerCounter(import_counter, has_current_diaries)
                write_file_atomically(self._counter_path, msgspec.json.encode(record))
            else:
                self._counter_path.unlink()

    def read_enrolled_keys(self) -> dict[str, bytes]:
        """Return, by identifier, the public keys that the node has seen on the ledger."""
        return _read_record(self._keys_path, _EnrolledKeys()).public_keys

    def save_enrolled_keys(self, public_keys: Mapping[str, bytes]) -> bool:
        """Return whether they were written."""
        with contextlib.suppress(OSError):
            content = msgspec.json.encode(_EnrolledKeys(dict(public_keys)))
            write_file_atomically(self._keys_path, content)
            return True
        return False

    def list_erasure_markers(self) -> set[str]:
        return {path.name for path in self._erasure_directory.glob("*")}

    def select_erased(self, resident_ids: Iterable[str]) -> set[str]:
        names = self.list_erasure_markers()
        return {each for each in resident_ids if _name_marker(each) in names} if names else set()

    def save_erasures(self, resident_ids: Iterable[str]) -> bool:
        """Return whether they were written."""
        with contextlib.suppress(OSError):
            create_directory(self._erasure_directory)
            for resident_id in resident_ids:
                (path := self._erasure_directory / _name_marker(resident_id)).touch(0o600)
                inherit_owner(path)
            sync_directory(self._erasure_directory)
            return True
        return False


def _name_marker(resident_id: str) -> str:
    return hashlib.sha256(resident_id.encode()).hexdigest()


def _read_record(path: Path, default: _Record) -> _Record:
    try:
        return msgspec.json.decode(path.read_bytes(), type=type(default))
    except FileNotFoundError:
        return default
    except msgspec.DecodeError as error:
        raise StoreError(f"{path} is corrupt ({error}); delete it") from None
