"""A sealed query is paid for, so nothing but the loss of its keys may end it without a step."""

import pytest

from choiceledger.ledger import entries
from tests.deterministic.test_scenarios import (
    start_system,
    submit_job,
    wait_for_seal_without_shares,
    wait_until_finished,
)


@pytest.fixture
def system():
    return start_system()


def assert_finishes_without_a_void(system, job, query):
    system.filter_message = lambda *_: True
    wait_until_finished(system, job)
    assert job.steps[0].opened_index == query.index
    assert job.spent_rho_units == len(job.steps) * query.entry.plan.rho_units


def test_slow_holders_void_nothing(system):
    job = submit_job(system)
    query = wait_for_seal_without_shares(system, job)
    system.run_for(40_000)
    assert_finishes_without_a_void(system, job, query)


def test_query_is_voided_once_the_last_holder_of_a_key_stays_away(system):
    job = submit_job(system)
    wait_for_seal_without_shares(system, job)
    absent, keyless = (each for each in system.members if each is not system.find_leader())
    keyless.crash()
    keyless.key = None
    keyless.start()
    system.run_for(5000)
    absent.crash()
    system.filter_message = lambda *_: True
    system.run_for(290_000)
    assert not system.list_entries(entries.QueryVoided)
    wait_until_finished(system, job)
    assert len(system.list_entries(entries.QueryVoided)) == 1
