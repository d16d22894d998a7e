"""The consent table: one row per resident, stored as NumPy columns."""

import hashlib
import math
from collections import Counter
from dataclasses import dataclass, field
from typing import Any, NamedTuple, Self

import numpy as np
from msgspec import UNSET
from numpy.typing import NDArray

from choiceledger.ledger.case_folding import fold_names
from choiceledger.ledger.entries import (
    PUBLIC_KEY_SIZE,
    Grant,
    JobSubmitted,
    ResidentsEnrolled,
    Rule,
    Sample,
)
from choiceledger.ledger.outcomes import ErrorCode, RejectedError, require
from choiceledger.ledger.residents.increases import Increase, IncreaseTable
from choiceledger.ledger.residents.key_table import KeyTable
from choiceledger.ledger.residents.links import LinkTable
from choiceledger.privacy.accounting import convert_rho_units_to_epsilon
from choiceledger.privacy.units import MAX_ALLOWANCE_RHO_UNITS

_NO_EXPIRY_MS = np.iinfo(np.int64).max
_MAX_CACHED_USE_COUNT = 32
_SAMPLE_DOMAIN = b"choiceledger/holdout/v1"
_COLUMN_TYPES = {
    "node_index": np.int32,
    "scope_index": np.int32,
    "version": np.int32,
    "is_revoked": np.bool_,
    "expires_at_ms": np.int64,
    "epsilon_allowance": np.float64,
    "allowance": np.int64,
    "spent": np.int64,
}


@dataclass(frozen=True)
class DataUse:
    """What a job asks residents to consent to, and which of them it asks."""

    purpose: str
    institution: str
    column_names: tuple[str, ...]
    sample: Sample = "all"

    @classmethod
    def from_submission(cls, entry: JobSubmitted) -> Self:
        return cls(entry.purpose, entry.institution, entry.column_names, entry.sample)


class _Scope(NamedTuple):
    """The part of a rule that many residents share."""

    purposes: tuple[str, ...]
    institutions: tuple[str, ...] | None
    columns: tuple[str, ...] | None

    def permits_use(self, use: DataUse, has_fixed_folding: bool) -> bool:
        return all(
            permitted is None
            or fold_names(requested, has_fixed_folding) <= fold_names(permitted, has_fixed_folding)
            for permitted, requested in (
                (self.purposes, (use.purpose,)),
                (self.institutions, (use.institution,)),
                (self.columns, use.column_names),
            )
        )


class _ScopeTable:
    """The distinct scopes in use. Every rule change would otherwise slow all later queries."""

    def __init__(self, scopes: list[_Scope], scope_indices: NDArray[np.int32]) -> None:
        self.scopes = scopes
        self._reference_counts: Counter[int] = Counter(scope_indices.tolist())
        self._indices = {scopes[index]: index for index in self._reference_counts}
        self._free_indices = sorted(set(range(len(scopes))) - self._reference_counts.keys())

    def acquire_scope(self, scope: _Scope) -> int:
        index = self._indices.get(scope)
        if index is None:
            index = self._free_indices.pop() if self._free_indices else len(self.scopes)
            self.scopes[index : index + 1] = [scope]
            self._indices[scope] = index
        self._reference_counts[index] += 1
        return index

    def release_scope(self, index: int) -> None:
        self._reference_counts[index] -= 1
        if not self._reference_counts[index]:
            del self._indices[self.scopes[index]]
            self._free_indices.append(index)


