import asyncio
import time

from choiceledger.operator.http.admission import Limiter, Limits
from choiceledger.operator.http.errors import HttpError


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
