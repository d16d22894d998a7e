"""Records which stored residents the node may take over from a revoked node, and since when.

An import *claims* each resident whom it lists or gives a trip, and a replacement resets all claims.
A listed resident needs no trip, because the ledger would then show whose diary is empty.

A claim counter is that of the plain import that made the claim on a node in service. It is 0 for
any other claim: a new node's import may be one week's file on an empty disk, and the lineage dates
a replacement. The two negative values stand for no claim.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

# A replacement had a residents file for all of its diaries, which lacked the resident.
OMITTED = -1
# A replacement had no such file, so the resident may belong here and have an empty diary.
UNDECLARED = -2


def update_claim_counters(
    previous: Sequence[int],
    is_listed: NDArray[np.bool_],
    has_trips: NDArray[np.bool_],
    new_counter: int,
    replace_trips: bool,
) -> list[int]:
    """Return the claim counter of each row after an import. previous lacks the new rows."""
    counters = np.full(len(is_listed), OMITTED, np.int64)
    counters[: len(previous)] = previous
    if replace_trips:
        is_declared = is_listed.any() and is_listed[has_trips].all()
        counters[counters != OMITTED] = OMITTED if is_declared else UNDECLARED
    counters[(counters < 0) & (is_listed | has_trips)] = 0 if replace_trips else new_counter
    return [int(each) for each in counters]
