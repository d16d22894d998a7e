"""Reads a node's store back for its host."""

import datetime
import math
from collections.abc import Collection, Mapping

import msgspec

from choiceledger.errors import ChoiceLedgerError
from choiceledger.node.store.diary_store import (
    DEPARTURE_COLUMN,
    IMPORT_COLUMNS,
    StoredColumn,
    StoreSnapshot,
)
from choiceledger.node.store.residents import MAX_TIME_SECONDS, format_csv
from choiceledger.node.store.store_file import OMITTED

ExportedValue = str | int | float | None


class UnknownResidentError(ChoiceLedgerError):
    """The store has no resident with that identifier."""


class StoreStatus(msgspec.Struct, frozen=True):
    """batches has the number of trips by name, oldest first."""

    import_counter: int
    resident_count: int
    erased_resident_count: int
    trip_count: int
    columns: dict[str, str]
    batches: dict[str, int]


def find_resident_row(snapshot: StoreSnapshot, resident_id: str) -> int:
    for row, resident in enumerate(snapshot.residents):
        if resident.resident_id == resident_id:
            return row
    raise UnknownResidentError(f"the node has no resident {resident_id!r}")


def inspect_store(snapshot: StoreSnapshot) -> StoreStatus:
    """Read every trip, so that a corrupt chunk raises StoreError, and describe the store."""
    snapshot.verify_checksums()
    return StoreStatus(
        import_counter=snapshot.import_counter,
        resident_count=len(snapshot.residents),
        erased_resident_count=sum(resident.is_erased for resident in snapshot.residents),
        trip_count=snapshot.diaries.trip_count,
        columns={
            column.name: column.kind or "empty"
            for column in snapshot.columns
            if column.name not in IMPORT_COLUMNS
        },
        batches=snapshot.count_batch_trips(),
    )


def export_diary(snapshot: StoreSnapshot, resident_id: str) -> list[dict[str, ExportedValue]]:
    """Return the resident's trips, with None for a missing value."""
    row = find_resident_row(snapshot, resident_id)
    return [
        {
            column.name: _decode_value(column, value)
            for column, value in zip(snapshot.columns, trip, strict=True)
            if column.name not in IMPORT_COLUMNS
        }
        for resident_rows, arrays in snapshot.read_row_groups()
        for trip in zip(*(each[resident_rows == row].tolist() for each in arrays), strict=True)
    ]


def export_residents(
    snapshot: StoreSnapshot,
    enrolled_keys: Mapping[str, bytes] | None = None,
    erased_ids: Collection[str] = (),
) -> list[dict[str, ExportedValue]]:
    """Return the rows of a residents file that enrols the same people under the same keys."""
    counters, expected_counts = snapshot.holdings
    return [
        {
            "resident_id": resident.resident_id,
            "purposes": ";".join(resident.purposes),
            "epsilon_allowance": resident.epsilon_allowance,
            "institutions": ";".join(resident.institutions or ()),
            "columns": ";".join(resident.columns or ()),
            "expires_at": None
            if resident.expires_at_ms is None
            else _format_time(resident.expires_at_ms / 1000),
            "public_key": (enrolled_keys or {})
            .get(resident.resident_id, resident.public_key)
            .hex(),
            "erased": int(resident.is_erased or resident.resident_id in erased_ids),
            "omitted": int(counters[row] == OMITTED),
            "saved_trips": None
            if counters[row] == OMITTED or resident.is_erased
            else expected_counts.get(row, snapshot.trip_counts[row]),
        }
        for row, resident in enumerate(snapshot.residents)
    ]


def format_records(records: list[dict[str, ExportedValue]]) -> str:
    """Return records as CSV, without a final line break."""
    if not records:
        return ""
    return format_csv(list(records[0]), (record.values() for record in records)).rstrip("\n")


def _decode_value(column: StoredColumn, value: float) -> ExportedValue:
    if math.isnan(value):
        return None
    if column.kind == "text":
        return column.labels[int(value)]
    if column.name == DEPARTURE_COLUMN:
        return _format_time(value).removesuffix("+00:00")
    if column.kind == "time":
        return _format_time(value)
    return int(value) if value.is_integer() else value


def _format_time(seconds: float) -> str:
    return datetime.datetime.fromtimestamp(min(seconds, MAX_TIME_SECONDS), datetime.UTC).isoformat()
