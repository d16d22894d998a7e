"""What a job has charged each resident, and holds of each allowance, in rho units.

Most residents have the same history in a job, so each has a code into a table of histories. A seal
updates the table, and gives new codes only to the residents whose status differs from the previous
seal's. See journal/ledger-scale.md.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from choiceledger.ledger.jobs.absences import Status
from choiceledger.ledger.residents.consent import extend_column, iterate_blocks

_MIN_COMPACTED_COUNT = 2**14
Rows = NDArray[np.intp]


class Field(IntEnum):
    """The rows of the table. USED is the cost of the sealed queries that included the resident."""

    USED = 0
    REFUSAL_INDEX = 1
    REFUSAL_NEED = 2
    OFFLINE_COUNT = 3
    LATE_COUNT = 4
    UNREACHABLE_COUNT = 5
    STATUS = 6


@dataclass(eq=False, repr=False)
class Accounts:
    """The columns end at the last resident who was enrolled when the job last reserved.

    Attributes:
        statuses: each resident's Status in the latest seal.
        table: shape (len(Field), code count).
        compacted_count: the code count after unused codes were last dropped.
    """

    minimum_charge: int = 0
    codes: NDArray[np.unsignedinteger] = field(default_factory=lambda: np.zeros(0, np.uint8))
    statuses: NDArray[np.int8] = field(default_factory=lambda: np.zeros(0, np.int8))
    is_refused: NDArray[np.bool_] = field(default_factory=lambda: np.zeros(0, np.bool_))
    table: NDArray[np.int64] = field(default_factory=lambda: np.zeros((len(Field), 1), np.int64))
    compacted_count: int = 0

    def __post_init__(self) -> None:
        self.table = self.table.reshape(len(Field), -1)

    def extend_columns(self, row_count: int) -> None:
        """Code 0 is always that of a resident to whom nothing has happened."""
        self.codes = extend_column(self.codes, row_count)
        self.statuses = extend_column(self.statuses, row_count)
        self.is_refused = extend_column(self.is_refused, row_count)

    def compute_charged(self) -> NDArray[np.int64]:
        """Return what the job has charged, by code."""
        used = self.table[Field.USED]
        return np.where(used > 0, np.maximum(used, self.minimum_charge), 0)

    def compute_costs(self, rho_units: int) -> NDArray[np.int64]:
        """Return what further queries of rho_units would cost, by code."""
        total: NDArray[np.int64] = np.maximum(
            self.table[Field.USED] + rho_units, self.minimum_charge
        )
        return total - self.compute_charged()

    def list_outcomes(self) -> NDArray[np.int64]:
        """Return, by code, the charge, the refusal's index and need, and the absence counts."""
        return np.column_stack([self.compute_charged(), *self.table[1 : Field.STATUS]])

    def find_outcome(self, row: int) -> list[int]:
        """Return one row of list_outcomes."""
        used, *others = self.table[: Field.STATUS, self.codes[row]].tolist()
        return [used and max(used, self.minimum_charge), *others]

    def record_refusals(self, rows: Rows, index: int, needed_rho_units: int) -> None:
        self.is_refused[rows] = True
        added = self._split_codes(rows, self.codes[rows].astype(np.intp), 1)
        self.table[Field.REFUSAL_INDEX, added] = index
        self.table[Field.REFUSAL_NEED, added] = needed_rho_units

    def set_statuses(self, statuses: NDArray[np.int8]) -> None:
        code_count, status_count = self.table.shape[1], len(Status)
        if not self.table[Field.STATUS].any():  # In the first seal, nearly everyone changes.
            self._widen_codes(code_count * status_count)
            self.codes = self.codes * status_count + statuses.view(np.uint8)
            self.table = self.table.repeat(status_count, axis=1)
            self.table[Field.STATUS] = np.arange(self.table.shape[1]) % status_count
        else:
            rows = np.flatnonzero(statuses != self.statuses)
            keys = self.codes[rows].astype(np.intp) * status_count + statuses[rows]
            added = self._split_codes(rows, keys, status_count)
            self.table[Field.STATUS, self.codes[rows]] = statuses[rows]
            if added.stop > 2 * self.compacted_count + _MIN_COMPACTED_COUNT:
                self._drop_unused_codes()
        self.statuses = statuses

    def record_query(self, rho_units: int, counted_statuses: Iterable[Status]) -> None:
        """Add a sealed query to the histories of its cohort, and of those with counted_statuses."""
        statuses = self.table[Field.STATUS]
        self.table[Field.USED] += rho_units * (statuses == Status.INCLUDED)
        for status in counted_statuses:
            self.table[Field.OFFLINE_COUNT + status - Status.OFFLINE] += statuses == status

    def add_values(
        self, totals: NDArray[np.int64], flags: NDArray[np.bool_], values: NDArray[np.int64]
    ) -> None:
        """Add the value of each flagged resident's code to totals.

        One value is added to all, and then corrected for those with another code.
        """
        codes = self.codes[: len(flags)]
        sample = codes[:: len(codes) // 64 + 1][flags[:: len(codes) // 64 + 1]]
        common_code = np.median(sample).astype(codes.dtype) if len(sample) else 0
        if common_value := values[common_code]:
            for block in iterate_blocks(len(flags)):
                totals[block] += flags[block] * common_value
        if (values == common_value).all():
            return
        rows = np.flatnonzero(flags & (codes != common_code))
        totals[rows] += values[codes[rows]] - common_value

    def _split_codes(self, rows: Rows, keys: Rows, keys_per_code: int) -> slice:
        """Give rows a copy of their history for each distinct key, and return the new codes."""
        start = self.table.shape[1]
        codes_by_key = np.zeros(start * keys_per_code, np.intp)
        codes_by_key[keys] = 1
        used_keys = np.flatnonzero(codes_by_key)
        stop = start + len(used_keys)
        codes_by_key[used_keys] = np.arange(start, stop)
        self.table = np.hstack([self.table, self.table[:, used_keys // keys_per_code]])
        self._widen_codes(stop)
        self.codes[rows] = codes_by_key[keys]
        return slice(start, stop)

    def _widen_codes(self, code_count: int) -> None:
        dtype = np.promote_types(self.codes.dtype, np.min_scalar_type(code_count))
        self.codes = self.codes.astype(dtype, copy=False)

    def _drop_unused_codes(self) -> None:
        is_used = np.zeros(self.table.shape[1], np.bool_)
        is_used[0] = is_used[self.codes] = True
        self.table, self.compacted_count = self.table[:, is_used], int(is_used.sum())
        new_codes = (is_used.cumsum() - 1).astype(np.min_scalar_type(self.compacted_count))
        self.codes = new_codes[self.codes]


@dataclass(eq=False, repr=False)
class Reservations:
    """What a job may still charge, which other jobs cannot spend. Its arrays are never modified.

    Attributes:
        is_full: who has reserved the cost of further queries of rho_units.
        partial_rows, partial_amounts: the others who have reserved anything, in order.
    """

    rho_units: int = 0
    is_full: NDArray[np.bool_] = field(default_factory=lambda: np.zeros(0, np.bool_))
    partial_rows: Rows = field(default_factory=lambda: np.zeros(0, np.intp))
    partial_amounts: NDArray[np.int64] = field(default_factory=lambda: np.zeros(0, np.int64))

    def compute_maximum(self, accounts: Accounts) -> int:
        return int(self.partial_amounts.max(initial=max(self.rho_units, accounts.minimum_charge)))

    def gather_amounts(self, accounts: Accounts, rows: Rows) -> NDArray[np.int64]:
        """rows must be sorted."""
        amounts = np.zeros(len(rows), np.int64)
        if len(rows := rows[: rows.searchsorted(len(self.is_full))]):
            costs = accounts.compute_costs(self.rho_units)
            amounts[: len(rows)] = costs.take(accounts.codes.take(rows)) * self.is_full.take(rows)
            positions = rows.searchsorted(self.partial_rows)
            is_listed = rows.take(positions, mode="clip") == self.partial_rows
            amounts[positions[is_listed]] = self.partial_amounts[is_listed]
        return amounts

    def subtract_amounts(self, accounts: Accounts, totals: NDArray[np.int64]) -> None:
        costs = accounts.compute_costs(self.rho_units)
        accounts.add_values(totals[: len(self.is_full)], self.is_full, -costs)
        totals[self.partial_rows] -= self.partial_amounts
