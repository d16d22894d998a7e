"""Who belongs to a job's population, and what its steps record about changes."""

import numpy as np
import pytest

from choiceledger.ledger import entries
from choiceledger.ledger.cohorts import encode_indices
from choiceledger.ledger.outcomes import ErrorCode
from tests.ledger.harness import CERTIFICATES, NODE_SIZE, Ledger, get_key

COLUMN_NAMES = ("choice", "cost")


def start_job(**options):
    ledger = Ledger(node_count=4, **options)
    ledger.revoke_consent(7)
    ledger.submit_job()
    ledger.run_step()
    return ledger


def run_next_step(ledger):
    ledger.restore_from_snapshot()
    ledger.run_step()
    step = ledger.get_job().steps[-1]
    return step.eligible_count, step.changed_count


@pytest.mark.parametrize(("format_version", "expected_count"), [(3, 1300), (4, 1199)])
def test_newcomers_wait_for_the_next_job(format_version, expected_count):
    ledger = start_job(format_version=format_version)
    ledger.enrol_residents(0, range(1200, 1300))
    ledger.grant_consent(7)
    assert run_next_step(ledger) == (expected_count, 0)
    assert not ledger.get_job().refused
    ledger.submit_job("next", rho_units=20)
    ledger.run_step("next")
    assert ledger.get_job("next").steps[0].eligible_count == 1300


def test_newcomers_join_a_job_that_has_spent_nothing():
    ledger = Ledger()
    ledger.submit_job()
    ledger.commit_entry(entries.QueryAbandoned(ledger.open_query().index, ""))
    ledger.enrol_residents(0, range(600, 700))
    assert ledger.state.jobs.funding.count_eligible_by_node(ledger.get_job()).tolist() == [400, 300]
    assert run_next_step(ledger) == (700, 0)


def test_steps_count_every_departure_and_nobody_returns():
    ledger = start_job()
    ledger.revoke_consent(1)
    ledger.grant_consent(2, allowance=10)
    ledger.grant_consent(3, expires_at_ms=0)
    ledger.apply_statement(0, entries.DiariesErased(("r4",)))
    assert run_next_step(ledger) == (1195, 4)
    ledger.grant_consent(1)
    ledger.commit_entry(entries.CredentialRevoked("node-3", "administrator"))
    ledger.retire_residents(3)
    assert run_next_step(ledger) == (1195 - NODE_SIZE, 4 + NODE_SIZE)
    limits = entries.NO_OUTAGE_LIMITS
    ledger.commit_entry(
        entries.OutageLimitsSet("job", "lab", limits, limits, encode_indices(np.array([2])))
    )
    assert run_next_step(ledger) == (1195 - 2 * NODE_SIZE, 4 + 2 * NODE_SIZE)


@pytest.mark.parametrize(("keeps_diaries", "expected_count"), [(True, 0), (False, NODE_SIZE)])
def test_import_of_format_4_counts_its_node_once(keeps_diaries, expected_count):
    ledger = start_job(format_version=4)
    ledger.apply_statement(1, entries.DiariesImported(2, COLUMN_NAMES, keeps_diaries))
    assert run_next_step(ledger) == run_next_step(ledger) == (1199, expected_count)


@pytest.mark.parametrize(("keeps_diaries", "own_count"), [(True, 0), (False, NODE_SIZE)])
def test_move_of_format_4_counts_its_residents_once(keeps_diaries, own_count):
    ledger = start_job(format_version=4)
    ledger.apply_statement(1, entries.DiariesImported(2, COLUMN_NAMES, keeps_diaries))
    ledger.enrol_residents(0, [1200])
    ledger.commit_entry(entries.CredentialRevoked("node-0", "administrator"))
    public_keys = tuple(map(get_key, [*range(NODE_SIZE), 1200]))
    ledger.apply_statement(1, entries.ResidentsMoved(0, 1, public_keys))
    assert run_next_step(ledger) == run_next_step(ledger) == (1199, NODE_SIZE - 1 + own_count)


def test_erased_resident_is_neither_eligible_nor_charged():
    ledger = Ledger()
    ledger.apply_statement(0, entries.DiariesErased(("r1", "r2")))
    ledger.submit_job()
    assert run_next_step(ledger) == (598, 0)
    assert ledger.get_job().context.resident_count == 598
    assert ledger.spent[:4].tolist() == [10, 0, 0, 10]


@pytest.mark.parametrize(
    ("format_version", "expected_error"), [(3, None), (4, ErrorCode.TOO_FEW_RESIDENTS)]
)
def test_residents_of_a_node_without_diaries_do_not_fill_the_minimum(
    format_version, expected_error
):
    ledger = Ledger(node_count=1, format_version=format_version)
    ledger.commit_entry(entries.NodeRegistered(CERTIFICATES[1]))
    ledger.apply_statement(1, entries.DiariesImported(1, ()))
    ledger.enrol_residents(1, range(300, 900))
    assert ledger.submit_job().error is expected_error


def test_residents_whose_node_imports_a_column_late_are_still_reported_as_left_out():
    ledger = Ledger()
    ledger.commit_entry(entries.NodeRegistered(CERTIFICATES[2]))
    ledger.apply_statement(2, entries.DiariesImported(1, ("other",)))
    ledger.enrol_residents(2, range(600, 900))
    ledger.submit_job()
    nodes = {"node_indices": [0, 1]}
    for import_counter in (2, 3):
        ledger.open_query()
        ledger.commit_entry(ledger.create_seal("job", ledger.get_job().query.eligible, **nodes))
        ledger.commit_entry(ledger.create_step("job"))
        job = ledger.get_job()
        assert (job.steps[-1].eligible_count, job.missing_column_count) == (600, 300)
        ledger.apply_statement(2, entries.DiariesImported(import_counter, ("cost",)))


def test_counts_of_a_waiting_job_follow_expiries():
    ledger = Ledger()
    ledger.grant_consent(0, expires_at_ms=1000)
    ledger.submit_job()
    funding, job = ledger.state.jobs.funding, ledger.get_job()
    assert funding.count_eligible_by_node(job, 999).tolist() == [300, 300]
    assert funding.count_eligible_by_node(job, 1000).tolist() == [299, 300]
