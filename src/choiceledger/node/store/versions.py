"""Keeps the earlier stores that running jobs read. See journal/diary-versions.md.

An import replaces `diaries/store` by a rename. The node gives each store a second name,
`diaries/store.COUNTER`, before it tells the ledger of it, so the file outlasts the next import and
takes no space until then. An erasure overwrites the diary in each such file.
"""

import contextlib
import logging
import os
import time
from collections.abc import Callable, Collection
from pathlib import Path

from choiceledger.errors import ChoiceLedgerError
from choiceledger.node.store.diary_store import DiaryStore, StoreSnapshot
from choiceledger.node.store.erasure import erase_in_place, find_undeleted_rows
from choiceledger.node.store.store_file import StoreChangedError, StoreError
from choiceledger.transport.files import DirectoryLockedError, sync_directory

logger = logging.getLogger(__name__)

_RETRY_INTERVAL_SECONDS = 0.1


class RetainedStore(DiaryStore):
    """The store as of import_counter. Each later erasure adds 1 to the counter in its header."""

    def __init__(self, directory: Path, import_counter: int) -> None:
        super().__init__(directory)
        self.path = self.path.with_suffix(f".{import_counter}")


def list_retained_stores(directory: Path) -> dict[int, RetainedStore]:
    path = DiaryStore(directory).path
    suffixes = (each.suffix[1:] for each in path.parent.glob(f"{path.name}.*"))
    counters = sorted(int(each) for each in suffixes if each.isdecimal())
    return {counter: RetainedStore(directory, counter) for counter in counters}


def find_store(directory: Path, header_counter: int) -> DiaryStore:
    """Return the current or retained store whose header has header_counter."""
    for store in (DiaryStore(directory), *list_retained_stores(directory).values()):
        with contextlib.suppress(StoreError):
            if store.read_import_counter() == header_counter:
                return store
    raise StoreChangedError(f"the store has changed since import_counter={header_counter}")


def erase_retained_diaries(
    directory: Path, resident_ids: Collection[str], timeout_seconds: float = 0
) -> None:
    """Call this after the erasure from the current store, which may become a retained one.

    The running node completes erasures too, so wait for its lock for up to timeout_seconds.
    """
    deadline = time.monotonic() + timeout_seconds
    for store in list_retained_stores(directory).values():
        while store.path.exists():
            try:
                _erase_diaries(store, resident_ids)
                break
            except (DirectoryLockedError, StoreChangedError):
                if time.monotonic() >= deadline:
                    raise
                time.sleep(_RETRY_INTERVAL_SECONDS)


def _erase_diaries(store: RetainedStore, resident_ids: Collection[str]) -> None:
    try:
        for resident_id, row in find_undeleted_rows(store.load_snapshot()).items():
            if resident_id in resident_ids:
                erase_in_place(store, row)
    except (StoreError, FileNotFoundError):
        store.path.unlink(missing_ok=True)  # No job can read a damaged file.


class RetainedVersions:
    """The running node's retained stores. load_snapshot verifies one, or raises."""

    def __init__(
        self, directory: Path, load_snapshot: Callable[[DiaryStore], StoreSnapshot]
    ) -> None:
        self._directory = directory
        self._load_snapshot = load_snapshot
        self._snapshots: dict[int, StoreSnapshot] = {}
        self._counters = set(list_retained_stores(directory))
        self.initial_counters = frozenset(self._counters)

    def list_snapshots(self) -> list[StoreSnapshot]:
        return list(self._snapshots.values())

    def retain_store(self, snapshot: StoreSnapshot) -> None:
        """snapshot has just been loaded from the current store."""
        if not (counter := snapshot.import_counter):
            return
        source, path = DiaryStore(self._directory).path, self._get_store(counter).path
        self._counters.add(counter)
        self._snapshots[counter] = snapshot
        try:
            # A directory that was copied has two files in place of one.
            if not (path.exists() and path.samefile(source)):
                path.unlink(missing_ok=True)
                os.link(source, path)
                sync_directory(path.parent)
        except OSError as error:
            logger.error("Cannot create %s, so an import changes running jobs: %s", path, error)

    def load_version(self, import_counter: int) -> StoreSnapshot | None:
        """Return None if the store is missing or damaged."""
        self.discard_changed_snapshots()
        if import_counter not in self._snapshots:
            try:
                snapshot = self._load_snapshot(self._get_store(import_counter))
            except StoreChangedError:
                return self.load_version(import_counter)
            except (ChoiceLedgerError, OSError) as error:
                logger.error("Cannot read the diaries of import %d: %s", import_counter, error)
                return None
            # A backup that was copied over the current store has overwritten this file too.
            if not any(first <= import_counter <= last for first, last in snapshot.lineage[-1:]):
                return None
            self._snapshots[import_counter] = snapshot
        return self._snapshots[import_counter]

    def discard_changed_snapshots(self) -> list[StoreSnapshot]:
        """Forget and return those whose files have been erased from, replaced or deleted."""
        changed = []
        for counter, snapshot in list(self._snapshots.items()):
            with contextlib.suppress(StoreError, StoreChangedError):
                if self._get_store(counter).read_import_counter() == snapshot.import_counter:
                    continue
            changed.append(self._snapshots.pop(counter))
        return changed

    def delete_other_versions(self, needed_counters: Collection[int]) -> None:
        for counter in self._counters.difference(needed_counters):
            self._snapshots.pop(counter, None)
            with contextlib.suppress(OSError):  # The next call tries again.
                self._get_store(counter).path.unlink(missing_ok=True)
                self._counters.remove(counter)

    def _get_store(self, import_counter: int) -> RetainedStore:
        return RetainedStore(self._directory, import_counter)
