"""Decides what becomes of the stored residents that are not on the node's roster.

The node first asks the leader where their keys are enrolled, which appends nothing to the log. The
answers decide whether each resident is new, moves here, is erased or is left out.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field
from typing import TypeVar

from choiceledger.ledger import entries
from choiceledger.ledger.moves import ResidentLocation
from choiceledger.node.claims import UNDECLARED
from choiceledger.node.store import StoredResident, StoreSnapshot
from choiceledger.node.store_file import OUTDATED_STORE_REMEDY, descends_from
from choiceledger.node.store_records import StartedMove
from choiceledger.privacy.accounting import convert_epsilon_to_rho_units
from choiceledger.protocol import (
    MAX_STATEMENT_BYTES,
    ROSTER_PAGE_SIZE,
    LookupResult,
    NodeRecord,
    ResidentLookup,
)

ON_OTHER_NODE = (
    "their keys were enrolled before by another node; they move to this one once an administrator "
    "revokes that node"
)
_HAS_OTHER_ID = "their keys were enrolled before with other identifiers, which cannot change"
_HAS_OTHER_KEY = (
    "the node that this one takes over has enrolled their identifiers with other keys; import them "
    "with those keys and --replace or, if they are other people, with other identifiers"
)
_ERASED_ON_OTHER_NODE = (
    "they were erased on another node, whose residents this store has too; the erasures apply here "
    "once this node has taken over those residents"
)
_IS_NAMESAKE = (
    "the store has the keys of other enrolled people under their identifiers; import this node's "
    "own diaries and saved residents with --replace"
)
UNLISTED = (
    "no residents file has listed them since the last --replace; to take them over, run "
    "`choiceledger node import` with --residents and a file of exactly this node's residents"
)
_OMITTED = "the last --replace, or the list of residents that followed it, omitted them"
_HAS_NO_TRIPS = (
    "the store has no trip of any of them; they move to the node that imports their diaries, or "
    "their rows of residents with --allow-empty-diaries"
)
_OUTDATED = (
    "the diary store is behind the ledger's last import of their revoked node; "
    + OUTDATED_STORE_REMEDY
)

_Item = TypeVar("_Item")


@dataclass
class RosterPlan:
    """The statements that the node still has to commit, in order.

    Attributes:
        erasures: are safe to commit from any store.
        additions: enrolments and moves, which must follow the store's import counter.
        left_out_counts: by reason, the stored residents whose diaries no query can use.
        namesake_ids: identifiers on the roster whose stored keys are other enrolled people's.
        missing_import_counter: that of a revoked node whose residents' diaries are outdated, or 0.
        move: the residents whom additions take over, if any.
    """

    erasures: list[entries.NodeStatement] = field(default_factory=list)
    additions: list[entries.NodeStatement] = field(default_factory=list)
    left_out_counts: Counter[str] = field(default_factory=Counter)
    namesake_ids: set[str] = field(default_factory=set)
    missing_import_counter: int = 0
    move: StartedMove | None = None


class RosterPlanner:
    """Looks up residents, by their rows in store, as of one location_revision of the ledger.

    changed_keys are the stored keys, by identifier, that differ from the roster's. The ledger
    already has the node's erasures of reported_ids. started_move may be unfinished.

    Attributes:
        lookup: what to ask next, or None once plan is complete.
    """

    def __init__(
        self,
        store: StoreSnapshot,
        residents: dict[int, StoredResident],
        changed_keys: dict[str, bytes],
        record: NodeRecord,
        reported_ids: Collection[str],
        started_move: StartedMove,
    ) -> None:
        self.location_revision = record.location_revision
        self.plan = RosterPlan()
        self._store = store
        self._residents = residents
        self._changed_keys = changed_keys
        self._reported_ids = reported_ids
        self._started_move = started_move
        self._delta = record.delta
        self._has_roster = record.roster_size > 0
        self._locations: dict[bytes, ResidentLocation] = {}
        self._taken_ids: set[str] = set()
        self._lookups = self._generate_lookups()
        self.lookup = next(self._lookups, None)

    def record_result(self, result: LookupResult) -> None:
        self._locations.update((each.public_key, each) for each in result.locations)
        self._taken_ids.update(result.taken_ids)
        self.lookup = next(self._lookups, None)

    def _generate_lookups(self) -> Iterator[ResidentLookup]:
        residents = self._residents.values()
        # Without lookups, residents cannot move, and the ledger skips each key that it knows.
        if self.location_revision is not None:
            keys = [*self._changed_keys.values(), *(each.public_key for each in residents)]
            yield from map(ResidentLookup, _split_pages(keys))
            # An erased resident's identifier is never sent, since the ledger may not know it.
            new_ids = [
                each.resident_id
                for each in residents
                if not each.is_erased and each.public_key not in self._locations
            ]
            shared_keys = tuple(self._find_overlapping_nodes().values())[:ROSTER_PAGE_SIZE]
            if shared_keys or self._has_roster:
                for resident_ids in _split_pages(new_ids):
                    yield ResidentLookup(shared_keys, resident_ids)
        self._create_plan()

    def _find_overlapping_nodes(self) -> dict[int, bytes]:
        """Return, by node index, the key of one of its residents whose diary this store has."""
        return {
            location.node_index: each.public_key
            for row, each in self._residents.items()
            if (location := self._locations.get(each.public_key))
            and location.resident_id == each.resident_id
            and not (each.is_erased or location.is_erased)
            and (self._store.claim_counters[row] >= 0 or self._store.has_diary[row])
        }

    def _create_plan(self) -> None:
        plan, overlapping_indices = self.plan, self._find_overlapping_nodes().keys()
        for resident_id, public_key in self._changed_keys.items():
            if public_key in self._locations:
                plan.namesake_ids.add(resident_id)
                plan.left_out_counts[_IS_NAMESAKE] += 1
        new_residents, erased_keys = [], []
        rows_by_source = defaultdict[tuple[int, int], list[int]](list)
        diary_claims_by_node = defaultdict[int, list[int]](list)
        for row, resident in self._residents.items():
            location = self._locations.get(resident.public_key)
            if location and location.resident_id == resident.resident_id:
                claim_counter = self._store.claim_counters[row]
                if claim_counter >= 0 and self._store.has_diary[row]:
                    diary_claims_by_node[location.node_index].append(claim_counter)
                if resident.resident_id in self._reported_ids:
                    continue
                if resident.is_erased or location.is_erased:
                    erased_keys.append(resident.public_key)
                elif claim_counter < 0:
                    is_relevant = location.is_revoked or self._store.has_diary[row]
                    reason = UNLISTED if claim_counter == UNDECLARED else _OMITTED
                    plan.left_out_counts.update([reason] if is_relevant else [])
                elif not location.is_revoked:
                    plan.left_out_counts[ON_OTHER_NODE] += 1
                elif not overlapping_indices.isdisjoint(location.erasing_node_indices):
                    plan.left_out_counts[_ERASED_ON_OTHER_NODE] += 1
                else:
                    rows_by_source[location.node_index, location.import_counter].append(row)
            elif resident.is_erased:
                continue
            elif location or resident.resident_id in self._taken_ids:
                plan.left_out_counts[_HAS_OTHER_ID if location else _HAS_OTHER_KEY] += 1
            else:
                new_residents.append(resident)
        plan.erasures += map(entries.CopiesErased, _split_pages(erased_keys))
        moved_ids = set[str]()
        for (index, counter), claimed_rows in rows_by_source.items():
            rows = self._select_supplied_rows(claimed_rows, counter, diary_claims_by_node[index])
            plan.left_out_counts.update([_HAS_NO_TRIPS] * (len(claimed_rows) - len(rows)))
            if _has_current_diaries(self._store, rows, counter):
                moved_ids.update(self._residents[row].resident_id for row in rows)
                pages = _split_pages([self._residents[row].public_key for row in rows])
                plan.additions += (entries.ResidentsMoved(index, counter, each) for each in pages)
            else:
                plan.left_out_counts[_OUTDATED] += len(rows)
                plan.missing_import_counter = max(plan.missing_import_counter, counter)
        if moved_ids:
            plan.move = StartedMove(self._store.import_counter, frozenset(moved_ids))
        for page in _split_pages(new_residents):
            plan.additions += _create_enrolments(page, self._delta)

    def _select_supplied_rows(
        self, rows: list[int], import_counter: int, diary_claims: Sequence[int]
    ) -> list[int]:
        """Return those of a revoked node's rows whose claims came with or after a diary of it.

        A residents file alone takes nobody, but one diary suffices for all of the file's residents.
        diary_claims are the claim counters of that node's residents whose diaries the store got.
        """
        store, move = self._store, self._started_move
        if _continues_store(store, import_counter):
            return rows
        started_ids = move.resident_ids if _continues_store(store, move.import_counter) else ()
        first_counter = min(diary_claims, default=math.inf)
        return [
            row
            for row in rows
            if store.claim_counters[row] >= first_counter
            or self._residents[row].resident_id in started_ids
        ]


def _continues_store(store: StoreSnapshot, import_counter: int) -> bool:
    """Return whether store descends from import_counter without a replacement since."""
    return import_counter >= store.lineage[0][0] and descends_from(store.lineage, import_counter)


def _has_current_diaries(store: StoreSnapshot, rows: Sequence[int], import_counter: int) -> bool:
    """Return whether the diaries at rows are no older than another node's import_counter.

    They are if the store descends from that import, has replaced all trips since, or claimed them
    all afterwards. One outdated diary shows a backup, whose later claims may be incomplete too.
    """
    return descends_from(store.lineage, import_counter) or all(
        store.claim_counters[row] > import_counter for row in rows
    )


def _split_pages(items: Sequence[_Item]) -> list[tuple[_Item, ...]]:
    starts = range(0, len(items), ROSTER_PAGE_SIZE)
    return [tuple(items[start : start + ROSTER_PAGE_SIZE]) for start in starts]


def _create_enrolments(
    residents: Sequence[StoredResident], delta: float
) -> list[entries.ResidentsEnrolled]:
    """Enrol residents in one statement, or in halves if it would be too large."""
    rules: dict[entries.Rule, int] = {}
    rule_indices = [rules.setdefault(_create_rule(each), len(rules)) for each in residents]
    statement = entries.ResidentsEnrolled(
        tuple(resident.resident_id for resident in residents),
        tuple(resident.public_key for resident in residents),
        tuple(rule_indices),
        tuple(rules),
        tuple(convert_epsilon_to_rho_units(rule.epsilon_allowance, delta) for rule in rules),
    )
    middle = len(residents) // 2
    if middle and len(entries.encode_entry(statement)) > MAX_STATEMENT_BYTES:
        halves = residents[:middle], residents[middle:]
        return [each for half in halves for each in _create_enrolments(half, delta)]
    return [statement]


def _create_rule(resident: StoredResident) -> entries.Rule:
    return entries.Rule(
        resident.purposes,
        resident.epsilon_allowance,
        resident.institutions,
        resident.columns,
        resident.expires_at_ms,
    )
