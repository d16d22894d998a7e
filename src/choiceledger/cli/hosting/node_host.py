"""The commands with which a host manages a data node's diaries. They work on a running node."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING

import click

from choiceledger.cli.options import (
    FILE,
    directory_argument,
    json_option,
    print_progress,
    print_result,
)

if TYPE_CHECKING:
    from choiceledger.dictionary.records import Dictionary
    from choiceledger.importer.operations import ImportSummary
    from choiceledger.importer.readers.mapping import DiaryMapping
    from choiceledger.node.store.diary_store import StoreSnapshot
    from choiceledger.node.store.residents import ResidentRow

_INCOMPLETE_LABEL = (
    "Diaries with fewer trips than the saved residents state (the node takes none of them over, "
    "and stays out of queries if they are its own, until you import the rest or confirm with "
    "--allow-empty-diaries that there are no more)"
)


@click.command("import")
@directory_argument
@click.argument("diary_paths", metavar="[DIARY]...", nargs=-1, type=FILE)
@click.option(
    "--residents",
    "residents_path",
    type=FILE,
    help="Residents and their consent rules. Not needed for residents imported before.",
)
@click.option(
    "--mapping",
    "mapping_path",
    type=FILE,
    help="Column names, units, labels and layout; or `openpath`.",
)
@click.option("--zones", type=FILE, help="Zones in GeoJSON, for trips with coordinates.")
@click.option("--skims", type=FILE, help="A skims file in TOML, or one OMX or CSV file.")
@click.option("--resident-attributes", type=FILE, help="A table with one row per resident.")
@click.option(
    "--dictionary",
    "dictionary_path",
    type=FILE,
    help="The data dictionary to check against.  [default: the published one]",
)
@click.option(
    "--node",
    "node_name",
    metavar="NAME",
    help="Take only the residents whose node column holds NAME.",
)
@click.option(
    "--batch",
    "batch_name",
    metavar="NAME",
    help="Store the files as this batch, in place of an earlier batch of the name.",
)
@click.option("--batch-per-file", is_flag=True, help="Each file is a batch, named like the file.")
@click.option("--append", is_flag=True, help="Every row is a new trip, even if it equals another.")
@click.option(
    "--merge",
    is_flag=True,
    help="Rows that equal earlier trips are repeats, and those with their trip_id corrections.",
)
@click.option("--replace", "replace_trips", is_flag=True, help="Discard the stored trips first.")
@click.option(
    "--allow-empty-diaries",
    is_flag=True,
    help="The listed residents, or without --residents all, have no other trips, if any.",
)
@click.option(
    "--link-address",
    "operator_address",
    metavar="HOST:PORT",
    help="The operator in new private links.  [default: from the node's credentials]",
)
@json_option
def import_command(
    directory: Path,
    diary_paths: tuple[Path, ...],
    residents_path: Path | None,
    mapping_path: Path | None,
    dictionary_path: Path | None,
    node_name: str | None,
    batch_name: str | None,
    batch_per_file: bool,
    append: bool,
    merge: bool,
    replace_trips: bool,
    allow_empty_diaries: bool,
    operator_address: str | None,
    as_json: bool,
    **mapping_paths: Path | None,
) -> None:
    """Add residents and trips from CSV, TSV or Parquet files, all or nothing."""
    import msgspec

    from choiceledger.cli.hosting.import_choices import format_ambiguity
    from choiceledger.errors import ChoiceLedgerError
    from choiceledger.importer.errors import AmbiguousTripsError
    from choiceledger.importer.operations import import_diaries
    from choiceledger.importer.readers.mapping import DiaryMapping, read_mapping
    from choiceledger.node.store.diary_store import DiaryStore
    from choiceledger.transport.addresses import parse_address
    from choiceledger.transport.credentials import Credentials
    from choiceledger.transport.identity import Role

    has_files = diary_paths or residents_path or mapping_paths["resident_attributes"]
    if not (has_files or allow_empty_diaries):
        raise ChoiceLedgerError("name at least one diary file, or --residents")
    if append and merge:
        raise ChoiceLedgerError("--append cannot be combined with --merge")
    if batch_name is not None and batch_per_file:
        raise ChoiceLedgerError("--batch cannot be combined with --batch-per-file")
    if operator_address is not None:
        parse_address(operator_address)
    elif not DiaryStore(directory).read_import_counter():
        # Links written to a mistyped directory would never be enrolled.
        Credentials.load(directory, Role.NODE)
    mapping = msgspec.structs.replace(
        read_mapping(mapping_path) if mapping_path else DiaryMapping(),
        **{name: path for name, path in mapping_paths.items() if path},
    )
    if append or merge:
        mapping = msgspec.structs.replace(mapping, append=append, merge=merge)
    if batch_per_file:
        mapping = msgspec.structs.replace(mapping, batch_per_file=True)
    if (append or merge) and batch_name and len(diary_paths) == 1 and not mapping.global_trip_ids:
        raise ChoiceLedgerError(
            f"--batch replaces the batch {batch_name!r}, so --append and --merge cannot add to it; "
            "name all of its files, or another batch"
        )
    try:
        summary = import_diaries(
            directory,
            diary_paths,
            _select_residents(residents_path, node_name, mapping) if residents_path else [],
            mapping=mapping,
            dictionary=_load_dictionary(directory, dictionary_path)
            if diary_paths or mapping.resident_attributes
            else None,
            operator_address=operator_address,
            batch_name=batch_name,
            replace_trips=replace_trips,
            allow_empty_diaries=allow_empty_diaries,
        )
    except AmbiguousTripsError as error:
        batches = () if replace_trips else DiaryStore(directory).load_snapshot().batches
        is_batched = batch_name is not None or mapping.batch_per_file
        raise ChoiceLedgerError(
            format_ambiguity(error, sys.argv[1:], diary_paths, batches, is_batched)
        ) from None
    print_result(msgspec.to_builtins(summary), _format_summary(summary), as_json)


def _load_dictionary(directory: Path, path: Path | None) -> "Dictionary | None":
    """Return the file at path, or the published dictionary, or the node's last copy of that."""
    from choiceledger.dictionary.files import read_dictionary
    from choiceledger.node.dictionary_monitor import read_dictionary_copy, save_dictionary_copy
    from choiceledger.transport.credentials import CREDENTIALS_DIRECTORY_NAME

    if path:
        return read_dictionary(path)
    if (directory / CREDENTIALS_DIRECTORY_NAME).exists():
        from choiceledger.client.dictionary import fetch_node_dictionary
        from choiceledger.client.errors import ApiError

        try:
            if published := fetch_node_dictionary(directory).dictionary:
                save_dictionary_copy(directory, published)
                return published
        except ApiError as error:
            print_progress(f"Warning: cannot fetch the current data dictionary ({error})")
    dictionary = read_dictionary_copy(directory)
    if dictionary is None:
        print_progress(
            "Warning: without a data dictionary, modes and units cannot be checked; once the node "
            "has received one, `choiceledger node status` reports what does not conform"
        )
    return dictionary


