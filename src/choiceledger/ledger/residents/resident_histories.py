"""Merges residents' rule changes and charges from before a forced recovery into the ledger.

A forced recovery of old disks abandons the end of a log. Each recovery number therefore names one
linear part of one log, and recovery numbers are ordered by time. See journal/forced-recovery.md.

Charges: a resident's spending is a sum over recovery numbers, and a merge takes the maximum of each
term. So the charges of different logs add up, and a repeated or outdated copy adds nothing.

Rule changes: each has a position, which is its recovery number and log index. A grant takes effect
only if it follows every known change, and ends a revocation only if its signed version has seen
that revocation. A revocation takes effect unless a later grant of the same log is known.

Links: all are kept, and the one with the latest position is valid. A restored ledger may accept a
grant of a link that had been replaced. Once that is known, the consent is revoked.

Erasures are final. One binds whichever node has the resident in this log.
"""

import itertools
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field

import msgspec
import numpy as np
from numpy.typing import NDArray

from choiceledger.consensus.entries import LogEntry
from choiceledger.ledger import entries
from choiceledger.ledger.entries import CommittedChange, IssuedLink, ResidentHistory
from choiceledger.ledger.nodes import Node, NodeRegistry
from choiceledger.ledger.residents.consent import ConsentTable, extend_column
from choiceledger.privacy.units import MAX_ALLOWANCE_RHO_UNITS
from choiceledger.transport.decoding import DECODE_ERRORS

# The type's name and the request_id.
RequestKey = tuple[str, str]
# The recovery number and the log index at which a change first took effect.
Position = tuple[int, int]
ResidentRequest = entries.Grant | entries.Revocation
RequestIndices = dict[bytes, dict[RequestKey, int]]

_GRANT = entries.Grant.__name__
_BATCH_BYTES = 32 * 1024
_MAX_RECENT_CHANGE_COUNT = 4096


