import asyncio
import math
from types import SimpleNamespace

import pytest

from tests.history.session import Session


@pytest.mark.parametrize(("max_backlog_seconds", "expected_count"), [(math.inf, 81), (0.25, 4)])
def test_recorder_skips_the_reads_that_its_own_lag_delayed(max_backlog_seconds, expected_count):
    clock, stop_event, start_times = SimpleNamespace(seconds=0.0), asyncio.Event(), []

    async def send_request():
        start_times.append(clock.seconds)
        if clock.seconds:
            stop_event.set()
        clock.seconds = 10.0

    session = SimpleNamespace(read_clock=lambda: clock.seconds)
    arguments = send_request, 0.125, 1, stop_event, max_backlog_seconds
    asyncio.run(Session.start_periodically(session, *arguments))
    assert len(start_times) == expected_count
