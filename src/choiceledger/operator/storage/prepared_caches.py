"""Builds this release's caches beside a running operator, so that its upgrade need not replay.

They are staged in a subdirectory, because the running release may use the same file names.
"""

import contextlib
import logging
import shutil
from collections.abc import Callable
from pathlib import Path

from choiceledger.consensus.sqlite_storage import SqliteLogStorage
from choiceledger.consensus.storage import LogStorage
from choiceledger.consortium import LEDGER_FILE_NAME
from choiceledger.ledger.encoding import CACHE_FORMAT_VERSION
from choiceledger.ledger.snapshot import encode_snapshot
from choiceledger.ledger.state import LedgerState
from choiceledger.operator.storage.caches import ARCHIVE_FILE_NAME, SNAPSHOT_FILE_NAME, CacheFiles
from choiceledger.transport.files import (
    DirectoryLockedError,
    create_directory,
    inherit_owner,
    lock_directory,
    sync_directory,
    write_file_atomically,
)

logger = logging.getLogger(__name__)

STAGING_DIRECTORY_NAME = f"prepared-caches-{CACHE_FORMAT_VERSION}"
_BATCH_BYTES = 4 * 2**20


def prepare_caches(directory: Path, report_progress: Callable[[int, int], None]) -> int:
    """Replay the committed log in directory, and return the index that the staged caches reach.

    It continues from an earlier result. report_progress takes the applied and the commit index.
    """
    staging_directory = directory / STAGING_DIRECTORY_NAME
    with contextlib.ExitStack() as stack:
        storage = SqliteLogStorage(directory / LEDGER_FILE_NAME, is_read_only=True)
        stack.callback(storage.close)
        create_directory(staging_directory)
        stack.enter_context(lock_directory(staging_directory))
        caches = CacheFiles(staging_directory)
        stack.callback(caches.remove_damaged_archive)
        stack.callback(caches.archive.close)
        state, commit_index = _load_state(caches, storage), storage.read_state().commit_index
        while state.applied_index < commit_index:
            for entry in storage.read_entries(
                state.applied_index + 1, commit_index + 1, _BATCH_BYTES
            ):
                state.apply_entry(entry)
            report_progress(state.applied_index, commit_index)
            if state.applied_index < commit_index:  # Follow the operator until one batch remains.
                commit_index = storage.read_state().commit_index
        write_file_atomically(staging_directory / SNAPSHOT_FILE_NAME, encode_snapshot(state))
        for path in staging_directory.iterdir():
            inherit_owner(path)
    return state.applied_index


def adopt_prepared_caches(directory: Path) -> None:
    """Replace the caches in directory, whose lock the caller holds, by complete staged ones.

    The operator checks them against its log like any others, so an interruption is harmless.
    """
    staging_directory = directory / STAGING_DIRECTORY_NAME
    if not staging_directory.exists():
        return
    try:
        with lock_directory(staging_directory):
            if (staging_directory / SNAPSHOT_FILE_NAME).exists():
                # Closing merges the write-ahead log that an interrupted run has left.
                CacheFiles(staging_directory).archive.close()
                for path in directory.glob(f"{ARCHIVE_FILE_NAME}*"):
                    path.unlink()
                sync_directory(directory)
                for name in (ARCHIVE_FILE_NAME, SNAPSHOT_FILE_NAME):
                    (staging_directory / name).replace(directory / name)
                logger.info("Using the prepared caches from %s", staging_directory)
            shutil.rmtree(staging_directory)
    except (DirectoryLockedError, OSError) as error:
        logger.warning("Ignoring the prepared caches: %s", error)


def _load_state(caches: CacheFiles, storage: LogStorage) -> LedgerState:
    state = caches.load_state()
    if state and 0 < (index := state.applied_index) <= storage.read_state().commit_index:
        [entry] = storage.read_entries(index, index + 1, 0)
        if entry.hash == state.applied_hash:
            return state
    state = LedgerState()
    state.jobs.archive = caches.archive
    return state
