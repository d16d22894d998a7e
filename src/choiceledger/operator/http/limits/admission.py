"""Rate and concurrency limits.

Each class of request has its own limits, so a flood of one class does not use up those of another.
They apply to each HTTP process, except that the processes divide those of the classes that append.
Within a class, a reserve beyond the queue is kept for callers that have no request in progress, so
a flood from one caller does not shut out the others.
"""

import asyncio
import collections
import contextlib
import enum
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass, replace

from choiceledger.api.protocol import HttpErrorCode
from choiceledger.operator.http.errors import HttpError

_MAX_WAIT_SECONDS = 1.0
# Multiplies the longest wait and max_concurrency for a caller's only request.
_RESERVE_FACTOR = 2
# An immediate rejection would let a client that retries in a loop occupy the event loop.
_REJECTION_DELAY_SECONDS = 0.25


class RequestClass(enum.StrEnum):
    READ = "read"
    REVOCATION = "revocation"
    SURPLUS_REVOCATION = "surplus revocation"  # From an unknown key, or beyond one key's rate.
    REPEATED_CHANGE = "repeated change"  # A revocation or grant that appends nothing.
    RESIDENT_READ = "resident read"
    FREQUENT_READ = "frequent read"  # From an enrolled key, beyond its rate.
    LONG_RECORD = "long record"  # A resident's record that covers many jobs.
    SURPLUS_RESIDENT = "surplus resident"  # The others from an unknown key, or beyond a key's rate.
    PAGE = "page"
    MONITORING = "monitoring"
    WRITE = "write"  # Residents' grants.
    JOB_CONTROL = "job control"  # Cancellations, outage limits and withdrawals.
    MODEL = "model"  # Requests that parse a model: plans and submissions.
    BULK = "bulk"  # Reads of up to a few milliseconds each: pages of the log or of a trajectory.
    ADMINISTRATION = "administration"


@dataclass(frozen=True)
class Limits:
    """burst_count requests pass at once after an idle period; max_concurrency counts waiters."""

    requests_per_second: float
    burst_count: int
    max_concurrency: int


LIMITS = {
    RequestClass.READ: Limits(4000, 400, 4096),
    RequestClass.REVOCATION: Limits(2000, 1000, 8192),
    RequestClass.SURPLUS_REVOCATION: Limits(10, 50, 128),
    RequestClass.REPEATED_CHANGE: Limits(500, 500, 1024),
    RequestClass.RESIDENT_READ: Limits(2500, 400, 2048),
    RequestClass.FREQUENT_READ: Limits(1000, 200, 512),
    RequestClass.LONG_RECORD: Limits(500, 100, 128),
    RequestClass.SURPLUS_RESIDENT: Limits(50, 50, 128),
    RequestClass.PAGE: Limits(500, 200, 512),
    RequestClass.MONITORING: Limits(100, 50, 128),
    RequestClass.WRITE: Limits(200, 200, 1024),
    RequestClass.JOB_CONTROL: Limits(200, 200, 1024),
    RequestClass.MODEL: Limits(10, 20, 32),
    RequestClass.BULK: Limits(100, 20, 64),
    RequestClass.ADMINISTRATION: Limits(20, 20, 32),
}
_APPENDING_CLASSES = (
    RequestClass.REVOCATION,
    RequestClass.SURPLUS_REVOCATION,
    RequestClass.WRITE,
    RequestClass.JOB_CONTROL,
)


class Limiter:
    """Spaces requests evenly (the generic cell rate algorithm) and rejects the overflow."""

    def __init__(self, name: str, limits: Limits) -> None:
        self._name = name
        self._limits = limits
        self._next_slot_time = 0.0
        self._active_count = 0
        self._active_counts: collections.Counter[str] = collections.Counter()

    @contextlib.asynccontextmanager
    async def admit_request(self, caller: str = "") -> AsyncIterator[None]:
        """caller is the name in the request's credential or, without one, its source address."""
        limits = self._limits
        interval_seconds = 1 / limits.requests_per_second
        now = time.monotonic()
        slot_time = max(self._next_slot_time, now - (limits.burst_count - 1) * interval_seconds)
        factor = 1 if self._active_counts[caller] else _RESERVE_FACTOR
        if (
            slot_time - now > factor * _MAX_WAIT_SECONDS
            or self._active_count >= factor * limits.max_concurrency
        ):
            await asyncio.sleep(_REJECTION_DELAY_SECONDS)
            raise HttpError(
                HttpErrorCode.RATE_LIMITED,
                f"too many {self._name} requests: the limits are {limits.requests_per_second:g} "
                f"a second and {limits.max_concurrency} at once",
            )
        self._next_slot_time = slot_time + interval_seconds
        self._active_count += 1
        self._active_counts[caller] += 1
        try:
            if slot_time > now:
                await asyncio.sleep(slot_time - now)
            yield
        finally:
            self._active_count -= 1
            self._active_counts[caller] -= 1
            if not self._active_counts[caller]:
                del self._active_counts[caller]


def create_limiters(process_count: int) -> dict[RequestClass, Limiter]:
    """Return the limiters of one of an operator's process_count HTTP processes."""
    divided = {
        name: replace(
            LIMITS[name], requests_per_second=LIMITS[name].requests_per_second / process_count
        )
        for name in _APPENDING_CLASSES
    }
    return {name: Limiter(name, limits) for name, limits in (LIMITS | divided).items()}
