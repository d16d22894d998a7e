"""Changes a node's store: imports diaries and residents, and removes batches."""

import itertools
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

import msgspec
import numpy as np

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.errors import suggest_name
from choiceledger.dictionary.records import Dictionary
from choiceledger.importer.diaries.context import ERASED_ROW
from choiceledger.importer.errors import InputError, InputProblems
from choiceledger.importer.merging.batches import (
    check_batch_name,
    compute_batch_key,
    derive_batch_names,
    find_batch_of_file,
)
from choiceledger.importer.merging.merger import TripMerger
from choiceledger.importer.readers.mapping import DiaryMapping
from choiceledger.importer.roster.enrolment import LinkFile, count_changed_rules, merge_residents
from choiceledger.importer.roster.holdings import Declaration
from choiceledger.importer.roster.recovery import ImportHistoryGuard
from choiceledger.importer.settings import create_settings
from choiceledger.importer.store_writing import list_erased_rows, write_store
from choiceledger.importer.validation.plausibility import check_plausibility
from choiceledger.node.scoring.capacity import (
    check_diary_lengths,
    load_fixed_capacity,
)
from choiceledger.node.store.diary_store import (
    DiaryStore,
    StoredBatch,
    StoreSnapshot,
)
from choiceledger.node.store.residents import ResidentRow
from choiceledger.node.store.store_file import OUTDATED_STORE_REMEDY
from choiceledger.node.store.store_records import StoreRecords


class ImportSummary(msgspec.Struct, frozen=True):
    """What an import did. It describes diaries, so it is for the host only.

    Attributes:
        changed_rule_count: stored residents whose rule differs in the residents file. The ledger
            keeps the rule of a resident who is enrolled already.
        changed_key_count: stored residents who got a saved key, or the one on the ledger.
        batches: by name, the trips of each batch of the new store.
        discarded_trip_count: the trips of the earlier batches that have the imported names.
        copied_trip_count: trips that another batch certainly has too.
        incomplete_diary_count: diaries with fewer trips than the saved residents state.
        duplicate_trip_count: trips that the store or an earlier file already held.
        corrected_trip_count: rows that replaced other values of such a trip.
        updated_trip_count: stored trips that got new values from the residents' attributes.
        removed_trip_count: stored trips that were deleted, because their new version is skipped.
        ambiguous_trip_count: rows without a trip identifier that may correct a trip that was kept.
        skipped_trip_count: trips left out for their mode, their location or a missing value.
        skipped_trips: the same trips, by cause.
        erased_trip_count: trips left out because their resident's diary is erased.
        links_path: the file with the new residents' private links, if any were issued.
        absent_columns: the data dictionary's columns that the store lacks.
    """

    import_counter: int
    resident_count: int
    new_resident_count: int
    changed_rule_count: int
    changed_key_count: int
    incomplete_diary_count: int
    trip_count: int
    new_trip_count: int
    batches: dict[str, int]
    discarded_trip_count: int
    copied_trip_count: int
    duplicate_trip_count: int
    corrected_trip_count: int
    updated_trip_count: int
    removed_trip_count: int
    ambiguous_trip_count: int
    skipped_trip_count: int
    skipped_trips: dict[str, int]
    erased_trip_count: int
    text_columns: list[str]
    links_path: str | None
    absent_columns: list[str]


