"""Decides what becomes of the stored residents that are not on the node's roster.

The node first asks the leader where their keys are enrolled, which appends nothing to the log. The
answers decide whether each resident is new, moves here, is erased or is left out.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field
from typing import TypeVar

from choiceledger.ledger import entries
from choiceledger.ledger.residents.moves import UNDECLARED_INDEX, MoveOffer, ResidentLocation
from choiceledger.node.store.diary_store import StoredResident, StoreSnapshot
from choiceledger.node.store.store_file import OMITTED, OUTDATED_STORE_REMEDY, descends_from
from choiceledger.privacy.accounting import convert_epsilon_to_rho_units
from choiceledger.protocol.sync import (
    MAX_STATEMENT_BYTES,
    ROSTER_PAGE_SIZE,
    LookupResult,
    NodeRecord,
    ResidentLookup,
)

ON_OTHER_NODE = (
    "their keys were enrolled before by another node; they can move here once an administrator "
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
_IS_ID_CONFLICT = (
    "the store has the keys of other enrolled people under their identifiers; import this node's "
    "own diaries and saved residents with --replace"
)
_UNDECLARED = (
    "no move of them from {source} to this node is declared; if they belong here, ask an "
    "administrator to run `choiceledger consortium move {source} {target}`"
)
_DECLARED_ELSEWHERE = (
    "an administrator has assigned them to another node, or the operators are not yet upgraded"
)
_LACKS_DIARIES = (
    "the store lacks {count} of the diaries of the move from {source}{example}; import them with "
    "the saved residents of {source}. If they have no further trips, add --allow-empty-diaries"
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
        conflicting_ids: identifiers on the roster whose stored keys are other enrolled people's.
        missing_import_counter: that of a revoked node whose residents' diaries are outdated, or 0.
    """

    erasures: list[entries.NodeStatement] = field(default_factory=list)
    additions: list[entries.NodeStatement] = field(default_factory=list)
    left_out_counts: Counter[str] = field(default_factory=Counter)
    conflicting_ids: set[str] = field(default_factory=set)
    missing_import_counter: int = 0


