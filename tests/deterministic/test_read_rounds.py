"""Reads share a ReadIndex round, but never one that began before they arrived."""

import pytest

from choiceledger.operator.http.read_rounds import ReadRounds
from tests.deterministic.actions import start_system
from tests.deterministic.planted_bugs import MAX_SEED_COUNT
from tests.deterministic.scheduler import InvariantError
from tests.deterministic.system_run import run_system_seed


def test_a_thousand_reads_in_a_second_take_few_rounds(monkeypatch):
    system, rounds = start_system(), []
    operator = system.find_leader()
    confirm_read = operator.core.confirm_read
    monkeypatch.setattr(
        operator.core, "confirm_read", lambda *arguments: rounds.append(confirm_read(*arguments))
    )
    results = []
    for _ in range(1000):
        results.append(system.read_steps(operator))
        system.run_for(system.scheduler.random.expovariate(1))
    system.wait_until(lambda: all(results), "results")
    assert results == [[True]] * 1000
    assert len(rounds) < 100


def test_read_from_a_round_that_began_before_it_is_caught(monkeypatch):
    def join_current_round(rounds: ReadRounds, callback) -> None:
        def finish_round(is_confirmed: bool) -> None:
            reads, rounds._waiting_reads = rounds._waiting_reads, []
            for each in reads:
                each(is_confirmed)

        rounds._waiting_reads.append(callback)
        if len(rounds._waiting_reads) == 1:
            rounds._confirm_read(finish_round)

    monkeypatch.setattr(ReadRounds, "add_read", join_current_round)
    with pytest.raises(InvariantError, match="P5: stale read"):
        for seed in range(MAX_SEED_COUNT):
            run_system_seed(3, seed)
