"""What the servers add to a round, in simulated time: only the exchanges that safety needs."""

import itertools
from random import Random

import pytest

from choiceledger.ledger import entries
from choiceledger.protocol.queries import NodeAnswer, NodeQuery
from choiceledger.relay.core import TICK_INTERVAL_MS
from tests.deterministic import fixtures
from tests.deterministic.actions import start_system, submit_job, wait_until_finished
from tests.deterministic.network import NetworkConditions

ROUND_TRIP_MS, NODE_COUNT, STEP_COUNT = 15, 40, 12


def measure_overheads_ms(monkeypatch, quorum_percent, operator_count, scoring_ms=500):
    """Return the times from the last answer that a query needs, until relays send the next."""
    monkeypatch.setattr(fixtures, "NODE_SIZES", (20,) * NODE_COUNT)
    monkeypatch.setattr(fixtures, "get_residents", fixtures.get_residents.__wrapped__)
    system, random = start_system(operator_count), Random(0)
    limits = entries.JobLimits(search_quorum_percent=quorum_percent)
    system.commit_command(entries.JobLimitsSet(entries.JobLimits(), limits, "administrator", 0))
    system.network.conditions = NetworkConditions(latency_ms=ROUND_TRIP_MS / 2)
    system.draw_scoring_time_ms = lambda _: scoring_ms * random.lognormvariate(0, 0.4)
    for relay in system.relays.values():
        relay.tick_interval_ms = TICK_INTERVAL_MS
    sent_times_ms, answer_times_ms = {}, {}

    def record_time(_sender, _recipient, message):
        if isinstance(message, NodeQuery):
            sent_times_ms.setdefault(message.query.hash, system.scheduler.now_ms)
        elif isinstance(message, NodeAnswer):
            arrival_ms = system.scheduler.now_ms + ROUND_TRIP_MS / 2
            answer_times_ms.setdefault(message.query_hash, []).append(arrival_ms)
        return True

    system.filter_message = record_time
    wait_until_finished(system, submit_job(system, STEP_COUNT, 60_000))
    late_count = NODE_COUNT * (100 - quorum_percent) // 100
    return [
        sent_times_ms[following] - max(answer_times_ms[query_hash][: NODE_COUNT - late_count])
        for query_hash, following in itertools.pairwise(sent_times_ms)
    ]


@pytest.mark.parametrize(("quorum_percent", "exchange_count"), [(100, 4), (89, 5)])
def test_round_waits_for_no_timer(monkeypatch, quorum_percent, exchange_count):
    """The exchanges are the relay's, the seal, the shares, the step, and a quorum's cutoff."""
    overheads_ms = measure_overheads_ms(monkeypatch, quorum_percent, 5)
    assert max(overheads_ms) < exchange_count * ROUND_TRIP_MS + 1
