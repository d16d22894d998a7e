"""Tells the thread or the shards that build a job's arrays that the job has ended."""

import mmap
import time

from choiceledger.errors import ChoiceLedgerError


class JobCancelledError(ChoiceLedgerError):
    """A job has ended while the node built its arrays."""


class Cancellation:
    """Applies to the worker's current step. Processes that are forked later share it."""

    def __init__(self) -> None:
        self._times = memoryview(mmap.mmap(-1, 8)).cast("d")

    @property
    def time_seconds(self) -> float:
        """The `time.monotonic` of the request, or 0 if there is none."""
        return float(self._times[0])

    def set_request(self) -> None:
        self._times[0] = self._times[0] or time.monotonic()

    def clear_request(self) -> None:
        self._times[0] = 0.0
