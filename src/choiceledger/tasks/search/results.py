"""The results of a search's members, as `Estimate.members` holds them."""

import functools

import msgspec

from choiceledger.queries.records import Estimate


class MemberRank(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A member's rank by its maximum log-likelihood, from 1 for the highest.

    Attributes:
        best_rank, worst_rank: the ranks that the 95% intervals of its differences permit.
        difference: its log-likelihood minus that of rank 1.
        difference_errors: little-endian float32. The standard error of its difference from each
            member that has a rank, by rank.
    """

    rank: int
    best_rank: int
    worst_rank: int
    difference: float
    difference_errors: bytes


class MemberResult(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """values is empty if the member has no estimate, and rank is None without standard errors.

    Attributes:
        record_index: the member whose estimate holds the record of this one's base, or -1.
    """

    values: tuple[float, ...]
    estimate: Estimate
    rank: MemberRank | None = None
    record_index: int = -1


@functools.lru_cache(maxsize=2)
def decode_results(members: bytes) -> list[MemberResult]:
    return msgspec.msgpack.decode(members, type=list[MemberResult]) if members else []
