import asyncio
import time

import pytest

from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.limits.admission import Limiter, Limits


async def send_requests(limiter, count, handle_request):
    """Return what each request's handler returned, or its error code."""

    async def send_request():
        try:
            async with limiter.admit_request():
                return await handle_request()
        except HttpError as error:
            return error.code

    return await asyncio.gather(*(send_request() for _ in range(count)))


def test_requests_beyond_the_burst_wait_and_then_overflow():
    async def read_clock():
        return time.monotonic()

    start_time = time.monotonic()
    outcomes = asyncio.run(send_requests(Limiter("read", Limits(4, 3, 100)), 50, read_clock))
    assert outcomes[-1] == "rate_limited"
    for index, admission_time in enumerate(outcomes[3:7], 1):
        assert admission_time - start_time > (index - 0.1) / 4


def test_concurrency_is_bounded_and_slots_are_returned():
    limiter = Limiter("read", Limits(1e6, 1000, 5))
    for _ in range(2):
        outcomes = asyncio.run(send_requests(limiter, 8, lambda: asyncio.sleep(0, "served")))
        assert outcomes == ["served"] * 5 + ["rate_limited"] * 3


@pytest.mark.parametrize("limits", [Limits(1e6, 1000, 5), Limits(2, 1, 100)])
def test_caller_without_a_request_in_progress_has_a_reserve(limits):
    """The first limits overflow by concurrency, and the second by rate."""
    limiter = Limiter("read", limits)

    async def send_request(caller):
        try:
            async with limiter.admit_request(caller):
                return await asyncio.sleep(0, "served")
        except HttpError as error:
            return error.code

    async def send_flood():
        return await asyncio.gather(*map(send_request, [*["flood"] * 20, "other", "other"]))

    assert asyncio.run(send_flood())[-3:] == ["rate_limited", "served", "rate_limited"]
