"""The result tables of analyses. They are part of the ledger format and of the HTTP API."""

import math

import msgspec


class ResultRow(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """One statistic. value is None if it is withheld or undetermined, and note says which.

    Attributes:
        name: unique within the job, such as share.transit or share.transit[purpose=work].
        keys: one label for each of the table's key_names.
        noise: the standard deviation of the error that this job's privacy noise adds to value.
        standard_error: covers that noise, sampling error and the uncertainty of a fit's parameters.
        lower, upper: the 95% interval.
    """

    name: str
    keys: tuple[str, ...]
    value: float | None
    noise: float = 0.0
    standard_error: float | None = None
    lower: float | None = None
    upper: float | None = None
    p_value: float | None = None
    note: str = ""


class ResultTable(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    title: str
    key_names: tuple[str, ...]
    rows: tuple[ResultRow, ...]


def withhold_undefined_rows(table: ResultTable) -> ResultTable:
    """Return table without NaN or infinity, which a ledger can hold but JSON cannot."""
    return msgspec.structs.replace(table, rows=tuple(map(_withhold_undefined_row, table.rows)))


def _withhold_undefined_row(row: ResultRow) -> ResultRow:
    if not math.isfinite((row.value or 0.0) + row.noise):
        return ResultRow(row.name, row.keys, None, note=row.note or "undefined")
    undefined_fields = {
        name: None
        for name in ("standard_error", "lower", "upper", "p_value")
        if not math.isfinite(getattr(row, name) or 0.0)
    }
    return msgspec.structs.replace(row, **undefined_fields)
