"""Timeouts, and the clock that they are measured on. Safety depends on none of them."""

HEARTBEAT_INTERVAL_MS = 100
MIN_ELECTION_TIMEOUT_MS = 600
MAX_ELECTION_TIMEOUT_MS = 1200
# A follower refuses pre-votes for this long after a message from its leader. It is one heartbeat
# below the minimum election timeout, so the first follower to time out is not refused.
LEADER_CONTACT_TIMEOUT_MS = MIN_ELECTION_TIMEOUT_MS - HEARTBEAT_INTERVAL_MS
# After their links to the leader close, followers campaign in membership order. The first waits
# for the others to notice too, and each further one for its predecessor's pre-vote to complete.
DISCONNECT_ELECTION_DELAY_MS = 40
DISCONNECT_ELECTION_STAGGER_MS = 150
# A replica with a long replay ahead could serve no request as leader, so others stand first.
LAGGING_ELECTION_DELAY_MS = 2 * MAX_ELECTION_TIMEOUT_MS
READ_TIMEOUT_MS = 1000
RECOVERY_TIMEOUT_MS = 1500
# How long operators that have all restarted wait before they recover from one another. An operator
# that their disks have forgotten redials within this time, and reveals a later membership.
UNKNOWN_OPERATOR_TIMEOUT_MS = 3000
# A forced recovery whose operators have not all reported by then lapses, so that it cannot act much
# later.
FORCED_RECOVERY_TIMEOUT_MS = 10_000
MAX_CLOCK_STEP_MS = 100
# How long a new commit index waits for another write to carry it to the disk.
COMMIT_WRITE_DELAY_MS = 500


class RunningClock:
    """Counts the time during which this process was running.

    A long gap between two readings means that the process was stalled and has not yet read the
    messages that arrived meanwhile, so the gap says nothing about its peers. It counts as
    MAX_CLOCK_STEP_MS. A backward step counts as zero.
    """

    def __init__(self, now_ms: float) -> None:
        self.elapsed_ms = 0.0
        self._last_reading_ms = now_ms

    def advance(self, now_ms: float) -> None:
        step_ms = now_ms - self._last_reading_ms
        if step_ms > 0:
            self.elapsed_ms += min(step_ms, MAX_CLOCK_STEP_MS)
        self._last_reading_ms = now_ms
