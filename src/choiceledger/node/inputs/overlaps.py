"""Decides whether a file without trip identifiers can be read in only one way.

Values never identify a trip: an equal row may be a repeat or another week's commute, and a
different row may be a new trip or a correction. Only two things do:

- A file that is unmodified since its import repeats its own trips.
- Dates place a row among its resident's earlier trips.

Any other row of a resident with earlier trips stops the import, until the host declares its
meaning. A finding only ever stops an import, so all residents of a file may contribute to it.
"""

import hashlib
import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.node.inputs.errors import InputError
from choiceledger.node.inputs.relabelling import find_dated_rows
from choiceledger.node.inputs.sorter import TripBlock
from choiceledger.node.inputs.values import parse_time_of_day
from choiceledger.node.store import DEPARTURE_COLUMN, StoredColumn

_DAY_SECONDS = 86_400
# Every time zone's midnight is a multiple of this.
_TIME_ZONE_STEP_SECONDS = 900
_CLOCK_CHANGE_SECONDS = 3600
# Midnight in UTC+13 is 11:00 in UTC, and is taken for the start of the next date.
_MAX_WESTERN_OFFSET_SECONDS = 37_800
# A duration may be spelled like a time of day, so only the name tells them apart.
_DEPARTURE_NAME = re.compile(
    r".*(?:start|depart|begin).*|time(?:_of_day)?|(?:.*_)?(?:dep|leave|pickup)_?(?:date_?)?time"
)
# Any other date that is constant in a diary may be one of birth or of enrolment.
_TRIP_DATE_NAME = re.compile(
    r"(?:(?:trip|travel|diary|depart(?:ure)?)[_ ]?)?(?:date|day|time|date_?time|timestamp)"
    r"|departure|start(?:_?time)?"
)
_ARRIVAL_NAME = re.compile(r"(?:.*_)?(?:end|arriv|arr_?(?:date_?)?time).*")
# A web form gives this name to the time of a submission.
_SUBMISSION_KEY = "timestamp"
# No column of a file has a key with a space.
_TIME_KEY = "trip time"


class AmbiguousTripsError(InputError):
    """A file's rows may be earlier trips or new ones.

    Attributes:
        finding: the message without its remedies.
        meanings: by mapping key, append or merge, what the host declares with it.
    """

    def __init__(self, finding: str, meanings: dict[str, str]) -> None:
        super().__init__(finding, meanings)
        self.finding, self.meanings = finding, meanings

    def __str__(self) -> str:
        remedies = (
            f"If {meaning}, set {key} = true in the mapping file."
            for key, meaning in self.meanings.items()
        )
        return "\n".join([self.finding, *remedies])


class FileComparison(NamedTuple):
    """The rows of a group by their relation to one file.

    Attributes:
        earlier: the trips of earlier sources.
        omitted: those of them that the file neither repeats nor removes.
        repeated: the file's rows that equal an earlier trip.
        added: its other usable rows.
        removing: its skipped rows that remove an earlier trip.
        skipped: its other skipped rows.
        is_date: for every row, whether its time may be only a date.
        midnights: for every row, the local midnight that may be its date, or NaN.
    """

    earlier: NDArray[np.intp]
    omitted: NDArray[np.intp]
    repeated: NDArray[np.intp]
    added: NDArray[np.intp]
    removing: NDArray[np.intp]
    skipped: NDArray[np.intp]
    is_date: NDArray[np.bool_]
    midnights: NDArray[np.float64]


@dataclass
class RepeatEvidence:
    """Whether a file's equal rows are repeats. One proof holds for the whole file.

    Attributes:
        unproven_row_number: a row that equals an earlier trip but may be another trip, or 0.
        is_proven: whether the dates of some row show that the file repeats earlier trips.
    """

    unproven_row_number: int = 0
    is_proven: bool = False