def _select_residents(
    path: Path, node_name: str | None, mapping: "DiaryMapping"
) -> list["ResidentRow"]:
    from choiceledger.importer.errors import InputError
    from choiceledger.importer.readers.resident_files import read_residents

    residents = read_residents(path, mapping.ignore)
    node_names = {resident.node for resident in residents}
    if node_name is None and len(node_names) > 1:
        raise InputError(f"{path} covers {len(node_names)} nodes; select one with --node")
    if node_name is not None and node_name not in node_names:
        raise InputError(f"{path} has no row whose column node holds {node_name!r}")
    return [resident for resident in residents if node_name in (None, resident.node)]


def _format_summary(summary: "ImportSummary") -> str:
    from choiceledger.node.store.store_file import DEFAULT_BATCH

    details = {
        "Batches": _format_batches(summary.batches)
        if set(summary.batches) - {DEFAULT_BATCH}
        else "",
        "Trips of the replaced batch discarded": summary.discarded_trip_count,
        "Warning: trips that another batch has too, and that now count twice (remove a batch, or "
        "see global_trip_ids)": summary.copied_trip_count,
        "Trips already stored": summary.duplicate_trip_count,
        "Trips corrected": summary.corrected_trip_count,
        "Stored trips with new resident attributes": summary.updated_trip_count,
        "Stored trips removed (their new version is skipped)": summary.removed_trip_count,
        **{f"Trips skipped ({cause})": count for cause, count in summary.skipped_trips.items()},
        "Rows that may correct earlier trips, which were kept (without a trip_id, import the "
        "current files with --batch or --replace to correct them)": summary.ambiguous_trip_count,
        "Trips of erased diaries left out": summary.erased_trip_count,
        "Changed rules (the ledger keeps the rule of anyone enrolled)": summary.changed_rule_count,
        "Stored keys replaced (only a resident's first link works)": summary.changed_key_count,
        _INCOMPLETE_LABEL: summary.incomplete_diary_count,
        "Text columns": ", ".join(summary.text_columns),
        "Columns absent (the node stays out of jobs that read them)": ", ".join(
            summary.absent_columns
        ),
        "Private links to hand out, then delete": summary.links_path,
    }
    return "\n".join(
        [
            f"Residents: {summary.resident_count} ({summary.new_resident_count} new)",
            f"Trips: {summary.trip_count} ({summary.new_trip_count} new)",
            *(f"{label}: {value}" for label, value in details.items() if value),
        ]
    )


