"""Quorum arithmetic and the rules for changing a membership or forcing a recovery."""

import itertools
from collections.abc import Collection, Mapping, Sequence

from choiceledger.consensus.entries import Member, Membership
from choiceledger.errors import ChoiceLedgerError

# The operators that each one hears. One without an item has not said, and is assumed to hear all.
Links = Mapping[str, Collection[str]]


class MembershipError(ChoiceLedgerError):
    """A membership change or a forced recovery is invalid, or cannot be made at present."""


def get_majority_size(membership: Membership) -> int:
    return len(membership.members) // 2 + 1


def is_majority(names: Collection[str], membership: Membership) -> bool:
    member_count = sum(member.name in names for member in membership.members)
    return member_count >= get_majority_size(membership)


def is_connected(first_name: str, second_name: str, links: Links) -> bool:
    pairs = (first_name, second_name), (second_name, first_name)
    return all(name not in links or other_name in links[name] for name, other_name in pairs)


def has_connected_quorum(names: Collection[str], size: int, links: Links) -> bool:
    """Return whether size of names all reach one another, so that any of them could lead."""
    return any(
        all(is_connected(*pair, links) for pair in itertools.combinations(quorum, 2))
        for quorum in itertools.combinations(names, size)
    )


def require_connected_majority(
    members: Sequence[Member], reachable_names: Collection[str], links: Links
) -> None:
    """Raise MembershipError unless members could elect a leader without the present one."""
    names = [member.name for member in members if member.name in reachable_names]
    size = len(members) // 2 + 1
    if len(names) >= size and not has_connected_quorum(names, size, links):
        raise MembershipError(
            f"this change would stop the ledger: no {size} of {', '.join(names)} all reach one "
            "another; repair the network between their peer addresses first"
        )


def create_next_membership(
    current: Membership, members: Sequence[Member], reachable_names: Collection[str]
) -> Membership:
    """Return the successor of current, or raise MembershipError if it would stop the ledger."""
    successor = Membership(tuple(members), current.epoch + 1, current.recovery_count)
    if not members or len(set(successor.names)) < len(members):
        raise MembershipError(f"operators must be distinct and at least one: {successor.names}")
    if len(set(members) ^ set(current.members)) != 1:
        raise MembershipError("a membership change must add or remove exactly one operator")
    unreachable_names = sorted(set(current.names) - set(reachable_names))
    # A single operator has no majority of two before the second one joins.
    if unreachable_names and not is_majority(reachable_names, successor):
        raise MembershipError(
            f"this change would leave no reachable majority; restart or remove "
            f"{', '.join(unreachable_names)} first"
        )
    return successor


def check_recovery_names(names: Collection[str], membership: Membership) -> None:
    if unknown_names := sorted(set(names) - set(membership.names)):
        raise MembershipError(f"cannot vouch for {', '.join(unknown_names)}: not an operator")
    if not is_majority(names, membership):
        raise MembershipError(
            f"vouching needs at least {get_majority_size(membership)} of the "
            f"{len(membership.members)} operators, got {len(set(names))}"
        )