def compute_file_fingerprint(path: Path) -> bytes:
    """Return bytes that change when the file is written or copied, but not when it is renamed.

    The content cannot tell an equal week from a repeat, and its digest would let an erased diary
    be guessed from the others.
    """
    status = path.stat()
    fields = status.st_ino or path.resolve(), status.st_size, status.st_mtime_ns
    return hashlib.blake2b(repr(fields).encode(), digest_size=16).digest()


def compute_trip_times(
    group: TripBlock,
    sources: NDArray[np.intp],
    date_keys: Iterable[str],
    columns: Iterable[StoredColumn],
) -> tuple[NDArray[np.float64], NDArray[np.bool_], NDArray[np.float64], list[str]]:
    """Return each row's seconds since 1970 or NaN, is_date, midnights and the time keys.

    FileComparison defines is_date and midnights. Each source may have its own zone for the latter.

    A resident's trips are dated by the column with the most distinct dates. A date that is constant
    in a diary dates nothing, unless it is named like a trip's. Nor does an instant that most trips
    of a source share, such as the time of an export.
    """
    residents, time_keys = group.resident_rows, list(date_keys)
    times, best_counts = np.full(len(group), np.nan), np.zeros(len(group), np.int64)
    is_date = np.zeros(len(group), np.bool_)
    for key in time_keys:
        values = group.columns[key]
        rows = np.flatnonzero(np.isfinite(values))
        instants = rows[values[rows] % _TIME_ZONE_STEP_SECONDS > 0]
        counts = _count_distinct_values(residents, rows, values)
        instant_counts = _count_distinct_values(residents, instants, values, sources)
        row_counts = np.bincount(residents[instants], minlength=len(counts))
        counts[(2 * instant_counts <= row_counts) & (row_counts > 0)] = 0
        if not _TRIP_DATE_NAME.fullmatch(key):
            counts[counts == 1] = 0
        is_best = counts[residents] > best_counts
        times[is_best] = values[is_best]
        is_date[is_best] = "date" in key or not _DEPARTURE_NAME.fullmatch(key)
        best_counts = np.maximum(best_counts, counts[residents])
    times[np.isinf(times)] = np.nan
    diary_parts = np.unique(residents + 1j * sources, return_inverse=True)[1]
    is_midnight = _find_local_midnights(TripBlock(diary_parts, group.row_numbers, {}), times)
    midnights = np.where((times % _DAY_SECONDS == 0) | (is_date & is_midnight), times, np.nan)
    is_date = (times % _DAY_SECONDS == 0) | (is_date & _find_local_midnights(group, times))
    for column in columns if time_keys else ():
        key = column.name.casefold()
        if _DEPARTURE_NAME.fullmatch(key) and (seconds := _parse_departures(column.labels)):
            values = group.columns[key]
            has_departure = np.isfinite(values) & is_date
            times[has_departure] += np.take(seconds, values[has_departure].astype(np.intp))
            is_date &= ~has_departure
            time_keys.append(key)
    return times, is_date, midnights, time_keys


