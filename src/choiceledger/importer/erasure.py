"""Erases one resident's diary at the host's request, even on a full disk."""

import errno
from pathlib import Path

import msgspec

from choiceledger.importer.merging.merger import TripMerger
from choiceledger.importer.roster.holdings import Declaration
from choiceledger.importer.settings import create_settings
from choiceledger.importer.store_writing import write_store
from choiceledger.node.store.diary_store import (
    DiaryStore,
)
from choiceledger.node.store.erasure import IncompleteErasureError, erase_in_place, erase_link
from choiceledger.node.store.exports import find_resident_row
from choiceledger.node.store.store_file import descends_from
from choiceledger.node.store.store_records import StoreRecords
from choiceledger.node.store.versions import erase_retained_diaries

_FULL_DISK_ERRORS = errno.ENOSPC, errno.EDQUOT


def erase_diary(directory: Path, resident_id: str) -> int:
    """Rewrite the store without the resident's trips, and return their number.

    The resident's row stays, marked as erased, so that later imports leave the diary out.
    """
    store = DiaryStore(directory)
    # Checked before the writer creates a store in what may be a mistyped directory.
    row = find_resident_row(store.load_snapshot(), resident_id)
    records = StoreRecords(directory)
    try:
        trip_count = _delete_diary(store, row)
        erase_retained_diaries(directory, {resident_id}, timeout_seconds=60)
    except OSError as error:
        if error.errno not in _FULL_DISK_ERRORS:
            raise
        # On a copy-on-write disk an overwrite needs a free block, but an empty file does not.
        state = (
            "no later query uses the diary, but it is not yet deleted"
            if records.save_erasures([resident_id])
            else "queries may still use the diary, unless you stop the node"
        )
        raise IncompleteErasureError(
            f"the disk of {directory} is full: {state}; free some space and repeat this command"
        ) from error
    snapshot = store.load_snapshot()
    records.save_erasures([resident_id])
    history = records.read_history()
    if history.import_counter and descends_from(snapshot.lineage, history.import_counter):
        records.save_history(
            msgspec.structs.replace(history, import_counter=snapshot.import_counter)
        )
    return trip_count


def _delete_diary(store: DiaryStore, row: int) -> int:
    try:
        return _rewrite_without_diary(store, row)
    except OSError as error:
        if error.errno not in _FULL_DISK_ERRORS:
            raise
        return erase_in_place(store, row)


def _rewrite_without_diary(store: DiaryStore, row: int) -> int:
    with (
        store.open_writer() as writer,
        TripMerger(create_settings(None), store.path.parent) as merger,
    ):
        residents = list(writer.previous.residents)
        residents[row] = msgspec.structs.replace(residents[row], is_erased=True)
        merger.add_snapshot(writer.previous, [row])
        erase_link(store, residents[row].resident_id)
        trip_counts, _ = write_store(writer, merger, residents, Declaration())
        return writer.previous.diaries.trip_count - int(trip_counts.sum())
