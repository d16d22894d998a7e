"""Ended jobs, in indexed tables that are a function of the log and can be rebuilt from it.

A job's rows are keyed by the hash of the entry that ended it, which covers the whole log before it.
So rows that were written ahead of the state, or for another history, are never read by mistake.

SQLite has no checksums, so every read is verified: content by zlib's checksum, a row's identity by
its key in both the index and the table, and the absence of a block by the job's checksum.
"""

import functools
import sqlite3
import zlib
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from choiceledger.consensus.sqlite_storage import connect_database
from choiceledger.ledger.encoding import CACHE_FORMAT_VERSION, decode_record, encode_record
from choiceledger.ledger.jobs.accounts import Accounts
from choiceledger.ledger.jobs.records import Job, JobSummary, Participation, create_participation

# One resident's history decompresses one block per job. See journal/bounded-state.md.
_BLOCK_RESIDENT_COUNT = 8192
_COMPRESSION_LEVEL = 1
_CACHED_JOB_COUNT = 8
# The first pages of all residents' records read the same few jobs, so their blocks stay decoded.
_DECODED_JOB_COUNT = 16
_COLUMN_COUNT = 6
_SAMPLE_STRIDE = 127
# These failures of a writer, such as a full disk, leave the archive intact.
_RESOURCE_ERROR_NAMES = ("SQLITE_FULL", "SQLITE_IOERR", "SQLITE_BUSY", "SQLITE_CANTOPEN")

_SCHEMA = f"""
BEGIN;
DROP TABLE IF EXISTS jobs;
DROP TABLE IF EXISTS blocks;
CREATE TABLE jobs (
    submitted_index INTEGER PRIMARY KEY,
    end_hash BLOB NOT NULL,
    checksum INTEGER NOT NULL,
    record BLOB NOT NULL
);
CREATE TABLE blocks (
    submitted_index INTEGER NOT NULL,
    block_index INTEGER NOT NULL,
    content BLOB NOT NULL,
    PRIMARY KEY (submitted_index, block_index)
);
PRAGMA user_version = {CACHE_FORMAT_VERSION};
COMMIT;
"""


class ArchiveError(OSError):
    """The archive cannot be read or written."""


class DamagedArchiveError(ArchiveError):
    """The archive is corrupt or missing, and must be rebuilt."""


class ArchivedJob(NamedTuple):
    """One job's rows.

    Attributes:
        record: the compressed Job, without its per-resident columns.
        blocks: the charges, refusals and absence counts of each block of residents.
    """

    submitted_index: int
    end_hash: bytes
    record: bytes
    blocks: list[bytes]

    def compute_checksum(self) -> int:
        return zlib.crc32(b"".join([self.record, *self.blocks]))


class _Block(NamedTuple):
    outcomes: NDArray[np.int64]
    codes: NDArray[np.unsignedinteger]


class _StoredBlock(NamedTuple):
    """Most residents have outcome 0 or 1, so only the others' are listed. Compression is slow.

    Attributes:
        has_outcome, is_listed: a bit for each resident, set if the outcome is above 0, and above 1.
    """

    outcomes: NDArray[np.int64]
    has_outcome: bytes
    is_listed: bytes
    listed_codes: NDArray[np.unsignedinteger]


