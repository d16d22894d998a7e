"""The files that an operator derives from its log: the job archive and the state snapshot.

If either is deleted or damaged, the operator copies it from a peer or rebuilds it.
"""

import errno
import logging
import os
import signal
from collections.abc import Iterable
from pathlib import Path
from typing import NoReturn

from choiceledger.base.runtime import isolate_forked_child
from choiceledger.ledger.jobs.archive import ArchiveError, JobArchive
from choiceledger.ledger.snapshot import SnapshotError, decode_snapshot, encode_snapshot_parts
from choiceledger.ledger.state import LedgerState
from choiceledger.transport.files import open_file_atomically

logger = logging.getLogger(__name__)

ARCHIVE_FILE_NAME = "jobs.cache"
SNAPSHOT_FILE_NAME = "snapshot.cache"
# The partial files of killed writers, and the cache of format version 1 with its partial files.
_STALE_FILE_PATTERNS = (f".{SNAPSHOT_FILE_NAME}.*.tmp", "state.cache", ".state.cache.*.tmp")
# A snapshot is due after both. They bound a restart's replay and the rate of writing.
_SNAPSHOT_INTERVAL_ENTRY_COUNT = 200
_SNAPSHOT_INTERVAL_MS = 30_000
_SYNC_INTERVAL_BYTES = 2**20


def read_snapshot_file(directory: Path) -> bytes:
    """Return no bytes if the file is missing or unreadable."""
    path = directory / SNAPSHOT_FILE_NAME
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return b""
    except OSError as error:
        logger.warning("Cannot read %s: %s", path, error.strerror)
        return b""


def _write_incrementally(path: Path, parts: Iterable[bytes | memoryview]) -> None:
    """The log's next fsync waits for the writes that the disk has queued, so keep those few."""
    with open_file_atomically(path) as file:
        for part in parts:
            for start in range(0, len(part), _SYNC_INTERVAL_BYTES):
                file.write(part[start : start + _SYNC_INTERVAL_BYTES])
                os.fsync(file)


class CacheFiles:
    """A SnapshotStore, with the archive that its snapshot refers to."""

    def __init__(self, directory: Path) -> None:
        self.snapshot_index = 0
        self._directory = directory
        self._path = directory / SNAPSHOT_FILE_NAME
        self._writer_pid: int | None = None
        self._attempt_index = 0
        self._attempt_ms = float("-inf")
        self._remove_files(_STALE_FILE_PATTERNS)
        try:
            self.archive = JobArchive(directory / ARCHIVE_FILE_NAME)
        except ArchiveError as error:
            logger.warning("%s; it will be rebuilt", error)
            self._remove_files([f"{ARCHIVE_FILE_NAME}*"])
            self.archive = JobArchive(directory / ARCHIVE_FILE_NAME)

    def read_snapshot(self) -> bytes:
        return read_snapshot_file(self._directory)

    def load_state(self) -> LedgerState | None:
        if not (encoded := self.read_snapshot()):
            return None
        try:
            state = decode_snapshot(encoded, self.archive)
            if missing := self.archive.find_missing_jobs(state.jobs.end_hashes):
                raise SnapshotError(f"{ARCHIVE_FILE_NAME} lacks {len(missing)} of its jobs")
        except (SnapshotError, ArchiveError) as error:
            logger.warning("Ignoring %s: %s", self._path, error)
            return None
        self.snapshot_index = state.applied_index
        return state

    def remove_damaged_archive(self) -> None:
        """Call this when the operator stops, so that its next start replaces the archive."""
        if self.archive.error:
            self._remove_files([f"{ARCHIVE_FILE_NAME}*"])

    def save_if_due(self, state: LedgerState, now_ms: float) -> None:
        """Write state from a forked child, so that the operator does not stall."""
        self._reap_writer()
        # The state is behind the snapshot if the log turned out not to hold that.
        entry_count = abs(state.applied_index - self.snapshot_index)
        if (
            self._writer_pid is None
            and entry_count >= _SNAPSHOT_INTERVAL_ENTRY_COUNT
            and now_ms >= self._attempt_ms + _SNAPSHOT_INTERVAL_MS
        ):
            self._attempt_index, self._attempt_ms = state.applied_index, now_ms
            try:
                self._writer_pid = os.fork() or self._write_snapshot(state)
            except OSError as error:
                logger.error("Cannot start the writer of %s: %s", self._path, error.strerror)

    def _write_snapshot(self, state: LedgerState) -> NoReturn:
        """Exit with 0, or with the errno of the failure."""
        try:
            isolate_forked_child()
            _write_incrementally(self._path, encode_snapshot_parts(state, os.urandom(16)))
            os._exit(0)
        except OSError as error:
            os._exit(error.errno or errno.EIO)
        except Exception:
            logger.exception("Cannot encode the state")
        finally:
            os._exit(errno.EINVAL)

    def _reap_writer(self) -> None:
        if self._writer_pid is None:
            return
        pid, status = os.waitpid(self._writer_pid, os.WNOHANG)
        if not pid:
            os.kill(self._writer_pid, signal.SIGCONT)  # A stopped writer would block all others.
            return
        self._writer_pid = None
        if exit_code := os.waitstatus_to_exitcode(status):
            cause = os.strerror(exit_code) if exit_code > 0 else f"killed by signal {-exit_code}"
            logger.error("Cannot write %s: %s; restarts are slower meanwhile", self._path, cause)
            self._remove_files(_STALE_FILE_PATTERNS)
        else:
            self.snapshot_index = self._attempt_index

    def _remove_files(self, patterns: Iterable[str]) -> None:
        for pattern in patterns:
            for path in self._directory.glob(pattern):
                logger.info("Removing %s", path)
                path.unlink(missing_ok=True)
