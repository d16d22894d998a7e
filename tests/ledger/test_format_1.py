"""Entries of format version 1 keep their rules until FormatUpgraded."""

import msgspec
import numpy as np
import pytest

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import JobState
from choiceledger.ledger.outcomes import ErrorCode
from choiceledger.ledger.state import LedgerFormatError
from tests.ledger.harness import ALLOWANCE, Ledger


@pytest.fixture
def ledger():
    ledger = Ledger(format_version=1, minimum_charge=50)
    ledger.submit_job()
    return ledger


def test_resident_is_charged_until_allowance_runs_out(ledger):
    ledger.grant_consent(7, allowance=25)
    for _ in range(4):
        ledger.run_step()
    job = ledger.get_job()
    assert (ledger.spent[7], ledger.spent[8]) == (20, 40)
    assert ledger.find_participation(7).refusal.index == job.steps[2].opened_index
    assert list(job.refused) == [7]
    assert [step.cohort_size for step in job.steps] == [600, 600, 599, 599]
    ledger.run_step(rho_units=5)
    assert ledger.spent[7] == 25


def test_concurrent_jobs_neither_overspend_nor_starve(ledger):
    for resident_index in range(50):
        ledger.grant_consent(resident_index, allowance=75)
    assert ledger.submit_job("second", rho_units=40).error is None
    for _ in range(4):
        ledger.run_step("second")
    for _ in range(6):
        ledger.run_step("job")
    charges = [ledger.find_participation(7, name).charged_rho_units for name in ("job", "second")]
    assert charges == [60, 10]
    assert (ledger.spent[7], ledger.spent[50]) == (70, ALLOWANCE)
    assert (len(ledger.get_job().refused), len(ledger.get_job("second").refused)) == (0, 50)


def test_absent_resident_stays_reserved_until_the_job_opens_a_query():
    """The first release accepts these entries, with these charges and this refusal."""
    ledger = Ledger(format_version=1)
    ledger.grant_consent(7, allowance=40)
    for job_id, rho_units in ("job", 40), ("second", 30), ("third", 30):
        ledger.submit_job(job_id, rho_units)
    ledger.open_query()
    ledger.commit_entry(ledger.create_seal(cohort=np.arange(600) != 7))
    ledger.open_query("second")
    ledger.commit_entry(ledger.create_step())
    ledger.open_query()
    ledger.open_query("third")
    ledger.commit_entry(ledger.create_seal("third", cohort=np.ones(600, bool)))
    assert (ledger.spent[7], ledger.spent[8]) == (10, 20)
    assert list(ledger.get_job("second").refused) == [7]


def test_absent_residents_reservation_can_exceed_the_remaining_budget(ledger):
    ledger.grant_consent(7, allowance=90)
    ledger.open_query()
    ledger.commit_entry(ledger.create_seal(cohort=np.arange(600) != 7))
    ledger.submit_job("second", 40)
    ledger.open_query("second", 40)
    assert list(ledger.get_job("second").refused) == [7]


def test_submission_counts_absent_residents_reservations():
    ledger = Ledger(node_count=3, format_version=1)
    ledger.submit_job()
    ledger.open_query()
    ledger.commit_entry(ledger.create_seal(cohort=np.arange(900) >= 400))
    for resident_index in range(400, 500):
        ledger.grant_consent(resident_index, allowance=2 * ALLOWANCE)
    assert ledger.submit_job("second", 50).error is ErrorCode.TOO_FEW_RESIDENTS


def test_end_of_job_releases_reservations(ledger):
    assert ledger.submit_job("second").error is ErrorCode.TOO_FEW_RESIDENTS
    ledger.run_step(progress=1.0)
    assert ledger.submit_job("second", rho_units=ALLOWANCE - 10).error is None


def test_one_researcher_starts_sixteen_jobs_and_no_more(ledger):
    errors = [ledger.submit_job(str(number), rho_units=1).error for number in range(16)]
    assert errors == [None] * 15 + [ErrorCode.TOO_MANY_JOBS]
    assert ledger.state.jobs.count_states() == {JobState.RUNNING: 16}


def test_abandoned_queries_are_not_limited(ledger):
    for _ in range(50):
        ledger.commit_entry(entries.QueryAbandoned(ledger.open_query().index, "timeout"))


def test_released_encodings_decode(ledger):
    submission = ledger.get_job().submission
    released_fields = msgspec.msgpack.decode(entries.encode_entry(submission))[:16]
    assert entries.decode_entry(entries.encode_entry(released_fields)) == submission
    ledger.commit_entry(["JobPaused", "job", "no node is reachable"])
    assert ledger.get_job().state is JobState.PAUSED


def test_revoked_nodes_count_toward_collusion_bound_until_upgrade():
    ledger = Ledger(node_count=5, format_version=1)
    ledger.commit_entry(entries.CredentialRevoked("node-4", "administrator"))
    ledger.submit_job()
    assert ledger.open_query(collusion_bound=0).error is ErrorCode.STALE
    ledger.commit_entry(entries.FormatUpgraded(2, 0))
    ledger.submit_job("second")
    assert ledger.open_query("second", collusion_bound=0).error is None


def test_upgrade_fails_active_jobs_once_and_keeps_their_charges(ledger):
    ledger.run_step()
    ledger.commit_entry(entries.FormatUpgraded(2, 0))
    assert ledger.get_job().state is JobState.FAILED
    assert ledger.find_participation(7).charged_rho_units == ledger.spent[7] == 10
    ledger.submit_job("second")
    assert ledger.apply_entry(entries.FormatUpgraded(2, 0)).error is ErrorCode.STALE
    assert ledger.get_job("second").state is JobState.RUNNING


def test_upgrade_to_later_format_stops_replay(ledger):
    with pytest.raises(LedgerFormatError, match="reads up to"):
        ledger.apply_entry(entries.FormatUpgraded(entries.FORMAT_VERSION + 1, 0))