class JobArchive:
    """The default path is a temporary file that SQLite deletes.

    Attributes:
        error: the first failure that suggests damage. The archive must then be rebuilt.
        stores_blocks: if false, later jobs are stored as if they had charged nobody.
    """

    def __init__(self, path: Path | str = "", is_read_only: bool = False) -> None:
        self.error: ArchiveError | None = None
        self.stores_blocks = True
        self.read_job = functools.lru_cache(_CACHED_JOB_COUNT)(self._read_job)
        self._decoded_blocks: dict[int, dict[int, _Block | None]] = {}
        self._block_counts: dict[int, int] = {}
        self._path, self._is_read_only = path, is_read_only
        with self._translate_errors("open"):
            self._connection = connect_database(path, is_read_only)
            self._connection.execute("PRAGMA journal_mode = WAL")
            self._connection.execute("PRAGMA synchronous = FULL")
            if (
                self._connection.execute("PRAGMA user_version").fetchone()[0]
                != CACHE_FORMAT_VERSION
            ):
                self._connection.executescript(_SCHEMA)

    def close(self) -> None:
        self._connection.close()

    def add_job(self, job: Job, end_hash: bytes) -> None:
        if self._is_read_only:
            return  # The process that writes the archive has applied the same entry already.
        codes, outcomes = job.accounts.codes, job.accounts.list_outcomes()
        resident_count = len(codes) * bool(job.spent_rho_units or job.refused) * self.stores_blocks
        blocks = [
            _encode_block(codes[start : start + _BLOCK_RESIDENT_COUNT], outcomes)
            for start in range(0, resident_count, _BLOCK_RESIDENT_COUNT)
        ]
        stripped = replace(
            job,
            accounts=Accounts(job.minimum_charge_rho_units),
            population=replace(job.population, members=np.zeros(0, np.bool_)),
        )
        record = zlib.compress(encode_record(stripped), _COMPRESSION_LEVEL)
        self.write_rows([ArchivedJob(job.submitted_index, end_hash, record, blocks)])

    def find_participation(self, job: JobSummary, resident_index: int) -> Participation | None:
        block_index, offset = divmod(resident_index, _BLOCK_RESIDENT_COUNT)
        block = self._get_block(job.submitted_index, block_index)
        if block is None or offset >= len(block.codes):
            return None
        values = block.outcomes[block.codes.item(offset)].tolist()
        return create_participation(job, values) if any(values) else None

    def find_missing_jobs(self, end_hashes: dict[int, bytes]) -> list[int]:
        """Return the submitted indexes among end_hashes whose rows are not stored."""
        with self._translate_errors("read"):
            stored = dict(self._connection.execute("SELECT submitted_index, end_hash FROM jobs"))
        return [index for index, end_hash in end_hashes.items() if stored.get(index) != end_hash]

    def read_rows(self, submitted_index: int) -> ArchivedJob | None:
        """Return a job's rows for another operator, checked without decompressing them."""
        job_query = "SELECT end_hash, checksum, record FROM jobs WHERE submitted_index = ?"
        block_query = "SELECT content FROM blocks WHERE submitted_index = ? ORDER BY block_index"
        with self._translate_errors("read"):
            row = self._connection.execute(job_query, (submitted_index,)).fetchone()
            if row is None:
                return None
            end_hash, checksum, record = row
            blocks = [each for (each,) in self._connection.execute(block_query, (submitted_index,))]
            job = ArchivedJob(submitted_index, end_hash, record, blocks)
            if job.compute_checksum() != checksum:
                raise ValueError(f"the job of entry {submitted_index} does not match its checksum")
        return job

    def write_rows(self, jobs: Iterable[ArchivedJob]) -> None:
        with self._translate_errors("write"), self._connection as connection:
            for job in jobs:
                index, end_hash, record, blocks = job
                self._decoded_blocks.pop(index, None)
                self._block_counts.pop(index, None)
                row = index, end_hash, job.compute_checksum(), record
                connection.execute("REPLACE INTO jobs VALUES (?, ?, ?, ?)", row)
                connection.execute("DELETE FROM blocks WHERE submitted_index = ?", (index,))
                connection.executemany(
                    "INSERT INTO blocks VALUES (?, ?, ?)",
                    ((index, block_index, block) for block_index, block in enumerate(blocks)),
                )

    def _get_block(self, submitted_index: int, block_index: int) -> _Block | None:
        """The oldest job is evicted, so that reading a whole history displaces nothing."""
        blocks = self._decoded_blocks.setdefault(submitted_index, {})
        if len(self._decoded_blocks) > _DECODED_JOB_COUNT:
            del self._decoded_blocks[min(self._decoded_blocks)]
        if block_index not in blocks:
            blocks[block_index] = self._read_block(submitted_index, block_index)
        return blocks[block_index]

    def _read_block(self, submitted_index: int, block_index: int) -> _Block | None:
        key = submitted_index, block_index
        # Without the subquery, SQLite would return the index's copy of the key.
        query = """SELECT submitted_index, block_index, content FROM blocks WHERE rowid =
            (SELECT rowid FROM blocks WHERE submitted_index = ? AND block_index = ?)"""
        with self._translate_errors("read"):
            row = self._connection.execute(query, key).fetchone()
            if row and row[:2] == key:
                return _decode_block(row[2])
            if block_index < self._count_blocks(submitted_index):
                raise ValueError(f"the job of entry {submitted_index} lacks block {block_index}")
        return None

    def _count_blocks(self, submitted_index: int) -> int:
        if submitted_index not in self._block_counts:
            if (job := self.read_rows(submitted_index)) is None:
                raise ValueError(f"the job of entry {submitted_index} is missing")
            self._block_counts[submitted_index] = len(job.blocks)
        return self._block_counts[submitted_index]

    def _read_job(self, submitted_index: int, end_hash: bytes) -> Job:
        query = "SELECT record FROM jobs WHERE submitted_index = ? AND end_hash = ?"
        with self._translate_errors("read"):
            row = self._connection.execute(query, (submitted_index, end_hash)).fetchone()
            job = decode_record(zlib.decompress(row[0]), Job) if row else None
            if job is None or job.submitted_index != submitted_index:
                raise ValueError(f"the job of entry {submitted_index} is missing")
            return job

    @contextmanager
    def _translate_errors(self, operation: str) -> Iterator[None]:
        # A corrupt row can hold a value of any SQLite type in any column, hence TypeError.
        try:
            yield
        except (sqlite3.Error, zlib.error, msgspec.DecodeError, ValueError, TypeError) as cause:
            location = self._path or "in the temporary directory"
            message = f"cannot {operation} the job archive {location}: {cause}"
            is_writing = operation != "read" and not self._is_read_only
            error_name = getattr(cause, "sqlite_errorname", "")
            if is_writing and error_name.startswith(_RESOURCE_ERROR_NAMES):
                raise ArchiveError(message) from cause
            error = DamagedArchiveError(message)
            self.error = self.error or error
            raise error from cause


