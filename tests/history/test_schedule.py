import asyncio
import math
import random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tests.history import faults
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


def test_fault_is_repaired_only_after_its_reads_were_sent(tmp_path, monkeypatch):
    counter_path, counts_at_repair = tmp_path / "counter", []
    counter_path.write_bytes(bytes(1000))

    def send_reads_until(condition):
        while not (result := condition()):
            counter_path.write_bytes(counter_path.read_bytes() + b".")
        return result

    monkeypatch.setattr(faults, "wait_until", send_reads_until)
    monkeypatch.setattr(faults.Scenario, "wait_for_steps", Mock())
    monkeypatch.setattr(faults.Scenario, "_find_healthy_leader", lambda _: {"name": "a", "term": 1})
    cluster = Mock(operators=["a", "b", "c"])
    cluster.start_processes = lambda _: counts_at_repair.append(counter_path.stat().st_size)
    faults.kill_leader(faults.Scenario(cluster, random.Random(0), 0.25, counter_path))
    assert counts_at_repair[0] >= 1000 + 200 * 0.25
