"""Tells an empty diary from one that the store lacks. See journal/declared-moves.md.

The saved residents state each diary's number of trips. A row that came from them is incomplete
until the store has that many, and a row whose trips an import discarded is omitted. The store
*holds* every other diary, with or without trips, so a move does not show whose diary is empty.
"""

from collections.abc import Collection, Sequence
from dataclasses import dataclass

from choiceledger.importer.errors import InputError
from choiceledger.node.store.diary_store import StoredResident, StoreSnapshot
from choiceledger.node.store.residents import ResidentRow
from choiceledger.node.store.store_file import OMITTED, UNLISTED, Holdings


@dataclass(frozen=True)
class Declaration:
    """What the host says in one import. The default says nothing, as in an erasure.

    Attributes:
        enrolled_ids: the residents with whom the node has run.
        allow_empty_diaries: the store now has all trips of rows, or of everyone if there are none.
        is_one_batch: further batches may follow this replacement.
    """

    rows: Sequence[ResidentRow] = ()
    enrolled_ids: Collection[str] = ()
    replace_trips: bool = False
    allow_empty_diaries: bool = False
    is_one_batch: bool = False

    def update_holdings(
        self,
        previous: StoreSnapshot,
        residents: Sequence[StoredResident],
        trip_counts: Sequence[int],
        import_counter: int,
    ) -> Holdings:
        """Return the holdings of the store that follows previous, or raise InputError."""
        listed = {each.resident_id: each for each in self.rows if not each.is_omitted}
        previous_counts = previous.trip_counts
        counters = [*previous.holdings.arrival_counters]
        counters += [OMITTED] * (len(residents) - len(counters))
        expected_counts, lacking_ids = dict(previous.holdings.expected_trip_counts), []
        # On a new node, the import may be one week's file on an empty disk.
        is_in_service = self.enrolled_ids and previous.residents and not self.replace_trips
        for row, (resident, trip_count) in enumerate(zip(residents, trip_counts, strict=True)):
            listing, is_new = listed.get(resident.resident_id), row >= len(previous_counts)
            had_trips = not is_new and previous_counts[row] > 0
            was_held = counters[row] != OMITTED and row not in expected_counts
            stated = self._state_trip_count(listing, is_new, was_held and not had_trips)
            is_confirmed = self.allow_empty_diaries and (listing or not self.rows)
            if is_confirmed or resident.is_erased:
                stated = 0
            if stated and not trip_count and self.replace_trips:
                lacking_ids.append(resident.resident_id)
                counters[row], expected_counts[row] = 0, stated
                continue
            if counters[row] == UNLISTED and listing and not had_trips:
                was_held = False
            # The diary begins, or is discarded, or is empty and may be another node's by now.
            if not (was_held or had_trips) and (trip_count or stated == 0 or (is_new and stated)):
                counters[row] = import_counter if is_in_service else 0
            elif not (trip_count or is_confirmed) and (had_trips or (was_held and stated)):
                counters[row] = OMITTED
            elif was_held and self.replace_trips and not (trip_count or listing):
                counters[row] = UNLISTED
            # A count that was saved earlier does not overrule a diary that the store holds.
            if stated is not None and (self.replace_trips or not was_held):
                expected_counts[row] = stated
            if counters[row] == OMITTED or trip_count >= expected_counts.get(row, 0):
                expected_counts.pop(row, None)
        if lacking_ids and not self.is_one_batch:
            raise InputError(
                f"the files have no trips of {len(lacking_ids)} listed residents whose diaries are "
                f"not known to be empty, such as {lacking_ids[0]!r}. Add any missing diary files, "
                "and remove other nodes' residents from the residents file. If these residents "
                "belong here and have no trips, add --allow-empty-diaries"
            )
        return Holdings(counters, expected_counts)

    def _state_trip_count(
        self, listing: ResidentRow | None, is_new: bool, is_known_empty: bool
    ) -> int | None:
        """Return how many trips listing says that the diary has, or None if it says nothing."""
        if listing is None or listing.trip_count is not None:
            return listing.trip_count if listing else None
        if listing.public_key or (is_new and listing.resident_id in self.enrolled_ids):
            return int(not is_known_empty)  # A diary from elsewhere is not presumed to be empty.
        return 0 if is_new else None