def _encode_block(codes: NDArray[np.unsignedinteger], outcomes: NDArray[np.int64]) -> bytes:
    """outcomes is that of `Accounts.list_outcomes`."""
    sample = np.sort(codes[::_SAMPLE_STRIDE])
    sample = sample[sample.searchsorted(1) :]
    common_code = sample[len(sample) // 2] if len(sample) else 0
    has_outcome = codes != 0
    is_listed = has_outcome & (codes != common_code)
    listed_codes, is_used = codes.compress(is_listed).astype(np.intp), np.zeros(len(outcomes), bool)
    is_used[listed_codes] = True
    used_codes = np.concatenate([(0, common_code), is_used.nonzero()[0]])
    ranks = np.empty(len(outcomes), np.min_scalar_type(len(used_codes)))
    ranks[used_codes[2:]] = np.arange(2, len(used_codes))
    block = _StoredBlock(
        outcomes.take(used_codes, axis=0),
        np.packbits(has_outcome).tobytes(),
        np.packbits(is_listed).tobytes(),
        ranks[listed_codes],
    )
    compressor = zlib.compressobj(_COMPRESSION_LEVEL, strategy=zlib.Z_RLE)
    return compressor.compress(encode_record(block)) + compressor.flush()


def _decode_block(content: bytes) -> _Block:
    block = decode_record(zlib.decompress(content), _StoredBlock)
    has_outcome, is_listed = (np.unpackbits(np.frombuffer(x, np.uint8)) for x in block[1:3])
    codes = has_outcome.astype(block.listed_codes.dtype)
    codes[is_listed.view(np.bool_)] = block.listed_codes
    return _Block(block.outcomes.reshape(-1, _COLUMN_COUNT), codes)