def import_diaries(
    directory: Path,
    diary_paths: Iterable[Path],
    residents: Sequence[ResidentRow],
    *,
    mapping: DiaryMapping | None = None,
    dictionary: Dictionary | None = None,
    derive_seed: Callable[[str], bytes] | None = None,
    operator_address: str | None = None,
    batch_name: str | None = None,
    replace_trips: bool = False,
    allow_empty_diaries: bool = False,
) -> ImportSummary:
    """Add residents and trips to the node's store. On any failure the store is unchanged.

    Args:
        residents: this node's residents. Those already stored may be left out.
        mapping: None reads the diaries of a population directory.
        dictionary: what the files must conform to. Stored trips are not checked again.
        derive_seed: returns a simulated resident's private key. Without it, keys are random and
            go to the links file.
        operator_address: the host and port in new links; by default, from the node's credentials.
        batch_name: the batch that the files replace or become. None adds them to the stored trips.
        replace_trips: whether to discard the stored trips, and the keys that residents replaces.
        allow_empty_diaries: whether the host confirms that the residents without trips have none.
    """
    store, settings = DiaryStore(directory), create_settings(mapping, dictionary)
    with store.open_writer() as writer, TripMerger(settings, store.path.parent) as merger:
        previous = writer.previous
        links = LinkFile(directory, operator_address)
        guard = ImportHistoryGuard(directory, previous)
        paths = guard.order_files(list(diary_paths))
        batch_names = _name_batches(paths, batch_name, settings.mapping)
        replace_trips = replace_trips or guard.requires_replacement(paths)
        if replace_trips:
            writer.start_lineage(guard.latest_counter)
        resident_ids = [each.resident_id for each in previous.residents]
        resident_ids += [each.resident_id for each in residents]
        records = StoreRecords(directory)
        erased_ids, enrolled_keys = (
            records.select_erased(resident_ids),
            records.read_enrolled_keys(),
        )
        get_seed = derive_seed or links.issue_seed
        merged = merge_residents(
            previous.residents, residents, get_seed, erased_ids, replace_trips, enrolled_keys
        )
        resident_rows = {
            resident.resident_id: ERASED_ROW if resident.is_erased else row
            for row, resident in enumerate(merged)
        }

        def find_row(resident_id: str) -> int:
            if resident_id not in resident_rows:
                raise ValueError(
                    f"unknown resident {resident_id!r}: no residents file assigns them to this node"
                )
            return resident_rows[resident_id]

        if not replace_trips:
            is_compared = bool(paths) and (settings.mapping.global_trip_ids or not batch_names)
            merger.add_snapshot(previous, list_erased_rows(merged), batch_names, is_compared)
        is_copy = bool(batch_names) and not settings.mapping.global_trip_ids
        is_copy = is_copy and _check_known_files(paths, batch_name, merger.batches)
        problems = InputProblems()
        for path, name in itertools.zip_longest(paths, batch_names):
            with problems.collect_error(str(path)):
                merger.add_file(path, find_row, name, check_plausibility)
        problems.raise_errors()
        if not replace_trips:
            _check_emptied_batches(previous, batch_names, merger)
        is_emptied = replace_trips and previous.diaries.trip_count and not merger.row_count
        if is_emptied and not (allow_empty_diaries and _has_no_stored_trips(previous, residents)):
            raise InputError("the files hold no trips, so --replace would discard every diary")
        trip_capacity = load_fixed_capacity(directory)
        declaration = Declaration(
            residents, enrolled_keys, replace_trips, allow_empty_diaries, batch_name is not None
        )
        trip_counts, holdings = write_store(writer, merger, merged, declaration, trip_capacity)
        check_diary_lengths([resident.resident_id for resident in merged], trip_counts)
        trip_count = int(trip_counts.sum())
        # Only the saved output of `node residents` has keys.
        is_restored = not previous.import_counter and any(each.public_key for each in residents)
        guard.check_overrides(merger.report.overriding_paths, replace_trips or is_restored)
        rekeyed_ids = {
            old.resident_id
            for old, new in zip(previous.residents, merged, strict=False)
            if old.public_key != new.public_key
        }
        links.save_links(rekeyed_ids | {each.resident_id for each in merged if each.is_erased})
    guard.save_import(writer.import_counter, paths, not replace_trips, bool(batch_names))
    report, stored = merger.report, merger.stored
    stored_keys = {compute_name_key(column.name) for column in merger.describe_columns()}
    return ImportSummary(
        import_counter=writer.import_counter,
        resident_count=len(merged),
        new_resident_count=len(merged) - len(previous.residents),
        changed_rule_count=count_changed_rules(previous.residents, merged),
        changed_key_count=len(rekeyed_ids),
        incomplete_diary_count=len(holdings.expected_trip_counts),
        trip_count=trip_count,
        new_trip_count=report.new_trip_count,
        batches=merger.count_batch_trips(),
        discarded_trip_count=stored.discarded_trip_count if stored else 0,
        copied_trip_count=report.new_trip_count if is_copy else report.copied_trip_count,
        duplicate_trip_count=sum(merger.file_trip_counts.values())
        - report.new_trip_count
        - report.corrected_trip_count,
        corrected_trip_count=report.corrected_trip_count,
        updated_trip_count=stored.updated_trip_count if stored else 0,
        removed_trip_count=report.removed_trip_count,
        ambiguous_trip_count=report.ambiguous_trip_count,
        skipped_trip_count=merger.skipped_counts.total(),
        skipped_trips=dict(merger.skipped_counts),
        erased_trip_count=merger.erased_trip_count,
        text_columns=[column.name for column in merger.describe_columns() if column.kind == "text"],
        links_path=str(links.path) if links.issued_count else None,
        absent_columns=[
            column.name
            for key, column in settings.definitions.items()
            if stored_keys and key not in stored_keys
        ],
    )


