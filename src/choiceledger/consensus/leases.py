"""Keeps the disk images of an earlier membership from passing for a power cut.

No message tells those images from the disks that they were copied from, but the time does. A disk
holds a lease, which its operator renews while it has all that a leader has committed. Operators
recover from one another without a forced recovery only until most of their leases have ended. In
turn, no change makes an earlier membership a minority until all its leases have ended.

So a membership that can recover without a forced recovery overlaps every present majority. If all
its disks are old, at least half of the present operators have lost data, which is outside the fault
model.
"""

import itertools
from collections.abc import Callable, Collection, Sequence
from typing import NamedTuple

from choiceledger.consensus.log import Log
from choiceledger.consensus.membership import MembershipError
from choiceledger.consensus.storage import DurableState

_HOUR_MS = 3_600_000
LEASE_DURATION_HOURS = 24
# The extra hour covers the errors of clocks, and an operator that learns of a change late.
MINORITY_DELAY_MS = (LEASE_DURATION_HOURS + 1) * _HOUR_MS
_RENEWAL_INTERVAL_MS = 600_000


class WallClocks(NamedTuple):
    """A lease counts only in a majority, so it uses its operator's own clock.

    The leader decides a change alone, so that uses the time on which a majority of the operators
    agree. It is None while they do not.
    """

    read_own_time_ms: Callable[[], int]
    read_agreed_time_ms: Callable[[], int | None]


def has_lease_expired(lease_time_ms: int | None, time_ms: int) -> bool:
    return lease_time_ms is not None and time_ms > lease_time_ms + LEASE_DURATION_HOURS * _HOUR_MS


class Lease:
    """See DurableState for the attributes."""

    def __init__(self, stored: DurableState, log: Log, clocks: WallClocks) -> None:
        self._clocks = clocks
        self.time_ms = stored.lease_time_ms
        self.epoch_times_ms = stored.epoch_times_ms or {}
        if stored.epoch_times_ms is None and log.membership:
            # A membership that ended under an earlier release has no leases to wait for.
            self.epoch_times_ms = {log.get_active_memberships()[0].epoch: 0}

    @property
    def has_expired(self) -> bool | None:
        if self.time_ms is None:
            return None
        return has_lease_expired(self.time_ms, self._clocks.read_own_time_ms())

    def renew(self, log: Log) -> None:
        """Call this only while log has every entry that a leader has committed."""
        time_ms = self._clocks.read_own_time_ms()
        if self.time_ms is None or abs(time_ms - self.time_ms) >= _RENEWAL_INTERVAL_MS:
            self.time_ms = time_ms
        epoch = log.get_active_memberships()[0].epoch
        if epoch not in self.epoch_times_ms:
            agreed_time_ms = self._clocks.read_agreed_time_ms()
            if agreed_time_ms is not None:
                self.epoch_times_ms = self.epoch_times_ms | {epoch: agreed_time_ms}

    def merge_epoch_times(self, times_ms: dict[int, int]) -> None:
        """Take the earlier times of a peer that has the same history. It may have joined sooner."""
        self.discard_late_upgrade(times_ms)
        known = self.epoch_times_ms
        times_ms = _drop_late_upgrades(times_ms, known)
        if earlier := {k: v for k, v in times_ms.items() if v < known.get(k, v + 1)}:
            self.epoch_times_ms = known | earlier

    def discard_late_upgrade(self, peer_epochs: Collection[int]) -> None:
        """This can only lengthen a wait, so the peer need not have the same history."""
        times_ms = _drop_late_upgrades(self.epoch_times_ms, peer_epochs)
        if times_ms != self.epoch_times_ms:
            self.epoch_times_ms = times_ms

    def require_overlap(self, log: Log, changes: Sequence[Collection[str]]) -> None:
        """Raise MembershipError if changes make a minority of a membership that may hold leases.

        Each of changes has the operators' names after one more addition or removal.
        """
        assert log.membership is not None, "a leader's log is never empty"
        sequence = [log.membership.names, *changes]
        # The latest comes first, because its leases end last.
        recent = [(names, 0) for names in reversed(sequence[:-1])] + [
            (membership.names, self._compute_age_ms(membership.epoch))
            for membership in reversed(log.list_memberships())
        ]
        for names, age_ms in recent:
            remaining_ms = MINORITY_DELAY_MS - age_ms
            if remaining_ms > 0 and any(
                _is_minority(names, after) and not _is_minority(names, before)
                for before, after in itertools.pairwise(sequence)
            ):
                raise MembershipError(
                    f"the earlier membership {', '.join(names)} would become a minority, so disk "
                    "images of those operators could form a second ledger; repeat the command in "
                    f"{-(-remaining_ms // _HOUR_MS)} h, or pass --vouch if no such image will be "
                    "started in that time; nothing changed"
                )

    def _compute_age_ms(self, epoch: int) -> int:
        """Return a lower bound on the time since epoch ended."""
        if (time_ms := self._clocks.read_agreed_time_ms()) is None:
            return 0
        later_times_ms = (each for key, each in self.epoch_times_ms.items() if key > epoch)
        return max(0, time_ms - min(later_times_ms, default=time_ms))


def _drop_late_upgrades(times_ms: dict[int, int], other_epochs: Collection[int]) -> dict[int, int]:
    """An upgrade's time 0 is invalid if an operator could hold a lease in an earlier epoch."""
    first_epoch = min([*times_ms, *other_epochs], default=0)
    return {epoch: each for epoch, each in times_ms.items() if each or epoch == first_epoch}


def _is_minority(earlier_names: Collection[str], names: Collection[str]) -> bool:
    return 2 * len(set(earlier_names) & set(names)) < len(names)
