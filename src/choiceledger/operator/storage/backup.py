"""Copies an operator's log to one file and back.

A backup holds the log alone. The epoch key must not outlive its epoch, and an operator rebuilds
everything else in its directory but its credentials. Every copy is marked as stale, so that it
recovers only from a recovered majority or after a forced recovery.
"""

import shutil
import sqlite3
import tempfile
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from choiceledger.consensus.entries import GENESIS_INDEX, is_successor
from choiceledger.consensus.log import Log
from choiceledger.consensus.sqlite_storage import SqliteLogStorage, connect_database
from choiceledger.consensus.storage import StorageError
from choiceledger.consortium import LEDGER_FILE_NAME
from choiceledger.errors import ChoiceLedgerError
from choiceledger.transport.credentials import (
    CREDENTIALS_DIRECTORY_NAME,
    PROFILE_FILE_NAME,
    Credentials,
    read_profile,
)
from choiceledger.transport.files import (
    DirectoryLockedError,
    inherit_owner,
    lock_directory,
    sync_directory,
)
from choiceledger.transport.identity import Role

_VERIFICATION_BATCH_BYTES = 16 * 2**20
_PARTIAL_COPY_PREFIX = ".partial-ledger-copy."


class BackupError(ChoiceLedgerError):
    """A log was not copied. No file was changed."""


class BackupSummary(msgspec.Struct, frozen=True):
    path: str
    commit_index: int
    size_bytes: int


def back_up_ledger(directory: Path, backup_path: Path) -> BackupSummary:
    """Copy the log of the operator in directory, which may be running, to a new file."""
    # The certificate in a disk image may have expired.
    profile = read_profile(directory / CREDENTIALS_DIRECTORY_NAME / PROFILE_FILE_NAME)
    genesis_hash = bytes.fromhex(profile.genesis_hash)
    return _copy_ledger(directory / LEDGER_FILE_NAME, backup_path, genesis_hash)


def restore_ledger(directory: Path, backup_path: Path) -> BackupSummary:
    """Give the stopped operator in directory, which must have no log, that of backup_path."""
    genesis_hash = Credentials.load(directory, Role.OPERATOR).genesis_hash
    with lock_directory(directory):
        return _copy_ledger(backup_path, directory / LEDGER_FILE_NAME, genesis_hash)


def remove_partial_copies(directory: Path) -> None:
    """Delete what killed backups and restores have left in directory. A running one has a lock."""
    for path in directory.glob(f"{_PARTIAL_COPY_PREFIX}*"):
        with suppress(DirectoryLockedError, OSError):
            # An empty directory may be that of a copy which has yet to take its lock.
            if any(path.iterdir()):
                with lock_directory(path):
                    shutil.rmtree(path)


def _copy_ledger(source_path: Path, path: Path, genesis_hash: bytes) -> BackupSummary:
    if not source_path.is_file():
        raise BackupError(f"{source_path} does not exist")
    if not path.parent.is_dir():
        raise BackupError(f"{path.parent} is not a directory")
    # SQLite would apply a stale write-ahead log to the copy.
    for existing_path in (path, path.with_name(f"{path.name}-wal")):
        if existing_path.exists():
            raise BackupError(f"{existing_path} exists and is never replaced; move it away first")
    remove_partial_copies(path.parent)
    with (
        tempfile.TemporaryDirectory(prefix=_PARTIAL_COPY_PREFIX, dir=path.parent) as directory,
        lock_directory(Path(directory)),
    ):
        copy_path = Path(directory) / path.name
        copy_path.touch(0o600)
        try:
            _copy_database(source_path, copy_path)
            with closing(SqliteLogStorage(copy_path)) as storage:
                _verify_ledger(storage, genesis_hash)
                state = msgspec.structs.replace(storage.read_state(), is_stale=True)
                storage.write(state, [])
            with closing(sqlite3.connect(copy_path)) as copy:
                [(result,)] = copy.execute("PRAGMA integrity_check(1)")
                if result != "ok":
                    raise StorageError(f"the database is damaged: {' '.join(result.split())}")
                # A database in write-ahead mode cannot be read on a read-only medium.
                copy.execute("PRAGMA journal_mode = DELETE")
        except (sqlite3.Error, StorageError, UnicodeDecodeError) as error:
            cause = error.__cause__ or error
            raise BackupError(f"cannot copy {source_path} to {path}: {cause}") from error
        copy_path.rename(path)
    inherit_owner(path)
    sync_directory(path.parent)
    return BackupSummary(str(path), state.commit_index, path.stat().st_size)


def _copy_database(source_path: Path, copy_path: Path) -> None:
    with (
        closing(connect_database(source_path, is_read_only=True)) as source,
        closing(sqlite3.connect(copy_path)) as copy,
    ):
        # One step reads one snapshot. A copy in several steps starts again after every commit.
        source.backup(copy, pages=-1)


def _verify_ledger(storage: SqliteLogStorage, genesis_hash: bytes) -> None:
    """Check the whole hash chain, and all that an operator checks when it starts."""
    index, last_index = GENESIS_INDEX, storage.read_last_index()
    if not last_index or storage.read_entries(index, index + 1, 0)[0].hash != genesis_hash:
        raise StorageError("it is not a ledger of the consortium in the operator's credentials")
    while index < last_index:
        batch = storage.read_entries(index + 1, last_index + 1, _VERIFICATION_BATCH_BYTES)
        if not is_successor(storage.read_entries(index, index + 1, 0)[0].hash, batch[0]):
            raise StorageError(f"entry {index + 1} does not follow entry {index}")
        index = batch[-1].index
    Log(storage, storage.read_state().commit_index)