def _find_local_midnights(group: TripBlock, times: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Return which times may be midnight in a time zone that fits all of their diary."""
    rows = np.flatnonzero(times % _DAY_SECONDS > 0)
    elapsed = (times - _compute_spans(group, times, rows)[0])[rows]
    shifts = np.abs(elapsed - _DAY_SECONDS * np.round(elapsed / _DAY_SECONDS))
    is_timed = times[rows] % _TIME_ZONE_STEP_SECONDS > 0
    is_timed |= (shifts != 0) & ((shifts != _CLOCK_CHANGE_SECONDS) | (shifts == elapsed))
    is_midnight = np.zeros(len(group), np.bool_)
    is_midnight[rows] = ~np.isin(group.resident_rows[rows], group.resident_rows[rows[is_timed]])
    return is_midnight


def _count_distinct_values(
    residents: NDArray[np.int64], rows: NDArray[np.intp], *columns: NDArray[np.generic]
) -> NDArray[np.intp]:
    """Return, by resident row, the number of distinct combinations of columns among rows."""
    keys = np.array([each[rows] for each in (*columns, residents)], np.float64)
    keys = keys[:, np.lexsort(keys)]
    is_first = np.diff(keys, prepend=np.nan).any(axis=0)
    return np.bincount(keys[-1, is_first].astype(np.intp), minlength=residents.max(initial=0) + 1)


def _parse_departures(labels: Sequence[str]) -> list[int]:
    """Return each label's seconds since midnight, or nothing unless all are times of day."""
    try:
        times = list(map(parse_time_of_day, labels))
    except ValueError:
        return []
    return [3600 * time.hour + 60 * time.minute + time.second for time in times]


def _compute_spans(
    group: TripBlock, times: NDArray[np.float64], *rows: NDArray[np.intp]
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return, for every row of group, its resident's first and last time among rows, or NaN."""
    residents, selected = group.resident_rows, np.concatenate(rows)
    first, last = np.full((2, residents.max(initial=0) + 1), np.nan)
    np.fmin.at(first, residents[selected], times[selected])
    np.fmax.at(last, residents[selected], times[selected])
    return first[residents], last[residents]


def _match_rows(
    group: TripBlock,
    times: NDArray[np.float64],
    rows: NDArray[np.intp],
    others: NDArray[np.intp],
    keys: Sequence[str] = (),
) -> NDArray[np.bool_]:
    """Return which of rows equal one of others in their resident, their time and keys."""
    columns = {key: group.columns[key] for key in keys} | {_TIME_KEY: times}
    block = TripBlock(group.resident_rows, group.row_numbers, columns)
    codes = block.select_rows(np.append(rows, others)).encode_rows(columns)
    return np.isin(codes[: len(rows)], codes[len(rows) :])


def collect_repeat_evidence(
    evidence: RepeatEvidence, group: TripBlock, times: NDArray[np.float64], rows: FileComparison
) -> None:
    """An equal row is a repeat if it is dated, except on a day that the file may only continue."""
    matched = np.append(rows.repeated, rows.removing)
    if not len(matched):
        return
    earlier_last = _compute_spans(group, times, rows.earlier)[1]
    first, last = _compute_spans(group, times, matched, rows.added, rows.skipped)
    # Without a time of day, the return trip may equal the last export's outbound trip.
    is_continued = (times == earlier_last) & (times == first) & rows.is_date
    is_unproven = np.isnan(times) | (is_continued & (last > times))
    evidence.is_proven |= bool((~np.isnan(times) & ~is_continued)[matched].any())
    for row in matched[is_unproven[matched]][:1]:
        evidence.unproven_row_number = evidence.unproven_row_number or abs(group.row_numbers[row])


def find_possible_corrections(
    group: TripBlock, times: NDArray[np.float64], rows: FileComparison
) -> NDArray[np.intp]:
    """Return the added and skipped rows whose dates do not tell them from an omitted trip."""
    residents = group.resident_rows
    added, skipped = (
        each[np.isin(residents[each], residents[rows.omitted])]
        for each in (rows.added, rows.skipped)
    )
    if not len(changed := np.append(added, skipped)):
        return changed
    is_doubtful = np.isnan(_compute_spans(group, times, rows.earlier)[0][changed])
    is_doubtful |= _match_rows(group, times, changed, rows.omitted) & ~np.isnan(times[changed])
    file_first = _compute_spans(group, times, rows.repeated, added)[0]
    is_doubtful[: len(added)] |= np.isnan(file_first[added])
    return changed[is_doubtful]


def find_contradicted_dates(
    group: TripBlock, times: NDArray[np.float64], rows: FileComparison, date_keys: Sequence[str]
) -> NDArray[np.intp]:
    """Return the added rows that share a date with an omitted trip, and may be its edit.

    Only a time that is named like a trip's, and is on that date, tells two trips of a date apart.
    """
    patterns = _TRIP_DATE_NAME, _DEPARTURE_NAME, _ARRIVAL_NAME
    is_doubtful, may_be_edit = np.zeros(len(rows.added), np.bool_), np.zeros(len(group), np.bool_)
    for key in date_keys:
        if key == _SUBMISSION_KEY or not any(pattern.fullmatch(key) for pattern in patterns):
            may_be_edit |= times == group.columns[key]
    for key in date_keys:
        dates = group.columns[key]
        is_dated = (
            np.isfinite(dates) if _TRIP_DATE_NAME.fullmatch(key) else find_dated_rows(group, [key])
        )
        # The margin allows for a local date beside a time in UTC.
        is_other = is_dated & (may_be_edit | (np.abs(times - dates) >= 2 * _DAY_SECONDS))
        if is_other[rows.added].any():
            is_doubtful |= is_other[rows.added] & _match_rows(
                group, dates, rows.added, rows.omitted
            )
    return rows.added[is_doubtful]


def find_possible_date_changes(
    group: TripBlock, times: NDArray[np.float64], rows: FileComparison, value_keys: Sequence[str]
) -> NDArray[np.intp]:
    """Return the added rows that may be an omitted trip with a corrected date, time or time zone.

    Args:
        value_keys: the columns other than dates and times.
    """
    residents = group.resident_rows
    added = rows.added[np.isin(residents[rows.added], residents[rows.omitted])]
    if not len(added):
        return added
    # A file that repeats a part of a diary may leave out only a period in which it has no row.
    repeated_first, repeated_last = _compute_spans(group, times, rows.repeated)
    added_first, added_last = _compute_spans(group, times, added)
    is_outside = (times <= repeated_first) & ~(added_first < repeated_first)
    is_outside |= (times >= repeated_last) & ~(added_last > repeated_last)
    is_gap = ~is_outside & ~np.isnan(repeated_first) & ~np.isnan(times)
    is_doubtful = np.isin(residents[added], residents[rows.omitted[is_gap[rows.omitted]]])
    is_doubtful |= np.isnan(times[added]) & ~np.isnan(repeated_first[added])
    # Any other file may interleave its trips with earlier ones, unless only their times differ.
    earlier_first, earlier_last = _compute_spans(group, times, rows.earlier)
    is_interleaved = (added_first < earlier_last) & (earlier_first < added_last)
    if is_interleaved[added].any():
        is_moved = _match_rows(group, times // _DAY_SECONDS, added, rows.omitted, value_keys)
        is_doubtful |= is_interleaved[added] & is_moved
    # A date may return as its midnight in another time zone.
    if np.isfinite(rows.midnights[np.append(added, rows.omitted)]).all():
        days = np.ceil((rows.midnights - _MAX_WESTERN_OFFSET_SECONDS) / _DAY_SECONDS)
        local_times = days * _DAY_SECONDS + times - rows.midnights
        is_doubtful |= _match_rows(group, local_times, added, rows.omitted, value_keys)
    return added[is_doubtful]


def find_changed_departures(
    group: TripBlock, added: NDArray[np.intp], omitted: NDArray[np.intp], keys: Iterable[str]
) -> NDArray[np.intp]:
    """Return the added rows that equal an omitted trip at keys, except in DEPARTURE_COLUMN.

    The two departures are on one day, or one of them is missing.
    """
    value_keys = [key for key in keys if key != DEPARTURE_COLUMN]
    departures = group.columns[DEPARTURE_COLUMN]
    is_undated, zeros = np.isnan(departures), np.zeros(len(group))
    is_changed = _match_rows(group, departures // _DAY_SECONDS, added, omitted, value_keys)
    is_changed |= _match_rows(group, zeros, added, omitted[is_undated[omitted]], value_keys)
    is_changed |= _match_rows(group, zeros, added, omitted, value_keys) & is_undated[added]
    return added[is_changed]
