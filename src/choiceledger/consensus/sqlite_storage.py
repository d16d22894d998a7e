"""The log in one SQLite database: write-ahead logging, one fsync per write."""

import hashlib
import sqlite3
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path

import msgspec
from msgspec.structs import asdict

from choiceledger.consensus.entries import (
    GENESIS_INDEX,
    GENESIS_PREVIOUS_HASH,
    LogEntry,
    Membership,
    is_successor,
)
from choiceledger.consensus.storage import DurableState, StorageError, take_batch

FORMAT_VERSION = 1

# Each row repeats its predecessor's hash, so that one row can be verified without reading another.
_SCHEMA = f"""
BEGIN;
CREATE TABLE state (id INTEGER PRIMARY KEY, record BLOB NOT NULL, checksum BLOB NOT NULL);
CREATE TABLE entries (
    entry_index INTEGER PRIMARY KEY,
    term INTEGER NOT NULL,
    hash BLOB NOT NULL,
    previous_hash BLOB NOT NULL,
    membership BLOB,
    payload BLOB NOT NULL
);
CREATE INDEX memberships ON entries (entry_index) WHERE membership IS NOT NULL;
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""
_SELECT_ENTRIES = "SELECT entry_index, term, hash, previous_hash, membership, payload FROM entries"

_Row = tuple[int, int, bytes, bytes, bytes | None, bytes]


class _LogSummary(msgspec.Struct, frozen=True):
    """Part of the state record. It covers what no entry's hash does: that no row is missing.

    Earlier releases ignore these fields, and omit them when they write.
    """

    last_index: int | None = None
    membership_indices: tuple[int, ...] = ()


def connect_database(path: Path | str, is_read_only: bool) -> sqlite3.Connection:
    if is_read_only:
        return sqlite3.connect(f"{Path(path).absolute().as_uri()}?mode=ro", uri=True)
    return sqlite3.connect(path)


class SqliteLogStorage:
    """A LogStorage. A missing file is created as an empty log, unless is_read_only."""

    def __init__(self, path: Path | str, is_read_only: bool = False) -> None:
        self._path = Path(path)
        self._summary: _LogSummary | None = None
        with self._translate_errors("open"):
            if not is_read_only:
                self._path.parent.mkdir(parents=True, exist_ok=True)
            self._connection = connect_database(self._path, is_read_only)
        try:
            self._prepare_database(is_read_only)
            self._commit_index = self.read_state().commit_index
        except StorageError:
            self.close()
            raise

    def close(self) -> None:
        self._connection.close()

    def read_state(self) -> DurableState:
        with self._translate_errors("read"):
            return msgspec.msgpack.decode(self._read_record(), type=DurableState)

    def read_last_index(self) -> int:
        with self._translate_errors("read"):
            query = "SELECT coalesce(max(entry_index), 0) FROM entries"
            return int(self._connection.execute(query).fetchone()[0])

    def read_membership_entries(self) -> list[LogEntry]:
        with self._translate_errors("read"):
            query = f"{_SELECT_ENTRIES} WHERE membership IS NOT NULL ORDER BY entry_index"
            entries = [_decode_entry(row) for row in self._connection.execute(query).fetchall()]
            found = _LogSummary(self.read_last_index(), tuple(entry.index for entry in entries))
            if found != (expected := self._get_summary()):
                raise ValueError(
                    f"it ends at {found.last_index} with memberships at "
                    f"{found.membership_indices}, expected {expected.last_index} and "
                    f"{expected.membership_indices}"
                )
            return entries

    def read_entries(self, start_index: int, stop_index: int, max_bytes: int) -> list[LogEntry]:
        query = f"{_SELECT_ENTRIES} WHERE entry_index >= ? ORDER BY entry_index"
        with (
            self._translate_errors("read"),
            closing(self._connection.execute(query, (start_index,))) as rows,
        ):
            return take_batch(_decode_chain(rows, start_index, stop_index), max_bytes)

    def write(self, state: DurableState, entries: Sequence[LogEntry]) -> None:
        with self._translate_errors("write"), self._connection:
            summary = _extend_summary(self._get_summary(), entries)
            record = msgspec.msgpack.encode(asdict(state) | asdict(summary))
            self._connection.execute(
                "REPLACE INTO state VALUES (1, ?, ?)", (record, hashlib.sha256(record).digest())
            )
            if entries:
                self._replace_entries(entries)
        self._commit_index, self._summary = state.commit_index, summary

    def _read_record(self) -> bytes:
        row = self._connection.execute("SELECT record, checksum FROM state").fetchone()
        if row is None:
            if self.read_last_index():
                raise ValueError("the state record is missing")
            return msgspec.msgpack.encode({})
        record, checksum = row
        if hashlib.sha256(record).digest() != checksum:
            raise ValueError("the state record does not match its checksum")
        return bytes(record)

    def _get_summary(self) -> _LogSummary:
        if self._summary is None:
            summary = msgspec.msgpack.decode(self._read_record(), type=_LogSummary)
            if summary.last_index is None:
                # The table is a second witness, independent of the index `memberships`.
                rows = self._connection.execute(
                    "SELECT entry_index FROM entries NOT INDEXED WHERE membership IS NOT NULL "
                    "ORDER BY entry_index"
                )
                summary = _LogSummary(self.read_last_index(), tuple(index for (index,) in rows))
            self._summary = summary
        return self._summary

    def _replace_entries(self, entries: Sequence[LogEntry]) -> None:
        start_index = entries[0].index
        if start_index <= self._commit_index:
            raise ValueError(f"entry {start_index} is committed and cannot be replaced")
        previous_hash = GENESIS_PREVIOUS_HASH
        if start_index > GENESIS_INDEX:
            previous_hash = self.read_entries(start_index - 1, start_index, 0)[0].hash
        rows: list[_Row] = []
        for entry in entries:
            membership = msgspec.msgpack.encode(entry.membership) if entry.membership else None
            rows.append(
                (entry.index, entry.term, entry.hash, previous_hash, membership, entry.payload)
            )
            previous_hash = entry.hash
        self._connection.execute("DELETE FROM entries WHERE entry_index >= ?", (start_index,))
        self._connection.executemany("INSERT INTO entries VALUES (?, ?, ?, ?, ?, ?)", rows)

    def _prepare_database(self, is_read_only: bool) -> None:
        with self._translate_errors("open"):
            if not is_read_only:  # A restored backup has another mode until its first writer.
                self._connection.execute("PRAGMA journal_mode = WAL")
            self._connection.execute("PRAGMA synchronous = FULL")
            # On macOS a plain fsync leaves the data in the drive's cache.
            self._connection.execute("PRAGMA fullfsync = ON")
            (version,) = self._connection.execute("PRAGMA user_version").fetchone()
            if version == 0:
                self._connection.executescript(_SCHEMA)
            elif version != FORMAT_VERSION:
                raise ValueError(f"its format version is {version}, expected {FORMAT_VERSION}")

    @contextmanager
    def _translate_errors(self, operation: str) -> Iterator[None]:
        # A corrupt row can hold a value of any SQLite type in any column, hence TypeError.
        try:
            yield
        except (sqlite3.Error, OSError, ValueError, TypeError, msgspec.DecodeError) as error:
            raise StorageError(f"cannot {operation} the ledger {self._path}: {error}") from error


def create_ledger(path: Path | str, genesis_entry: LogEntry) -> None:
    """Write a founding operator's log, which holds only genesis_entry."""
    with closing(SqliteLogStorage(path)) as storage:
        if storage.read_last_index():
            raise StorageError(f"cannot create the ledger {path}: it already has entries")
        storage.write(DurableState(commit_index=GENESIS_INDEX), [genesis_entry])