def _format_batches(trip_counts: dict[str, int]) -> str:
    return ", ".join(f"{name} ({count} trips)" for name, count in trip_counts.items()) or "none"


@click.command("remove-batch")
@directory_argument
@click.argument("name")
@json_option
def remove_batch_command(directory: Path, name: str, as_json: bool) -> None:
    """Delete the trips of one batch."""
    from choiceledger.importer.operations import remove_batch

    _load_snapshot(directory)
    removed_count, trip_count = remove_batch(directory, name)
    print_result(
        {"batch": name, "removed_trip_count": removed_count, "trip_count": trip_count},
        f"Removed the batch {name} with {removed_count} trips. The node has {trip_count}.",
        as_json,
    )


@click.command("status")
@directory_argument
@json_option
def status_command(directory: Path, as_json: bool) -> None:
    """Verify the store's checksums, describe it, and compare it with the data dictionary."""
    import msgspec

    from choiceledger.dictionary.violations import describe_violations
    from choiceledger.importer.roster.recovery import ImportHistoryGuard
    from choiceledger.node.dictionary_monitor import read_dictionary_copy
    from choiceledger.node.store.exports import inspect_store
    from choiceledger.node.store.store_file import OUTDATED_STORE_REMEDY

    snapshot, dictionary = _load_snapshot(directory), read_dictionary_copy(directory)
    status = inspect_store(snapshot)
    violations = describe_violations(snapshot.diaries, dictionary) if dictionary else []
    columns = (
        name if kind == "number" else f"{name} ({kind})" for name, kind in status.columns.items()
    )
    text = (
        f"Residents: {status.resident_count} ({status.erased_resident_count} erased)\n"
        f"Trips: {status.trip_count}\n"
        f"Batches: {_format_batches(status.batches)}\n"
        f"Columns: {', '.join(columns)}\n"
        f"Import counter: {status.import_counter}"
    ) + "".join(f"\nData dictionary: {violation}" for violation in violations)
    if snapshot.incomplete_rows:
        text += f"\n{_INCOMPLETE_LABEL}: {len(snapshot.incomplete_rows)}"
    guard = ImportHistoryGuard(directory, snapshot)
    if is_outdated := guard.is_outdated or guard.has_outdated_diaries:
        extent = "" if guard.is_outdated else " for the residents of a revoked node"
        text += f"\nThe store is outdated{extent}; {OUTDATED_STORE_REMEDY}"
    problems = {"dictionary_violations": violations, "is_outdated": is_outdated}
    problems["incomplete_diary_count"] = len(snapshot.incomplete_rows)
    print_result(msgspec.to_builtins(status) | problems, text, as_json)


@click.command("export")
@directory_argument
@click.argument("resident_id")
@json_option
def export_command(directory: Path, resident_id: str, as_json: bool) -> None:
    """Print one resident's diary as CSV."""
    from choiceledger.node.store.exports import export_diary, format_records

    trips = export_diary(_load_snapshot(directory), resident_id)
    text = format_records([{"resident_id": resident_id, **trip} for trip in trips])
    print_result({"resident_id": resident_id, "trips": trips}, text, as_json)


@click.command("residents")
@directory_argument
@json_option
def residents_command(directory: Path, as_json: bool) -> None:
    """Print a residents file with public keys and erasures, to keep against a lost disk."""
    from choiceledger.node.store.exports import export_residents, format_records
    from choiceledger.node.store.store_records import StoreRecords

    snapshot, records = _load_snapshot(directory), StoreRecords(directory)
    erased_ids = records.select_erased(each.resident_id for each in snapshot.residents)
    residents = export_residents(snapshot, records.read_enrolled_keys(), erased_ids)
    print_result({"residents": residents}, format_records(residents), as_json)


@click.command("erase")
@directory_argument
@click.argument("resident_id")
@json_option
def erase_command(directory: Path, resident_id: str, as_json: bool) -> None:
    """Delete one resident's diary, and keep it out of later imports."""
    from choiceledger.importer.erasure import erase_diary

    trip_count = erase_diary(directory, resident_id)
    print_result(
        {"resident_id": resident_id, "erased_trip_count": trip_count},
        f"Erased {trip_count} trips of {resident_id}. Delete them from your own files too.",
        as_json,
    )


def _load_snapshot(directory: Path) -> "StoreSnapshot":
    from choiceledger.node.store.diary_store import DiaryStore, StoreError

    snapshot = DiaryStore(directory).load_snapshot()
    if not snapshot.import_counter:
        raise StoreError(f"{directory} holds no diaries; run choiceledger node import")
    return snapshot


HOST_COMMANDS = [
    import_command,
    remove_batch_command,
    status_command,
    export_command,
    residents_command,
    erase_command,
]
