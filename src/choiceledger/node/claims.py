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


class Claims(NamedTuple):
    """The claim counter of each row, and the rows without trips whose diaries the store was given.

    Those diaries have lost their trips, or the host has confirmed that they are empty.
    """

    counters: list[int]
    empty_diary_rows: list[int]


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
        if (conflicts := np.flatnonzero(is_marked & has_trips & (counters < 0))).size:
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
        if self.allow_empty_diaries:
            has_diary |= is_listed
        else:
            # A resident who gets a new key has no diary elsewhere.
            has_key = flag_residents({row.resident_id for row in self.rows if row.public_key})
            has_key[: len(previous.residents)] = True
            is_checked = is_listed & has_key & ~is_erased
            self._check_empty_diaries(has_trips[is_checked], is_new_claim[is_checked])
        return Claims(counters.tolist(), np.flatnonzero(has_diary & ~has_trips).tolist())

    def _check_empty_diaries(
        self, has_trips: NDArray[np.bool_], is_new_claim: NDArray[np.bool_]
    ) -> None:
        """The arrays cover the listed residents who may have diaries elsewhere."""
        empty_count = np.count_nonzero(is_new_claim & ~has_trips)
        limit = max(_MAX_EMPTY_DIARY_COUNT, _MAX_EMPTY_DIARY_FRACTION * len(has_trips))
        # A plain import without any of their trips moves nobody, and may precede the diaries.
        if empty_count > limit if has_trips.any() else empty_count and self.replace_trips:
            raise InputError(
                f"the files have no trips of {empty_count} of the {len(has_trips)} listed "
                "residents, whom this node could then take over without their diaries. Add any "
                "missing diary files, and remove other nodes' residents from the residents file. "
                "If these residents belong here and have no trips, add --allow-empty-diaries"
            )