def _extend_summary(summary: _LogSummary, entries: Sequence[LogEntry]) -> _LogSummary:
    if not entries:
        return summary
    kept_indices = [index for index in summary.membership_indices if index < entries[0].index]
    new_indices = [entry.index for entry in entries if entry.membership]
    return _LogSummary(entries[-1].index, (*kept_indices, *new_indices))


def _decode_entry(row: _Row) -> LogEntry:
    index, term, entry_hash, previous_hash, encoded_membership, payload = row
    membership = None
    if encoded_membership is not None:
        membership = msgspec.msgpack.decode(encoded_membership, type=Membership)
    entry = LogEntry(index, term, payload, membership, entry_hash)
    if min(index, term) < 0 or not is_successor(previous_hash, entry):
        raise ValueError(f"entry {index} does not match its hash")
    return entry


def _decode_chain(rows: Iterator[_Row], start_index: int, stop_index: int) -> Iterator[LogEntry]:
    expected_previous_hash = None
    for index in range(start_index, stop_index):
        row = next(rows, None)
        if row is None or row[0] != index:
            raise ValueError(f"entry {index} is missing")
        entry = _decode_entry(row)
        if expected_previous_hash not in (None, row[3]):
            raise ValueError(f"entry {index} does not follow entry {index - 1}")
        expected_previous_hash = entry.hash
        yield entry