@dataclass(eq=False, repr=False)
class ConsentTable:
    """Residents' rules and spending. `table["spent"]` is a writable view of one column.

    Rows are never removed or reused, and `allowance` and `spent` are in rho units.
    `epsilon_allowance` is NaN once a yearly increase has raised `allowance`.

    Attributes:
        columns: have spare rows at the end.
        tombstones: the keys that were revoked before any enrolment.
        sample_seed: decides which residents are in the hold-out sample.
        moved_rows: for each row that came from a revoked node, in the order of the moves, the
            table's length at the move. That restores the order of the rosters.
        delta: that of the allowances.
    """

    resident_ids: list[str] = field(default_factory=list)
    public_keys: KeyTable = field(default_factory=KeyTable)
    columns: dict[str, NDArray[Any]] = field(
        default_factory=lambda: {name: np.zeros(0, dtype) for name, dtype in _COLUMN_TYPES.items()}
    )
    scopes: list[_Scope] = field(default_factory=list)
    tombstones: set[bytes] = field(default_factory=set)
    sample_seed: bytes = b""
    moved_rows: dict[int, int] = field(default_factory=dict)
    delta: float = 0.0
    links: LinkTable = field(default_factory=LinkTable)
    increases: IncreaseTable = field(default_factory=IncreaseTable)

    def __post_init__(self) -> None:
        self._scope_table = _ScopeTable(self.scopes, self["scope_index"])
        self._rows_by_node: dict[int, dict[str, int]] = {}
        node_indices, rows = self["node_index"].tolist(), list(range(len(self)))
        if moved_rows := self.moved_rows:
            rows = [*moved_rows, *(row for row in rows if row not in moved_rows)]
            rows.sort(key=lambda row: moved_rows.get(row, row))
        for row in rows:
            self._rows_by_node.setdefault(node_indices[row], {})[self.resident_ids[row]] = row
        self._permissions: dict[DataUse, NDArray[np.bool_]] = {}
        self._has_fixed_folding = True

    def set_case_folding(self, has_fixed_folding: bool) -> None:
        self._has_fixed_folding, self._permissions = has_fixed_folding, {}

    def __len__(self) -> int:
        return len(self.resident_ids)

    def __getitem__(self, column_name: str) -> NDArray[Any]:
        return self.columns[column_name][: len(self)]

    def find_resident(self, public_key: bytes) -> int | None:
        """public_key is the resident's enrolled one, or that of any later link."""
        row = self.links.find_row(public_key)
        return self.public_keys.find_row(public_key) if row is None else row

    def get_enrolled_key(self, public_key: bytes) -> bytes:
        """Return the key under which the ledger keeps the requests that public_key signs."""
        row = self.links.find_row(public_key)
        return public_key if row is None else self.public_keys[row]

    def is_replaced(self, public_key: bytes) -> bool:
        row = self.find_resident(public_key) if self.links.links else None
        link = None if row is None else self.links.find_current_link(row)
        return link is not None and link.public_key != public_key

    def get_roster(self, node_index: int) -> dict[str, int]:
        """Return the resident index of each identifier of a node, in enrolment order."""
        return self._rows_by_node.get(node_index, {})

    def get_rule(self, resident_index: int) -> Rule:
        scope = self._scope_table.scopes[self["scope_index"][resident_index]]
        expires_at_ms = int(self["expires_at_ms"][resident_index])
        epsilon = float(self["epsilon_allowance"][resident_index])
        if math.isnan(epsilon):
            allowance = int(self["allowance"][resident_index])
            epsilon = round(convert_rho_units_to_epsilon(allowance, self.delta), 9)
        increase = self.increases.increases.get(resident_index)
        return Rule(
            scope.purposes,
            epsilon,
            scope.institutions,
            scope.columns,
            None if expires_at_ms == _NO_EXPIRY_MS else expires_at_ms,
            increase.epsilon if increase else UNSET,
            increase.due_ms if increase else UNSET,
        )

    def compute_consent(self, use: DataUse, time_ms: int) -> NDArray[np.bool_]:
        """Return, for each resident, whether use asks them and their rule permits it at time_ms."""
        if use not in self._permissions:
            if len(self._permissions) >= _MAX_CACHED_USE_COUNT:
                self._permissions.clear()
            scopes = self._scope_table.scopes
            is_permitted = np.array(
                [scope.permits_use(use, self._has_fixed_folding) for scope in scopes], np.bool_
            )
            self._permissions[use] = is_permitted.take(self["scope_index"])
        consent: NDArray[np.bool_] = self._permissions[use] & ~self["is_revoked"]
        consent &= self["expires_at_ms"] > time_ms
        if use.sample != "all":
            consent &= self.compute_holdout() == (use.sample == "holdout")
        return consent

    def compute_holdout(self) -> NDArray[np.bool_]:
        """Return who is in the hold-out sample: bit i of one pseudorandom stream for resident i."""
        stream = hashlib.shake_256(_SAMPLE_DOMAIN + self.sample_seed).digest((len(self) + 7) // 8)
        return np.unpackbits(np.frombuffer(stream, np.uint8), count=len(self)).view(np.bool_)

    def enrol_residents(self, node_index: int, batch: ResidentsEnrolled) -> None:
        """Add a row for each new resident. A known key or identifier leaves its row unchanged."""
        validate_enrolment(batch)
        roster = self._rows_by_node.setdefault(node_index, {})
        first_row = len(self)
        rule_indices: dict[bytes, int] = {}
        tombstone_rows = []
        for resident_id, public_key, rule_index in zip(
            batch.resident_ids, batch.public_keys, batch.rule_indices, strict=True
        ):
            if (
                resident_id in roster
                or public_key in rule_indices
                or self.find_resident(public_key) is not None
            ):
                continue
            if public_key in self.tombstones:
                tombstone_rows.append(len(self))
            roster[resident_id] = len(self)
            self.resident_ids.append(resident_id)
            rule_indices[public_key] = rule_index
        self.public_keys.append_keys(list(rule_indices))
        self._grow_columns()
        self._permissions.clear()
        self["node_index"][first_row:] = node_index
        self["version"][first_row:] = 1
        self["is_revoked"][tombstone_rows] = True
        for row, rule_index in enumerate(rule_indices.values(), first_row):
            self._write_rule(row, batch.rules[rule_index], batch.allowances[rule_index])

    def move_residents(self, rows: list[int], source_index: int, target_index: int) -> None:
        """Append rows to the roster of a node that lacks their identifiers. All else is kept."""
        source, target = (
            self.get_roster(source_index),
            self._rows_by_node.setdefault(target_index, {}),
        )
        for row in rows:
            target[self.resident_ids[row]] = source.pop(self.resident_ids[row])
            self.moved_rows.pop(row, None)
        self["node_index"][rows] = target_index
        self.moved_rows.update(dict.fromkeys(rows, len(self)))

    def revoke_consent(self, public_key: bytes) -> None:
        """Revoke unconditionally. An unknown key is remembered, in case it is enrolled later."""
        row = self.find_resident(public_key)
        if row is None:
            self.tombstones.add(public_key)
        else:
            self.set_revocation(row, True)
            self["version"][row] += 1

    def set_revocation(self, row: int, is_revoked: bool) -> None:
        self["is_revoked"][row] = is_revoked
        if is_revoked:
            self.increases.set_increase(row, None)

    def increase_allowances(self, time_ms: int, conversions: dict[float, int]) -> None:
        for row, increase in self.increases.take_due_increases(time_ms, conversions).items():
            if increase.due_ms >= self.columns["expires_at_ms"][row]:
                self.increases.set_increase(row, None)
                continue
            allowance = int(self.columns["allowance"][row]) + conversions[increase.epsilon]
            self.columns["allowance"][row] = min(allowance, MAX_ALLOWANCE_RHO_UNITS)
            self.columns["epsilon_allowance"][row] = math.nan

    def grant_consent(self, public_key: bytes, grant: Grant, allowance: int) -> None:
        """Replace a resident's rule. What the resident has spent stays spent."""
        row = self.require_replaced_version(public_key, grant)
        _validate_allowance(allowance)
        self.replace_rule(row, grant.rule, allowance)
        self.set_revocation(row, False)
        self["version"][row] += 1

    def replace_rule(self, row: int, rule: Rule, allowance: int) -> None:
        self._scope_table.release_scope(int(self["scope_index"][row]))
        self._write_rule(row, rule, allowance)
        increase = None
        if rule.yearly_epsilon is not UNSET and rule.next_increase_at_ms is not UNSET:
            increase = Increase(rule.yearly_epsilon, rule.next_increase_at_ms)
        self.increases.set_increase(row, increase)

    def require_replaced_version(self, public_key: bytes, grant: Grant) -> int:
        """Return the resident's row, or raise RejectedError."""
        row = self.find_resident(public_key)
        if row is None:
            raise RejectedError(ErrorCode.UNKNOWN_RESIDENT, "no resident is enrolled with this key")
        version = int(self["version"][row])
        require(
            grant.replaces_version == version,
            ErrorCode.VERSION_CONFLICT,
            f"the grant replaces rule version {grant.replaces_version}, "
            f"but the current version is {version}",
        )
        return row

    def _write_rule(self, row: int, rule: Rule, allowance: int) -> None:
        scope = _Scope(rule.purposes, rule.institutions, rule.columns)
        for use, is_permitted in self._permissions.items():
            is_permitted[row] = scope.permits_use(use, self._has_fixed_folding)
        columns = self.columns
        columns["scope_index"][row] = self._scope_table.acquire_scope(scope)
        columns["expires_at_ms"][row] = (
            _NO_EXPIRY_MS if rule.expires_at_ms is None else rule.expires_at_ms
        )
        columns["epsilon_allowance"][row] = rule.epsilon_allowance
        columns["allowance"][row] = allowance

    def _grow_columns(self) -> None:
        if len(self) > len(self.columns["spent"]):
            self.columns = {
                name: extend_column(column, 2 * len(self)) for name, column in self.columns.items()
            }


def extend_column(column: NDArray[Any], row_count: int) -> NDArray[Any]:
    """Return column, padded with zeros if it has fewer than row_count rows."""
    if len(column) >= row_count:
        return column
    extended = np.zeros(row_count, column.dtype)  # np.pad would touch every page at once.
    extended[: len(column)] = column
    return extended


def _validate_allowance(allowance: int) -> None:
    require(
        0 <= allowance <= MAX_ALLOWANCE_RHO_UNITS,
        ErrorCode.INVALID,
        f"{allowance=} is outside [0, {MAX_ALLOWANCE_RHO_UNITS}]",
    )


def validate_enrolment(batch: ResidentsEnrolled) -> None:
    require(
        len(batch.resident_ids) == len(batch.public_keys) == len(batch.rule_indices)
        and len(batch.rules) == len(batch.allowances)
        and all(len(public_key) == PUBLIC_KEY_SIZE for public_key in batch.public_keys)
        and all(0 <= rule_index < len(batch.rules) for rule_index in batch.rule_indices),
        ErrorCode.INVALID,
        "the enrolment's identifiers, keys and rules do not correspond",
    )
    require(
        not any(rule.yearly_epsilon for rule in batch.rules),
        ErrorCode.INVALID,
        "only a resident can choose a yearly increase",
    )
    for allowance in batch.allowances:
        _validate_allowance(allowance)
