"""Reads residents' histories from a file that a forced recovery has left behind."""

import itertools
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import numpy as np

from choiceledger.consensus.entries import GENESIS_INDEX, LogEntry
from choiceledger.consensus.sqlite_storage import SqliteLogStorage
from choiceledger.consensus.storage import StorageError
from choiceledger.consortium import LEDGER_FILE_NAME
from choiceledger.ledger.entries import ResidentHistory
from choiceledger.ledger.residents.history_copies import (
    HISTORY_FILE_MAGIC,
    HistoryCopy,
    HistoryFileError,
    decode_history_copy,
)
from choiceledger.ledger.state import LedgerState
from choiceledger.transport.credentials import CREDENTIALS_DIRECTORY_NAME

_SQLITE_MAGIC = b"SQLite format 3\0"
# The header's write version is 2 in write-ahead mode. A backup is not in that mode.
_WAL_FLAG_OFFSET, _WAL_FLAG = 18, b"\x02"
_BATCH_BYTES = 16 * 2**20


def read_histories(
    path: Path, genesis_hash: bytes, may_lack_wal: bool = False
) -> Iterator[ResidentHistory]:
    """path is an operator's log, a backup of one, or a node's copy. It is never changed."""
    with path.open("rb") as file:
        magic = file.read(len(HISTORY_FILE_MAGIC))
    try:
        if magic == HISTORY_FILE_MAGIC:
            return decode_history_copy(path.read_bytes(), genesis_hash).list_histories()
        if not magic.startswith(_SQLITE_MAGIC):
            raise HistoryFileError("it is no ledger.sqlite, backup or resident-histories file")
        if magic[_WAL_FLAG_OFFSET:].startswith(_WAL_FLAG) and not may_lack_wal:
            _require_wal(path)
        with closing(SqliteLogStorage(path, is_read_only=True)) as storage:
            return _replay_histories(storage, genesis_hash)
    except (HistoryFileError, StorageError) as error:
        raise HistoryFileError(f"cannot merge {path}: {error}") from error


def _require_wal(path: Path) -> None:
    """SQLite deletes the write-ahead log at a clean stop, so its absence alone proves nothing."""
    wal_path = path.with_name(f"{path.name}-wal")
    is_in_place = (
        path.name == LEDGER_FILE_NAME and (path.parent / CREDENTIALS_DIRECTORY_NAME).is_dir()
    )
    if not (is_in_place or (wal_path.is_file() and wal_path.stat().st_size)):
        raise HistoryFileError(
            f"its latest entries may be in {wal_path.name}, which is missing; put that file beside "
            "it, or pass --without-wal if the operator's directory has none"
        )


def _replay_histories(storage: SqliteLogStorage, genesis_hash: bytes) -> Iterator[ResidentHistory]:
    """Include uncommitted entries, because an operator may not have learned of the last commit."""
    state = LedgerState()
    for entry in _read_log(storage, genesis_hash):
        state.apply_entry(entry)

    def read_entry(index: int) -> LogEntry:
        return storage.read_entries(index, index + 1, 0)[0]

    table, rows = state.histories, range(len(state.consent))
    erased_keys = map(state.consent.public_keys.__getitem__, state.registry.get_erased_rows())
    relinked_keys = map(state.consent.public_keys.__getitem__, state.consent.links.links)
    changed_keys = {*state.request_indices, *erased_keys, *relinked_keys}
    copy = HistoryCopy(
        genesis_hash,
        public_keys=[*map(state.consent.public_keys.__getitem__, rows)],
        charges=table.compute_charges(np.array(rows, np.intp)),
        changes={key: table.read_changes(key, read_entry) for key in changed_keys},
    )
    copy.public_keys += (key for key in copy.changes if state.consent.find_resident(key) is None)
    return itertools.chain(copy.list_histories(), *table.unenrolled_histories.values())


def _read_log(storage: SqliteLogStorage, genesis_hash: bytes) -> Iterator[LogEntry]:
    index, stop_index = GENESIS_INDEX, storage.read_last_index() + 1
    if index == stop_index or storage.read_entries(index, index + 1, 0)[0].hash != genesis_hash:
        raise HistoryFileError("it is not a ledger of this consortium")
    while index < stop_index:
        batch = storage.read_entries(index, stop_index, _BATCH_BYTES)
        yield from batch
        index = batch[-1].index + 1
