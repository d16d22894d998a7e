"""The consent table: one row per resident, stored as NumPy columns."""

import hashlib
import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple, Self

import numpy as np
from msgspec import UNSET
from numpy.typing import NDArray

from choiceledger.ledger.entries import (
    PUBLIC_KEY_SIZE,
    Grant,
    JobSubmitted,
    ResidentsEnrolled,
    Rule,
    Sample,
)
from choiceledger.ledger.nodes import NodeRules
from choiceledger.ledger.outcomes import ErrorCode, RejectedError, require
from choiceledger.ledger.residents.increases import Increase, IncreaseTable
from choiceledger.ledger.residents.key_table import IdTable, KeyTable
from choiceledger.ledger.residents.links import LinkTable
from choiceledger.ledger.residents.rosters import NodeRuns, Roster, RosterIndexes
from choiceledger.privacy.accounting import convert_rho_units_to_epsilon
from choiceledger.privacy.units import MAX_ALLOWANCE_RHO_UNITS

_NO_EXPIRY_MS = np.iinfo(np.int64).max
_MAX_CACHED_USE_COUNT = 32
# Several passes over one block of the columns find it in the CPU cache.
_BLOCK_ROW_COUNT = 2**16
_NO_ROWS = np.zeros(0, np.int32)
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

    def permits_use(self, use: DataUse, rules: NodeRules) -> bool:
        return all(
            permitted is None or rules.fold_names(requested) <= rules.fold_names(permitted)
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
        self._reference_counts = +Counter(dict(enumerate(np.bincount(scope_indices).tolist())))
        self._indices = {scopes[index]: index for index in self._reference_counts}
        self._free_indices = sorted(set(range(len(scopes))) - self._reference_counts.keys())

    def acquire_scope(self, scope: _Scope, count: int) -> int:
        index = self._indices.get(scope)
        if index is None:
            index = self._free_indices.pop() if self._free_indices else len(self.scopes)
            self.scopes[index : index + 1] = [scope]
            self._indices[scope] = index
        self._reference_counts[index] += count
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
        rosters: by node index, its rows in order of arrival.
        lowering_count: advances whenever an unspent allowance drops without a seal.
        delta: that of the allowances.
    """

    resident_ids: IdTable = field(default_factory=IdTable)
    public_keys: KeyTable = field(default_factory=KeyTable)
    columns: dict[str, NDArray[Any]] = field(
        default_factory=lambda: {name: np.zeros(0, dtype) for name, dtype in _COLUMN_TYPES.items()}
    )
    scopes: list[_Scope] = field(default_factory=list)
    tombstones: set[bytes] = field(default_factory=set)
    sample_seed: bytes = b""
    rosters: dict[int, NDArray[np.int32]] = field(default_factory=dict)
    lowering_count: int = 0
    delta: float = 0.0
    links: LinkTable = field(default_factory=LinkTable)
    increases: IncreaseTable = field(default_factory=IncreaseTable)

    def __post_init__(self) -> None:
        self._scope_table = _ScopeTable(self.scopes, self["scope_index"])
        self._roster_indexes = RosterIndexes(self.resident_ids)
        self._node_runs: NodeRuns | None = None
        self._min_expiry_ms = int(self["expires_at_ms"].min(initial=_NO_EXPIRY_MS))
        self._permissions: dict[DataUse, NDArray[np.bool_]] = {}
        self._rules = NodeRules()

    def set_rules(self, rules: NodeRules) -> None:
        self._rules, self._permissions = rules, {}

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

    def get_roster(self, node_index: int) -> Roster:
        """It is valid until the next entry."""
        return Roster(node_index, self.rosters.get(node_index, _NO_ROWS), self._roster_indexes)

    def get_node_runs(self) -> NodeRuns:
        self._node_runs = self._node_runs or NodeRuns(self["node_index"])
        return self._node_runs

    def flag_low_balances(self, rho_units: int) -> NDArray[np.bool_]:
        """Return whose unspent allowance is below rho_units."""
        allowance, spent, is_low = self["allowance"], self["spent"], np.empty(len(self), np.bool_)
        for block in iterate_blocks(len(self)):
            np.less(allowance[block] - spent[block], rho_units, out=is_low[block])
        return is_low

    def add_returned_charge(self, row: int, rho_units: int) -> None:
        self["spent"][row] += rho_units
        self.lowering_count += 1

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
                [scope.permits_use(use, self._rules) for scope in scopes], np.bool_
            )
            # take() converts its indices to 8 bytes a row, so it gets one block at a time.
            flags = self._permissions[use] = np.empty(len(self), np.bool_)
            for block in iterate_blocks(len(self)):
                flags[block] = is_permitted.take(self["scope_index"][block])
        consent: NDArray[np.bool_] = self._permissions[use] > self["is_revoked"]
        if time_ms >= self._min_expiry_ms:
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
        taken_ids, first_row = self.get_roster(node_index).get_index(), len(self)
        taken_keys = self.public_keys.select_known_keys(batch.public_keys)
        if self.links.links:
            taken_keys.update(x for x in batch.public_keys if self.links.find_row(x) is not None)
        keys_by_id: dict[str, bytes] = {}
        rows_by_rule: dict[int, list[int]] = {}
        for resident_id, public_key, rule_index in zip(
            batch.resident_ids, batch.public_keys, batch.rule_indices, strict=True
        ):
            if not (
                resident_id in taken_ids or resident_id in keys_by_id or public_key in taken_keys
            ):
                rows_by_rule.setdefault(rule_index, []).append(first_row + len(keys_by_id))
                keys_by_id[resident_id] = public_key
                taken_keys.add(public_key)
        self.resident_ids.append_ids(list(keys_by_id))
        self.public_keys.append_keys(list(keys_by_id.values()))
        self._grow_columns()
        self._permissions.clear()
        self._extend_roster(node_index, np.arange(first_row, len(self), dtype=np.int32))
        self["version"][first_row:] = 1
        for public_key in self.tombstones.intersection(keys_by_id.values()):
            self["is_revoked"][self.find_resident(public_key)] = True
        for rule_index, rows in rows_by_rule.items():
            self._write_rule(rows, batch.rules[rule_index], batch.allowances[rule_index])

    def move_residents(self, rows: list[int], source_index: int, target_index: int) -> None:
        """Append rows to the roster of a node that lacks their identifiers. All else is kept."""
        source_rows = self.get_roster(source_index).rows
        self.rosters[source_index] = source_rows[~np.isin(source_rows, rows)]
        self._roster_indexes.discard_index(source_index)
        self._extend_roster(target_index, np.array(rows, np.int32))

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
        self.lowering_count += allowance < int(self["allowance"][row])
        self._write_rule([row], rule, allowance)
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

    def _write_rule(self, rows: list[int], rule: Rule, allowance: int) -> None:
        scope = _Scope(rule.purposes, rule.institutions, rule.columns)
        for use, is_permitted in self._permissions.items():
            is_permitted[rows] = scope.permits_use(use, self._rules)
        columns = self.columns
        columns["scope_index"][rows] = self._scope_table.acquire_scope(scope, len(rows))
        expires_at_ms = _NO_EXPIRY_MS if rule.expires_at_ms is None else rule.expires_at_ms
        self._min_expiry_ms = min(self._min_expiry_ms, expires_at_ms)
        indices = np.array(rows)
        columns["expires_at_ms"][indices] = expires_at_ms
        columns["epsilon_allowance"][indices] = rule.epsilon_allowance
        columns["allowance"][indices] = allowance

    def _extend_roster(self, node_index: int, rows: NDArray[np.int32]) -> None:
        self.rosters[node_index] = np.concatenate([self.get_roster(node_index).rows, rows])
        self["node_index"][rows] = node_index
        self._node_runs = None

    def _grow_columns(self) -> None:
        """The columns grow by different factors, so that one entry seldom copies more than one."""
        for position, (name, column) in enumerate(self.columns.items()):
            if len(self) > len(column):
                self.columns[name] = extend_column(column, len(self) * (24 + position) // 16)


def extend_column(column: NDArray[Any], row_count: int) -> NDArray[Any]:
    """Return column, padded with zeros if it has fewer than row_count rows."""
    if len(column) >= row_count:
        return column
    extended = np.zeros(row_count, column.dtype)  # np.pad would touch every page at once.
    extended[: len(column)] = column
    return extended


def iterate_blocks(row_count: int) -> Iterator[slice]:
    for start in range(0, row_count, _BLOCK_ROW_COUNT):
        yield slice(start, min(start + _BLOCK_ROW_COUNT, row_count))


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
        and set(map(len, batch.public_keys)) <= {PUBLIC_KEY_SIZE}
        and all(0 <= rule_index < len(batch.rules) for rule_index in set(batch.rule_indices)),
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