def _name_batches(paths: Sequence[Path], name: str | None, mapping: DiaryMapping) -> list[str]:
    """Return the batch of each file, or nothing if the host names none."""
    if name is None:
        return derive_batch_names(paths) if mapping.batch_per_file else []
    if not paths:
        raise InputError(f"name the diary files of the batch {name!r}")
    return [check_batch_name(name)] * len(paths)


def _check_known_files(
    paths: Sequence[Path], batch_name: str | None, other_batches: Sequence[StoredBatch]
) -> bool:
    """Return whether the host gives one imported file a second batch, or raise InputError.

    Among other files, or without a name of its own, such a file may be there by a wildcard.
    """
    for path in paths:
        if other_name := find_batch_of_file(path, other_batches):
            if batch_name and len(paths) == 1:
                return True
            raise InputError(
                f"{path} is already in the batch {other_name!r}, so its trips would count twice; "
                "leave the file out, or first run `choiceledger node remove-batch`"
            )
    return False


def _check_emptied_batches(store: StoreSnapshot, names: Sequence[str], merger: TripMerger) -> None:
    """Raise InputError if files without a trip, as after a failed export, replace a batch."""
    emptied_keys = set(map(compute_batch_key, names)) - merger.supplied_batch_keys
    for name, trip_count in store.count_batch_trips().items() if emptied_keys else ():
        if trip_count and compute_batch_key(name) in emptied_keys:
            raise InputError(
                f"the files hold no trips, so the batch {name!r} would lose its {trip_count:,}; "
                "to discard them, run `choiceledger node remove-batch`"
            )


def remove_batch(directory: Path, name: str) -> tuple[int, int]:
    """Rewrite the store without a batch, and return the numbers of its trips and of all others."""
    store = DiaryStore(directory)
    # Checked before the writer creates a store in what may be a mistyped directory.
    _require_batch(store.load_snapshot(), name)
    with (
        store.open_writer() as writer,
        TripMerger(create_settings(None), store.path.parent) as merger,
    ):
        previous = writer.previous
        _require_batch(previous, name)
        guard = ImportHistoryGuard(directory, previous)
        if guard.is_outdated:
            raise InputError(f"the diary store is outdated; {OUTDATED_STORE_REMEDY}")
        merger.add_snapshot(previous, list_erased_rows(previous.residents), [name])
        capacity = load_fixed_capacity(directory)
        trip_counts, _ = write_store(writer, merger, previous.residents, Declaration(), capacity)
        check_diary_lengths([each.resident_id for each in previous.residents], trip_counts)
    guard.save_import(writer.import_counter, [], keeps_trips=True, is_batched=True)
    assert merger.stored
    return merger.stored.discarded_trip_count, int(trip_counts.sum())


def _require_batch(store: StoreSnapshot, name: str) -> None:
    names = [batch.name for batch in store.batches]
    if compute_batch_key(name) not in map(compute_batch_key, names):
        raise InputError(
            f"the node has no batch {name!r}{suggest_name(name, names)}; "
            "`choiceledger node status` lists its batches"
        )


def _has_no_stored_trips(store: StoreSnapshot, rows: Sequence[ResidentRow]) -> bool:
    """Return whether rows list residents and none has a stored trip, as in one part of a split."""
    listed_ids = {row.resident_id for row in rows if not row.is_omitted}
    return bool(listed_ids) and listed_ids.isdisjoint(
        store.residents[row].resident_id
        for row in np.flatnonzero(np.diff(store.diaries.offsets)).tolist()
    )
