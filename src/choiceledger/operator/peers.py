"""Which operators are reachable, and the time on which a majority of them agree."""

from collections.abc import Callable
from statistics import median_high, median_low
from typing import NamedTuple

from choiceledger.ledger.entries import FORMAT_VERSION
from choiceledger.operator.local_ledger import LocalLedger
from choiceledger.operator.messages import Condition, PeerHeartbeat

PEER_HEARTBEAT_INTERVAL_MS = 200
MAX_CLOCK_DIFFERENCE_MS = 60_000
_PEER_TIMEOUT_MS = 1000
# An operator with slow writes reads its peers' heartbeats late.
_CONDITION_TIMEOUT_MS = 3000


class _Reading(NamedTuple):
    received_ms: float
    heartbeat: PeerHeartbeat


class PeerMonitor:
    def __init__(self, ledger: LocalLedger, read_wall_clock_ms: Callable[[], int]) -> None:
        self._ledger = ledger
        self._read_wall_clock_ms = read_wall_clock_ms
        self._readings: dict[str, _Reading] = {}
        # These outlast a link.
        self._last_readings: dict[str, _Reading] = {}
        self._last_time_ms, self._stable_ms = read_wall_clock_ms(), ledger.now_ms

    def detect_clock_jump(self) -> None:
        """Call this at every tick."""
        time_ms = self._read_wall_clock_ms()
        if time_ms - self._last_time_ms > MAX_CLOCK_DIFFERENCE_MS:
            self._stable_ms = self._ledger.now_ms + _PEER_TIMEOUT_MS
        self._last_time_ms = time_ms

    def has_stable_readings(self) -> bool:
        """Just after a pause or a suspension, heartbeats from before it pass for fresh ones."""
        self.detect_clock_jump()
        return self._ledger.now_ms >= self._stable_ms

    def record_heartbeat(self, name: str, heartbeat: PeerHeartbeat) -> None:
        self._readings[name] = self._last_readings[name] = _Reading(self._ledger.now_ms, heartbeat)

    def discard_reading(self, name: str) -> None:
        self._readings.pop(name, None)

    def list_reachable_peers(self) -> list[str]:
        return list(self._get_fresh_readings())

    def get_peer_states(self) -> dict[str, str]:
        return {name: each.heartbeat.state for name, each in self._get_fresh_readings().items()}

    def get_conditions(self) -> dict[str, Condition]:
        """Return those of the members that are ready to lead, as far as they have said."""
        oldest_ms = self._ledger.now_ms - _CONDITION_TIMEOUT_MS
        names = self._ledger.state.membership.names
        return {
            name: each.heartbeat.condition
            for name, each in self._readings.items()
            if each.heartbeat.condition and each.received_ms > oldest_ms and name in names
        }

    def get_snapshot_indices(self) -> dict[str, int]:
        """Return the offers of members. Nobody else is trusted with the state."""
        membership = self._ledger.replica.membership
        return {
            name: each.heartbeat.snapshot_index
            for name, each in self._get_fresh_readings().items()
            if membership and name in membership.names
        }

    def get_links(self) -> dict[str, tuple[str, ...]]:
        """Return the operators that each one hears, as far as it has said."""
        return {self._ledger.replica.name: tuple(self.list_reachable_peers())} | {
            name: each.heartbeat.reachable_names
            for name, each in self._get_fresh_readings().items()
            if each.heartbeat.reachable_names is not None
        }

    def get_leader_heartbeat(self) -> PeerHeartbeat | None:
        reading = self._get_fresh_readings().get(self._ledger.replica.leader_name or "")
        return reading.heartbeat if reading else None

    def list_outdated_operators(self) -> list[str]:
        """Return the members that keep the ledger at an earlier format: old or silent ones."""
        replica, readings = self._ledger.replica, self._get_fresh_readings()
        if not 0 < self._ledger.state.format_version < FORMAT_VERSION or not replica.membership:
            return []
        return [
            name
            for name in replica.membership.names
            if name != replica.name
            and (name not in readings or readings[name].heartbeat.format_version < FORMAT_VERSION)
        ]

    def list_running_outdated_operators(self) -> list[str]:
        readings = self._get_fresh_readings()
        return [name for name in self.list_outdated_operators() if name in readings]

    def describe_pending_upgrade(self) -> str:
        if names := self.list_outdated_operators():
            return (
                f"jobs and new settings need every operator on ledger format {FORMAT_VERSION}; "
                f"upgrade and start {', '.join(names)}"
            )
        if any(job.spent_rho_units for job in self._ledger.state.jobs.active.values()):
            return (
                f"the upgrade to ledger format {FORMAT_VERSION} waits for jobs of the earlier "
                "release; an administrator must finish or cancel them (see `choiceledger status`)"
            )
        return f"the ledger is being upgraded to format {FORMAT_VERSION}; try again"

    def has_clock_disagreement(self) -> bool:
        """Return whether a majority is heard, and yet there is no agreed time."""
        reading_count = len(self._list_times_ms(self._get_fresh_readings()))
        has_majority = 2 * reading_count > len(self._ledger.state.membership.names) > 0
        return has_majority and self.compute_time_ms() is None

    def compute_time_ms(self, prefers_earlier: bool = False) -> int | None:
        """Return the median of the members' clocks, or None without a majority of readings.

        Of two middle readings it takes the later by default, which errs toward expiring consent.
        If the silent members' clocks could move the median by more than MAX_CLOCK_DIFFERENCE_MS,
        their last readings decide, or else nothing does.
        """
        member_names = self._ledger.state.membership.names
        times_ms = self._list_times_ms(self._get_fresh_readings())
        if 2 * len(times_ms) <= len(member_names):
            return None
        lower_ms, upper_ms = _bound_median(times_ms, len(member_names))
        if upper_ms - lower_ms > MAX_CLOCK_DIFFERENCE_MS:
            times_ms = self._list_times_ms(self._last_readings)
            lower_ms, upper_ms = _bound_median(times_ms, len(member_names))
            if upper_ms - lower_ms > MAX_CLOCK_DIFFERENCE_MS:
                return None
        return median_low(times_ms) if prefers_earlier else median_high(times_ms)

    def _list_times_ms(self, readings: dict[str, _Reading]) -> list[int]:
        """Return the time on this operator's clock, and on those of the members in readings."""
        member_names = self._ledger.state.membership.names
        return [self._read_wall_clock_ms()] + [
            reading.heartbeat.time_ms + int(self._ledger.now_ms - reading.received_ms)
            for name, reading in readings.items()
            if name in member_names
        ]

    def _get_fresh_readings(self) -> dict[str, _Reading]:
        oldest_ms = self._ledger.now_ms - _PEER_TIMEOUT_MS
        return {name: each for name, each in self._readings.items() if each.received_ms > oldest_ms}


def _bound_median(values: list[int], count: int) -> tuple[int, int]:
    """Return bounds on the middle values of count, of which values are a majority."""
    ordered, rank = sorted(values), max(count, len(values)) // 2
    return ordered[-1 - rank], ordered[rank]
