"""Records which stored residents the node may take over from a revoked node, and since when.

An import *claims* each resident whom its residents file lists, and a replacement resets all claims.
Trips claim nobody, because the ledger would then show whose diary is empty. Instead, the import
refuses a residents file that does not fit its diaries, which only the host sees.

A claim counter is that of the plain import that began the diary on a node in service. It is 0 for
any other claim: a new node's import may be one week's file on an empty disk, and the lineage dates
a replacement. The two negative values stand for no claim.
"""

from collections.abc import Collection, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from choiceledger.node.inputs.errors import InputError
from choiceledger.node.residents import ResidentRow
from choiceledger.node.store import StoredResident, StoreSnapshot

# A residents file for all of the store's diaries lacked the resident, after a replacement.
OMITTED = -1
# No such file has followed the replacement, so the resident may belong here.
UNDECLARED = -2

# An import must exceed both limits to need allow_empty_diaries.
_MAX_EMPTY_DIARY_COUNT = 10
_MAX_EMPTY_DIARY_FRACTION = 1 / 3
# The fraction for residents who are known to have had trips.
_MAX_DISCARDED_DIARY_FRACTION = 1 / 20


class Claims(NamedTuple):
    """The claim counter of each row, and what the store knows of the rows without trips.

    Attributes:
        empty_diary_rows: their diaries are erased, or the host has confirmed that they are empty.
        discarded_diary_rows: a replacement discarded all of their trips, and left them unclaimed.
        unchecked_rows: they were listed before the store had a trip of any of them.
    """

    counters: list[int]
    empty_diary_rows: list[int]
    discarded_diary_rows: list[int]
    unchecked_rows: list[int]


@dataclass(frozen=True)
class Declaration:
    """What the host says in one import. The default says nothing, as in an erasure.

    Attributes:
        enrolled_ids: the residents with whom the node has run.
    """

    rows: Sequence[ResidentRow] = ()
    enrolled_ids: Collection[str] = ()
    replace_trips: bool = False
    allow_empty_diaries: bool = False

    def update_claims(
        self,
        previous: StoreSnapshot,
        residents: Sequence[StoredResident],
        has_trips: NDArray[np.bool_],
        import_counter: int,
    ) -> Claims:
        """Return the claims of the store that follows previous, or raise InputError."""

        def flag_residents(resident_ids: Collection[str]) -> NDArray[np.bool_]:
            return np.array([each.resident_id in resident_ids for each in residents], np.bool_)

        def add_new_rows(values: ArrayLike, default: int) -> NDArray[np.int64]:
            padding = 0, len(residents) - len(previous.residents)
            return np.pad(np.array(values, np.int64), padding, constant_values=default)

        def flag_rows(rows: Sequence[int]) -> NDArray[np.bool_]:
            return np.isin(np.arange(len(residents)), rows)

        counters = add_new_rows(previous.claim_counters, OMITTED)
        had_trips = add_new_rows(np.diff(previous.diaries.offsets), 0) > 0
        has_diary = add_new_rows(previous.has_diary, 0) > 0
        is_erased = np.array([each.is_erased for each in residents], np.bool_)
        is_listed = flag_residents({row.resident_id for row in self.rows if not row.is_omitted})
        is_marked = flag_residents({row.resident_id for row in self.rows if row.is_omitted})
        is_new_claim = (counters < 0) | (had_trips & self.replace_trips)

        if self.replace_trips:
            counters[counters != OMITTED] = UNDECLARED
            has_diary &= is_erased
        if is_listed.any() and is_listed[has_trips].all():
            counters[counters < 0] = OMITTED
        counters[(counters < 0) & has_trips] = UNDECLARED
        # Saved residents may predate the first trips of a marked resident, who stays unclaimed.
        is_recovery = self.replace_trips and has_trips[is_listed].any()
        conflicts = np.flatnonzero(is_marked & has_trips & (counters < 0))
        if conflicts.size and not is_recovery:
            raise InputError(
                f"the residents file marks {conflicts.size} residents who have trips as omitted, "
                f"such as {residents[conflicts[0]].resident_id!r}; set omitted to 0 for every "
                "resident of this node, also for those without trips"
            )
        counters[is_listed & (counters < 0)] = 0
        if self.enrolled_ids and previous.residents and not self.replace_trips:
            # The node's own residents may have trips that this store, as a backup, has missed.
            is_begun = ~had_trips & (is_new_claim | ~flag_residents(self.enrolled_ids))
            counters[is_listed & is_begun] = import_counter
        is_discarded = (flag_rows(previous.discarded_diary_rows) | had_trips) & ~has_trips
        is_unchecked = flag_rows(previous.unchecked_rows) & (counters >= 0) & ~is_erased
        if has_trips[is_unchecked].any():
            if not self.allow_empty_diaries:
                _check_empty_diaries(~has_trips[is_unchecked], _MAX_EMPTY_DIARY_FRACTION)
            is_unchecked[:] = False
        if self.allow_empty_diaries:
            has_diary |= is_listed
            is_unchecked &= ~is_listed
        else:
            # A resident who gets a new key has no diary elsewhere.
            keyed_ids = {row.resident_id for row in self.rows if row.public_key}
            has_key = flag_residents(keyed_ids.union(self.enrolled_ids))
            has_key[: len(previous.residents)] = True
            is_checked = is_listed & has_key & ~is_erased
            is_empty = (is_new_claim & ~has_trips)[is_checked]
            if has_trips[is_checked].any():
                _check_empty_diaries(is_empty, _MAX_EMPTY_DIARY_FRACTION)
                _check_empty_diaries(is_discarded[is_checked], _MAX_DISCARDED_DIARY_FRACTION)
            elif self.replace_trips:
                _check_empty_diaries(is_empty, max_fraction=0, max_count=0)
            else:
                # This import moves nobody, and may precede the diaries.
                is_unchecked[is_checked] |= is_empty
        flags = has_diary & ~has_trips, is_discarded & (counters < 0), is_unchecked
        return Claims(counters.tolist(), *(np.flatnonzero(each).tolist() for each in flags))


def _check_empty_diaries(
    is_empty: NDArray[np.bool_], max_fraction: float, max_count: int = _MAX_EMPTY_DIARY_COUNT
) -> None:
    """is_empty covers the listed residents who may have diaries elsewhere."""
    if (empty_count := np.count_nonzero(is_empty)) > max(max_count, max_fraction * len(is_empty)):
        raise InputError(
            f"the files have no trips of {empty_count} of the {len(is_empty)} listed "
            "residents, whom this node could then take over without their diaries. Add any "
            "missing diary files, and remove other nodes' residents from the residents file. "
            "If these residents belong here and have no trips, add --allow-empty-diaries"
        )
