"""Keeps an import from undoing earlier ones, through an outdated store or its files' order."""

from collections.abc import Iterable, Sequence
from pathlib import Path

from choiceledger.base.names import compute_name_key
from choiceledger.importer.errors import InputError
from choiceledger.node.store.diary_store import StoreSnapshot
from choiceledger.node.store.store_file import OUTDATED_STORE_REMEDY, descends_from
from choiceledger.node.store.store_records import ImportHistory, StoreRecords

# Files that were copied together have modification times that say nothing about their order.
_MIN_RECOVERY_AGE_DIFFERENCE_SECONDS = 60
# Stands for imports that the history has missed, so that no list of files is complete.
_UNKNOWN_FILES = ("", 0)


class ImportHistoryGuard:
    """Compares the store and the files of one import with the node's records.

    Attributes:
        is_outdated: whether the store lacks an import or an erasure that was confirmed.
        has_outdated_diaries: whether it lacks an import of this node or of a revoked one.
        latest_counter: the highest import counter that the node is known to have had.
    """

    def __init__(self, directory: Path, store: StoreSnapshot) -> None:
        self._records = StoreRecords(directory)
        self._store = store
        self._history = history = self._records.read_history()
        ledger = self._records.read_ledger_counter()
        self._ledger_counter = 0 if ledger.has_current_diaries else ledger.import_counter
        counters = history.import_counter, self._ledger_counter
        self.is_outdated = not all(descends_from(store.lineage, each) for each in counters)
        self.has_outdated_diaries = not descends_from(store.lineage, ledger.import_counter)
        self.latest_counter = max(history.import_counter, ledger.import_counter)
        self._positions = {file: position for position, file in enumerate(history.files)}

    def requires_replacement(self, paths: Sequence[Path]) -> bool:
        """Return whether paths rebuild an outdated store, or raise InputError if they may not."""
        if not self.is_outdated:
            return False
        is_history_current = self._ledger_counter in (0, self._history.import_counter)
        if is_history_current and self._positions.keys() <= set(map(_identify_file, paths)):
            return True
        state = "outdated" if self._store.import_counter else "lost"
        raise InputError(
            f"the diary store is {state}, and these are not known to be all of its files; "
            + OUTDATED_STORE_REMEDY
        )

    def order_files(self, paths: Sequence[Path]) -> list[Path]:
        """To rebuild an outdated store, restore the order of files that a wildcard has sorted."""
        if not self.is_outdated:
            return list(paths)
        positions = {path: self._positions.get(_identify_file(path), -1) for path in paths}
        if -1 in positions.values() or not all(map(_is_alphabetical, paths, paths[1:])):
            return list(paths)
        return sorted(paths, key=positions.__getitem__)

    def check_overrides(self, path_pairs: Iterable[tuple[Path, Path]], is_recovery: bool) -> None:
        """Raise InputError if a file overrides another only since its name comes later."""
        for earlier, later in sorted(path_pairs):
            first, second = (self._positions.get(_identify_file(each)) for each in (earlier, later))
            if first is not None and second is not None:
                is_newer = first <= second
            else:
                # A file that the history has precedes one that it lacks.
                is_unconfirmed = is_recovery and first is None
                margin_seconds = _MIN_RECOVERY_AGE_DIFFERENCE_SECONDS if is_unconfirmed else 0
                is_newer = later.stat().st_mtime >= earlier.stat().st_mtime + margin_seconds
            if _is_alphabetical(earlier, later) and not is_newer:
                raise InputError(
                    f"{earlier} and {later} have different versions of a trip, and {later} may be "
                    "the older file; import them with one command each, oldest first"
                )

    def save_import(
        self, import_counter: int, paths: Sequence[Path], keeps_trips: bool, is_batched: bool
    ) -> None:
        """After is_batched, the files alone do not say how to rebuild the store."""
        files = dict.fromkeys(map(_identify_file, paths))
        kept_files = [file for file in self._history.files if keeps_trips and file not in files]
        has_gap = self._history.import_counter != self._store.import_counter
        if (is_batched or (keeps_trips and has_gap)) and _UNKNOWN_FILES not in kept_files:
            kept_files.insert(0, _UNKNOWN_FILES)
        self._records.save_history(ImportHistory(import_counter, (*kept_files, *files)))


def _identify_file(path: Path) -> tuple[str, int]:
    """A digest would let an erased diary be guessed from the others."""
    return path.name.encode(errors="replace").decode(), path.stat().st_size


def _is_alphabetical(first: Path, second: Path) -> bool:
    """Return whether a shell may list first before second, in any locale."""
    names = [str(first), str(second)]
    folded_names = ["".join(filter(str.isalnum, compute_name_key(name))) for name in names]
    return names[0] <= names[1] or folded_names[0] <= folded_names[1]
