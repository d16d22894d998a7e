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
        lower, upper: the 95% interval, for the residents whose nodes answered.
        all_residents: if residents were absent, the lower and upper limit for all eligible ones.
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
    all_residents: tuple[float, float] | None = None


class Estimand(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The quantity that some rows' intervals cover.

    Attributes:
        cap: the largest norm with which one resident's summed deviations count, if there is one.
    """

    description: str
    cap: float | None = None


class ResultTable(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """estimands is keyed by `get_prefix` of the rows' names. Formats 1 to 4 recorded none."""

    title: str
    key_names: tuple[str, ...]
    rows: tuple[ResultRow, ...]
    estimands: dict[str, Estimand] = {}


class NoiseForecast(msgspec.Struct, frozen=True):
    """The expected noise of one kind of statistic in a table, from public facts alone.

    It is for segments of equal size, and for a filter that keeps every resident.

    Attributes:
        min_segment_size: the residents that a segment needs, or its statistics may be withheld.
        noise: the standard deviation of each statistic's noise, for typical diaries.
        low_noise, high_noise: the same for equal diaries, and for very unequal ones.
        unit: that of the three figures of noise.
    """

    table: str
    statistic: str
    segment_count: int
    min_segment_size: int
    noise: float
    low_noise: float
    high_noise: float
    unit: str


def get_prefix(name: str) -> str:
    """Return the first part of a statistic's name, such as share for share.transit[rain=1]."""
    return name.partition("[")[0].partition(".")[0]


def describe_absence_assumption(job_kind: str) -> str:
    """Return what `ResultRow.all_residents` assumes in a job of that kind."""
    if job_kind == "tabulate":
        return (
            "absent nodes differ as those that answered do, except for an outage's nodes or any "
            "one node, whose residents may have any values in diaries of mean length"
        )
    return (
        "absent nodes differ as those that answered do, and an outage's residents by at most two "
        "standard deviations between residents"
    )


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
    if not all(map(math.isfinite, row.all_residents or ())):
        undefined_fields["all_residents"] = None
    return msgspec.structs.replace(row, **undefined_fields)