@dataclass(eq=False, repr=False)
class HistoryTable:
    """Call attach_tables() before anything else.

    Attributes:
        recovery_indices: by recovery number, the log index of each forced recovery, in ascending
            order.
        earlier_charges: by recovery number before the current one, each resident's spending under
            it. A column may be shorter than the consent table.
        returned_charges: the part of each resident's spending that no seal in this log shows.
        returned_changes: by resident key, the changes that took effect through a merge.
        unenrolled_histories: by key, those that wait for the key's enrolment.
        change_indices: the log index of each resident's latest rule change or erasure, or 0.
        last_change_index, last_charge_index: the same for any rule, and for any spending.
        last_merge_index: the log index at which earlier_charges last changed.
    """

    recovery_indices: dict[int, int] = field(default_factory=lambda: {0: 0})
    earlier_charges: dict[int, NDArray[np.int64]] = field(default_factory=dict)
    returned_charges: NDArray[np.int64] = field(default_factory=lambda: np.zeros(0, np.int64))
    returned_changes: dict[bytes, dict[RequestKey, CommittedChange]] = field(default_factory=dict)
    unenrolled_histories: dict[bytes, list[ResidentHistory]] = field(default_factory=dict)
    change_indices: NDArray[np.int64] = field(default_factory=lambda: np.zeros(0, np.int64))
    last_change_index: int = 0
    last_charge_index: int = 0
    last_merge_index: int = 0

    def attach_tables(
        self, consent: ConsentTable, registry: NodeRegistry, request_indices: RequestIndices
    ) -> None:
        self._consent = consent
        self._registry = registry
        self._request_indices = request_indices
        # The log index and the row of every change after _recent_start_index.
        self._recent_changes = deque[tuple[int, int]]()
        self._recent_start_index = self.last_change_index

    @property
    def recovery_number(self) -> int:
        return next(reversed(self.recovery_indices))

    def record_forced_recovery(self, recovery_number: int, index: int) -> None:
        charges = self.compute_charges(np.arange(len(self._consent)))[self.recovery_number]
        if charges.any():
            self.earlier_charges[self.recovery_number] = charges
        self.recovery_indices[recovery_number] = self.last_merge_index = index

    def record_change(self, public_key: bytes, index: int) -> None:
        if (row := self._consent.find_resident(public_key)) is not None:
            self.change_indices = self._extend_column(self.change_indices)
            self.change_indices[row] = self.last_change_index = index
            self._recent_changes.append((index, row))
            if len(self._recent_changes) > _MAX_RECENT_CHANGE_COUNT:
                self._recent_start_index, _ = self._recent_changes.popleft()

    def list_changed_rows(self, index: int) -> NDArray[np.intp]:
        """Return the rows whose rule has changed after the log index. A row may repeat."""
        if index < self._recent_start_index:
            return np.flatnonzero(self.change_indices > index)
        changes = itertools.takewhile(lambda each: each[0] > index, reversed(self._recent_changes))
        return np.array([row for _, row in changes], np.intp)

    def replace_link(
        self, row: int, node_name: str, statement: entries.LinkReplaced, index: int
    ) -> None:
        if self._consent.find_resident(statement.public_key) is None:
            is_revoked = bool(self._consent["is_revoked"][row])
            details = statement.public_key, node_name, statement.time_ms, is_revoked
            self._add_link(row, IssuedLink(self.recovery_number, index, *details), index)

    def record_enrolment(self, public_keys: Iterable[bytes], index: int) -> None:
        """Apply what preceded the enrolment of public_keys."""
        tombstones, waiting = self._consent.tombstones, self.unenrolled_histories
        for public_key in [each for each in public_keys if each in tombstones or each in waiting]:
            if public_key in tombstones:
                self.record_change(public_key, index)
            self.merge_histories(self.unenrolled_histories.pop(public_key, ()), index)

    def compute_charges(self, rows: NDArray[np.intp]) -> dict[int, NDArray[np.int64]]:
        """Return the spending of rows by recovery number."""
        charges = {key: _gather(column, rows) for key, column in self.earlier_charges.items()}
        return charges | {
            self.recovery_number: self._consent["spent"][rows] - sum(charges.values())
        }

    def get_returned_charge(self, row: int) -> int:
        return _get_value(self.returned_charges, row)

    def select_changed_rows(self, rows: NDArray[np.intp], index: int) -> NDArray[np.intp]:
        """Return those of rows whose rule has changed after the log index."""
        return rows.compress(_gather(self.change_indices, rows) > index)

    def read_changes(
        self, public_key: bytes, read_entry: Callable[[int], LogEntry]
    ) -> ResidentHistory:
        """Return the changes that determine the rule of public_key, without any charge."""
        returned = self.returned_changes.get(public_key, {})
        latest = {
            key[0]: (key, index) for key, index in self._request_indices.get(public_key, {}).items()
        }

        def read_change(request_type: type) -> CommittedChange | None:
            if request_type.__name__ not in latest:
                return None
            key, index = latest[request_type.__name__]
            if key in returned:
                return returned[key]
            signed = entries.decode_entry(read_entry(index).payload)
            assert isinstance(signed, entries.ResidentSigned), f"entry {index} is no rule change"
            return CommittedChange(self._find_recovery_number(index), index, signed)

        if (row := self._consent.find_resident(public_key)) is None:
            return ResidentHistory(public_key, {}, revocation=read_change(entries.Revocation))
        revocation = read_change(entries.Revocation) if self._consent["is_revoked"][row] else None
        version = int(self._consent["version"][row])
        grant, is_erased = read_change(entries.Grant), row in self._get_node(row).erased_indices
        links = tuple(each.link for each in self._consent.links.list_links(row))
        return ResidentHistory(public_key, {}, version, grant, revocation, is_erased, links)

    def find_returned_requests(self, public_key: bytes, index: int) -> list[ResidentRequest]:
        """Return the requests of public_key that took effect through the merge at the log index."""
        public_key = self._consent.get_enrolled_key(public_key)
        return [
            entries.decode_resident_request(change.request.message)
            for key, change in self.returned_changes.get(public_key, {}).items()
            if self._request_indices[public_key][key] == index
        ]

    def has_effect(self, history: ResidentHistory) -> bool:
        """Return whether merging history would change anything."""
        if (row := self._consent.find_resident(history.public_key)) is None:
            return history not in self.unenrolled_histories.get(history.public_key, ())
        return (
            bool(self._find_missing_charges(row, history))
            or any(self._find_missing_changes(row, history))
            or self._lacks_erasure(row, history)
            or any(map(self._lacks_link, history.links))
        )

    def merge_histories(self, histories: Iterable[ResidentHistory], index: int) -> None:
        """histories must be well formed."""
        for history in histories:
            if (row := self._consent.find_resident(history.public_key)) is not None:
                self._merge_charges(row, history, index)
                for link in filter(self._lacks_link, history.links):
                    self._add_link(row, link, index)
                self._merge_changes(row, history, index)
                if self._has_grant_of_replaced_link(row):
                    self._consent.revoke_consent(self._consent.public_keys[row])
                    self.record_change(history.public_key, index)
                if self._lacks_erasure(row, history):
                    self._registry.record_erasures(self._get_node(row), [row])
                    self.record_change(history.public_key, index)
            elif self.has_effect(history):
                self.unenrolled_histories.setdefault(history.public_key, []).append(history)

    def list_grants(self, public_key: bytes) -> list[tuple[Position, int]]:
        """Return the position and the log index of each grant of an enrolled key, oldest first."""
        positions, indices = (
            self._find_positions(public_key),
            self._request_indices.get(public_key, {}),
        )
        return sorted((positions[key], indices[key]) for key in positions if key[0] == _GRANT)

    def _find_positions(self, public_key: bytes) -> dict[RequestKey, Position]:
        returned = self.returned_changes.get(public_key, {})
        return {
            key: returned[key].position if key in returned else (self._find_recovery_number(at), at)
            for key, at in self._request_indices.get(public_key, {}).items()
        }

    def _has_grant_of_replaced_link(self, row: int) -> bool:
        """Return whether the consent in force was signed by a link that was no longer valid."""
        links, public_key = self._consent.links.list_links(row), self._consent.public_keys[row]
        if (
            not links
            or self._consent["is_revoked"][row]
            or not (grants := self.list_grants(public_key))
        ):
            return False
        position, index = grants[-1]
        signers = [
            public_key,
            *(each.link.public_key for each in links if each.commit_index < index),
        ]
        returned = self.returned_changes.get(public_key, {}).values()
        signers += [each.request.public_key for each in returned if each.position == position]
        valid_keys = [public_key, *(x.link.public_key for x in links if x.link.position < position)]
        return signers[-1] != valid_keys[-1]

    def _lacks_link(self, link: IssuedLink) -> bool:
        is_earlier = link.recovery_number < self.recovery_number
        return is_earlier and self._consent.find_resident(link.public_key) is None

    def _add_link(self, row: int, link: IssuedLink, index: int) -> None:
        consent, public_key = self._consent, self._consent.public_keys[row]
        consent.links.add_link(row, link, index)
        if link.public_key in consent.tombstones:
            # The resident revoked with this link while the restored ledger did not know it.
            requests = self._request_indices.pop(public_key, {})
            requests |= self._request_indices.pop(link.public_key)
            self._request_indices[public_key] = dict(sorted(requests.items(), key=lambda x: x[1]))
            consent.revoke_consent(public_key)
        self.record_change(public_key, index)

    def _get_node(self, row: int) -> Node:
        return self._registry.nodes[int(self._consent["node_index"][row])]

    def _lacks_erasure(self, row: int, history: ResidentHistory) -> bool:
        is_applicable = history.is_erased and self.recovery_number > 0
        return is_applicable and row not in self._get_node(row).erased_indices

    def _find_missing_charges(self, row: int, history: ResidentHistory) -> dict[int, int]:
        """The log of the current recovery number is complete, so its charges are never missing."""
        missing = {}
        for recovery_number, total in history.charges.items():
            known = _get_value(self.earlier_charges.get(recovery_number, ()), row)
            if recovery_number < self.recovery_number and total > known:
                missing[recovery_number] = total - known
        return missing

    def _merge_charges(self, row: int, history: ResidentHistory, index: int) -> None:
        spent = self._consent["spent"]
        for recovery_number, missing in sorted(self._find_missing_charges(row, history).items()):
            charge = min(missing, max(0, MAX_ALLOWANCE_RHO_UNITS - int(spent[row])))
            column = self.earlier_charges.get(recovery_number, np.zeros(0, np.int64))
            column = self.earlier_charges[recovery_number] = self._extend_column(column)
            self.returned_charges = self._extend_column(self.returned_charges)
            for totals in (column, self.returned_charges):
                totals[row] += charge
            self._consent.add_returned_charge(row, charge)
            self.last_charge_index = self.last_merge_index = index

    def _find_missing_changes(
        self, row: int, history: ResidentHistory
    ) -> tuple[CommittedChange | None, CommittedChange | None]:
        """Return the grant and the revocation of history, or None where it must have no effect."""
        grant, revocation = history.grant, history.revocation
        if not (grant or revocation):
            return None, None
        positions = self._find_positions(history.public_key)

        def is_unknown(change: CommittedChange) -> bool:
            is_earlier = change.recovery_number < self.recovery_number
            return is_earlier and identify_change(change.request) not in positions

        if grant and not (
            is_unknown(grant)
            and all(position < grant.position for position in positions.values())
            and (
                not self._consent["is_revoked"][row]
                or _decode_grant(grant).replaces_version >= self._consent["version"][row]
            )
        ):
            grant = None
        if revocation and not (
            is_unknown(revocation)
            and not any(
                key[0] == _GRANT and number == revocation.recovery_number and at > revocation.index
                for key, (number, at) in positions.items()
            )
        ):
            revocation = None
        return grant, revocation

    def _merge_changes(self, row: int, history: ResidentHistory, index: int) -> None:
        consent, public_key = self._consent, history.public_key
        grant, revocation = self._find_missing_changes(row, history)
        if grant:
            consent.replace_rule(row, _decode_grant(grant).rule, grant.request.allowance_rho_units)
            consent.set_revocation(row, bool(consent["is_revoked"][row] and history.revocation))
        if revocation:
            consent.set_revocation(row, True)
        for change in filter(None, (grant, revocation)):
            key = identify_change(change.request)
            self._request_indices.setdefault(public_key, {})[key] = index
            self.returned_changes.setdefault(public_key, {})[key] = change
        if grant or revocation:
            # No grant that was signed in either log can replace this version.
            consent["version"][row] = max(consent["version"][row] + 1, history.version)
            self.record_change(public_key, index)

    def _find_recovery_number(self, index: int) -> int:
        return max(number for number, start in self.recovery_indices.items() if start <= index)

    def _extend_column(self, column: NDArray[np.int64]) -> NDArray[np.int64]:
        row_count = len(self._consent)
        return column if len(column) >= row_count else extend_column(column, row_count * 9 // 8)


def identify_change(signed: entries.ResidentSigned) -> RequestKey:
    request = entries.decode_resident_request(signed.message)
    return type(request).__name__, request.request_id


def is_well_formed(history: ResidentHistory, ledger_id: str) -> bool:
    """Return whether each change has the right key, action and ledger. It checks no signature."""
    for change, expected_type in (
        (history.grant, entries.Grant),
        (history.revocation, entries.Revocation),
    ):
        if change is None:
            continue
        signed = change.request
        try:
            request = entries.decode_resident_request(signed.message)
        except DECODE_ERRORS:
            return False
        if not (
            isinstance(request, expected_type)
            and signed.public_key in (history.public_key, *(x.public_key for x in history.links))
            and 0 <= signed.allowance_rho_units <= MAX_ALLOWANCE_RHO_UNITS
            and (isinstance(request, entries.Revocation) or request.ledger_id == ledger_id)
        ):
            return False
    return True


def batch_histories(histories: Iterable[ResidentHistory]) -> Iterator[tuple[ResidentHistory, ...]]:
    """Divide histories into batches that one entry applies within a few milliseconds."""
    batch, batch_bytes = [], 0
    for history in histories:
        batch.append(history)
        batch_bytes += len(msgspec.msgpack.encode(history))
        if batch_bytes >= _BATCH_BYTES:
            yield tuple(batch)
            batch, batch_bytes = [], 0
    if batch:
        yield tuple(batch)


def _decode_grant(change: CommittedChange) -> entries.Grant:
    return msgspec.json.decode(change.request.message, type=entries.Grant)


def _get_value(column: NDArray[np.int64] | Sequence[int], row: int) -> int:
    return int(column[row]) if row < len(column) else 0


def _gather(column: NDArray[np.int64], rows: NDArray[np.intp]) -> NDArray[np.int64]:
    """Return column[rows], with 0 for the rows beyond its end."""
    values = np.zeros(len(rows), np.int64)
    is_stored = rows < len(column)
    values[is_stored] = column[rows[is_stored]]
    return values