class RosterPlanner:
    """Looks up residents, by their rows in store, as of one location_revision of the ledger.

    changed_keys are the stored keys, by identifier, that differ from the roster's. The ledger
    already has the node's erasures of reported_ids.

    Attributes:
        lookup: what to ask next, or None once plan is complete.
    """

    def __init__(
        self,
        name: str,
        store: StoreSnapshot,
        residents: dict[int, StoredResident],
        changed_keys: dict[str, bytes],
        record: NodeRecord,
        reported_ids: Collection[str],
    ) -> None:
        self.location_revision = record.location_revision
        self.plan = RosterPlan()
        self._name = name
        self._store = store
        self._residents = residents
        self._changed_keys = changed_keys
        self._reported_ids = reported_ids
        self._offers = {_identify_offer(each): each for each in record.move_offers}
        self._move_indices: dict[bytes, int] = {}
        self._delta = record.delta
        self._has_roster = record.roster_size > 0
        self._locations: dict[bytes, ResidentLocation] = {}
        self._taken_ids: set[str] = set()
        self._lookups = self._generate_lookups()
        self.lookup = next(self._lookups, None)

    def record_result(self, result: LookupResult) -> None:
        self._locations.update((each.public_key, each) for each in result.locations)
        self._taken_ids.update(result.taken_ids)
        keys = (each.public_key for each in result.locations)
        self._move_indices.update(zip(keys, result.move_indices, strict=False))
        self._offers.update((_identify_offer(each), each) for each in result.rename_offers)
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
            and self._store.holdings.arrival_counters[row] != OMITTED
        }

    def _find_possible_predecessors(self) -> set[int]:
        """Return the nodes whose erasures would bind this one after a move."""
        return {source_index for source_index, move_index in self._offers if move_index} | {
            location.node_index
            for row, each in self._residents.items()
            if (location := self._locations.get(each.public_key))
            and self._store.trip_counts[row]
            and not (each.is_erased or location.is_erased)
        }

    def _create_plan(self) -> None:
        plan, predecessor_indices = self.plan, self._find_possible_predecessors()
        for resident_id, public_key in self._changed_keys.items():
            if public_key in self._locations:
                plan.conflicting_ids.add(resident_id)
                plan.left_out_counts[_IS_ID_CONFLICT] += 1
        new_residents, erased_keys = [], []
        rows_by_offer = defaultdict[tuple[int, int], list[int]](list)
        blocked_offers = set[tuple[int, int]]()
        for row, resident in self._residents.items():
            location = self._locations.get(resident.public_key)
            if location and location.resident_id == resident.resident_id:
                move_index = self._move_indices.get(resident.public_key, UNDECLARED_INDEX)
                if resident.resident_id in self._reported_ids:
                    continue
                if resident.is_erased or location.is_erased:
                    erased_keys.append(resident.public_key)
                elif (key := (location.node_index, move_index)) in self._offers:
                    rows_by_offer[key].append(row)
                    if not predecessor_indices.isdisjoint(location.erasing_node_indices):
                        blocked_offers.add(key)
                elif self._store.holdings.has_diary(row):
                    reason = _DECLARED_ELSEWHERE if location.is_revoked else ON_OTHER_NODE
                    plan.left_out_counts[reason] += 1
            elif resident.is_erased:
                continue
            elif location or resident.resident_id in self._taken_ids:
                plan.left_out_counts[_HAS_OTHER_ID if location else _HAS_OTHER_KEY] += 1
            else:
                new_residents.append(resident)
        plan.erasures += map(entries.CopiesErased, _split_pages(erased_keys))
        for key, offer in self._offers.items():
            self._plan_move(offer, rows_by_offer[key], key in blocked_offers)
        for page in _split_pages(new_residents):
            plan.additions += _create_enrolments(page, self._delta)

    def _plan_move(self, offer: MoveOffer, rows: list[int], has_foreign_erasures: bool) -> None:
        """Accept all residents of offer or none, so that the ledger learns nothing of any one."""
        store, plan, statement = self._store, self.plan, offer.statement
        held_rows = list(filter(store.holdings.has_diary, rows))
        counter, is_declared = statement.source_import_counter, bool(statement.move_index)
        is_rename = _continues_store(store, counter)
        if not (is_declared or held_rows or (rows and is_rename)):
            return
        count = statement.resident_count if is_declared else len(rows)
        if not _has_current_diaries(store, held_rows, counter):
            plan.missing_import_counter = max(plan.missing_import_counter, counter)
            reason = _OUTDATED
        elif not (is_declared or is_rename):
            reason = _UNDECLARED.format(source=offer.source_name, target=self._name)
        elif lacking_count := statement.resident_count - len(held_rows):
            lacking = (self._residents[row] for row in rows if not store.holdings.has_diary(row))
            example = next((f", such as that of {each.resident_id!r}" for each in lacking), "")
            reason = _LACKS_DIARIES.format(
                count=lacking_count, source=offer.source_name, example=example
            )
        elif has_foreign_erasures:
            reason = _ERASED_ON_OTHER_NODE
        else:
            # The ledger also requires an import of this node since the source's last.
            plan.additions += [statement] * (store.import_counter >= counter)
            return
        plan.left_out_counts[reason] += count


def _identify_offer(offer: MoveOffer) -> tuple[int, int]:
    return offer.statement.source_index, offer.statement.move_index


def _continues_store(store: StoreSnapshot, import_counter: int) -> bool:
    """Return whether store descends from import_counter without a replacement since."""
    return import_counter >= store.lineage[0][0] and descends_from(store.lineage, import_counter)


def _has_current_diaries(store: StoreSnapshot, rows: Sequence[int], import_counter: int) -> bool:
    """Return whether the diaries at rows are no older than another node's import_counter.

    They are if the store descends from that import, has replaced all trips since, or began them
    all afterwards. One outdated diary shows a backup, whose later diaries may be incomplete too.
    """
    return descends_from(store.lineage, import_counter) or all(
        store.holdings.arrival_counters[row] > import_counter for row in rows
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
