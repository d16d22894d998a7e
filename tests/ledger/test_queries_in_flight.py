"""Several open queries of one job."""

import msgspec
import numpy as np
import pytest

from choiceledger.consensus.entries import Membership
from choiceledger.ledger import entries
from choiceledger.ledger.cohorts import encode_indices
from choiceledger.ledger.jobs.rate_limit import ABANDONED_QUERY_INTERVAL_MS
from choiceledger.ledger.outcomes import ErrorCode
from tests.ledger.harness import CERTIFICATES, MEMBERS, Ledger


@pytest.fixture
def ledger():
    return start_queries(Ledger())


def start_queries(ledger):
    """A job of 60 units has made one step of 10, and has three such queries open."""
    ledger.submit_job()
    ledger.run_step()
    assert open_queries(ledger, 3, rho_units=10) == 3
    return ledger


def open_queries(ledger, attempt_count, job_id="job", rho_units=1):
    """Return how many opened."""
    errors = [ledger.open_query(job_id, rho_units).error for _ in range(attempt_count)]
    assert set(errors) <= {None, ErrorCode.STALE}
    return errors.count(None)


def finish_queries(ledger):
    while ledger.get_job().queries:
        ledger.commit_entry(ledger.create_seal())
        ledger.commit_entry(ledger.create_step())


def test_steps_commit_in_order_with_their_own_cohorts_across_a_snapshot(ledger):
    for absent_count in (1, 3, 2):
        ledger.commit_entry(ledger.create_seal(cohort=np.arange(600) >= absent_count))
        ledger.restore_from_snapshot()
        ledger.commit_entry(ledger.create_step())
    steps = [(step.get_parameters(), step.cohort_size) for step in ledger.get_job().steps]
    assert steps == [([1], 600), ([2], 599), ([3], 597), ([4], 598)]
    assert ledger.spent[:4].tolist() == [10, 20, 30, 40]


@pytest.mark.parametrize("is_oldest_sealed", [False, True])
def test_only_the_oldest_query_can_be_sealed_or_abandoned(ledger, is_oldest_sealed):
    if is_oldest_sealed:
        ledger.commit_entry(ledger.create_seal())
    index = ledger.get_job().queries[1].index
    for entry in (ledger.create_seal(query_index=index), entries.QueryAbandoned(index, "")):
        assert ledger.apply_entry(entry).error is ErrorCode.STALE


def test_open_queries_count_toward_the_job_budget(ledger):
    assert ledger.open_query(rho_units=21).error is ErrorCode.INVALID
    ledger.commit_entry(ledger.create_seal())
    assert ledger.open_query(rho_units=21).error is ErrorCode.INVALID
    assert ledger.open_query(rho_units=20).error is None


@pytest.mark.parametrize(
    ("is_sealed", "create_entry"),
    [
        (False, lambda _, index: entries.QueryAbandoned(index, "")),
        (True, lambda _, index: entries.QueryVoided(index, "")),
        (True, lambda *_: entries.JobCancelled("job", "lab", 0)),
        (True, lambda ledger, _: ledger.create_step(gain=-1)),
        (True, lambda ledger, _: ledger.create_step(progress=1.0)),
    ],
    ids=["abandoned", "void", "cancelled", "move rejected", "finished"],
)
def test_later_queries_end_uncharged_for_one_token(ledger, is_sealed, create_entry):
    job = ledger.get_job()
    if is_sealed:
        ledger.commit_entry(ledger.create_seal())
    ledger.commit_entry(create_entry(ledger, job.query.index))
    assert job.queries == []
    assert set(ledger.spent) == {10 + 10 * is_sealed}
    assert ledger.state.jobs.refill_times_ms == {"lab": ABANDONED_QUERY_INTERVAL_MS}


@pytest.mark.parametrize(("format_version", "expected_size"), [(3, 601), (4, 600)])
def test_resident_enrolled_between_two_openings_joins_at_most_the_later_cohort(
    format_version, expected_size
):
    ledger = start_queries(Ledger(format_version=format_version))
    ledger.commit_entry(entries.NodeRegistered(CERTIFICATES[2]))
    ledger.apply_statement(2, entries.DiariesImported(1, ("choice", "cost")))
    ledger.enrol_residents(2, [600])
    ledger.start_session(2)
    ledger.open_query()
    seal = ledger.create_seal(cohort=np.ones(601, bool))
    assert ledger.apply_entry(seal).error is ErrorCode.INVALID
    late_node_indices = encode_indices(np.zeros(0))
    ledger.commit_entry(ledger.create_seal(late_node_indices=late_node_indices))
    ledger.commit_entry(ledger.create_step())
    finish_queries(ledger)
    assert [step.cohort_size for step in ledger.get_job().steps[-2:]] == [600, expected_size]


def test_operator_change_ends_every_query(ledger):
    ledger.apply_entry(None, Membership(MEMBERS, 2, 0))
    assert (ledger.get_job().queries, set(ledger.spent)) == ([], {10})


def test_queries_overlap_only_after_a_seal():
    ledger = Ledger()
    ledger.submit_job()
    assert open_queries(ledger, 3) == 1
    finish_queries(ledger)
    assert open_queries(ledger, 3) == 3
    ledger.commit_entry(entries.QueryAbandoned(ledger.get_job().query.index, ""))
    assert open_queries(ledger, 3) == 1


@pytest.mark.parametrize(
    ("format_version", "limit", "expected_counts"),
    [(2, 16, [16, 16, 3, 1]), (2, 2, [2, 2, 2, 2]), (1, 16, [1, 1, 1, 1])],
)
def test_queries_in_flight_are_bounded(format_version, limit, expected_counts):
    ledger = Ledger(format_version=format_version)
    jobs = ledger.state.jobs
    jobs.limits = msgspec.structs.replace(jobs.limits, queries_in_flight=limit)
    for job_id in "abcd":
        ledger.submit_job(job_id, 25)
        ledger.run_step(job_id, 1)
    assert [open_queries(ledger, 20, job_id) for job_id in "abcd"] == expected_counts


def test_lowered_allowance_refuses_the_first_query_that_the_open_ones_leave_unfunded(ledger):
    ledger.grant_consent(0, allowance=49)
    ledger.grant_consent(1, allowance=50)
    index = ledger.open_query().index
    finish_queries(ledger)
    assert ledger.spent[:2].tolist() == [40, 50]
    assert ledger.find_participation(0).refusal.index == index
    assert ledger.find_participation(1).refusal is None


def test_revoked_resident_keeps_the_reservation_for_earlier_queries(ledger):
    ledger.revoke_consent(0)
    ledger.open_query()
    assert [query.eligible[0] for query in ledger.get_job().queries] == [True, True, True, False]
    assert ledger.state.jobs.get_reserved_rho_units(0) == 30
    ledger.grant_consent(0, allowance=70)
    ledger.submit_job("second", 40)
    ledger.run_step("second", 40)
    finish_queries(ledger)
    assert ledger.spent[0] == 40
    assert ledger.find_participation(0, "second").refusal


def test_job_that_loses_too_many_residents_fails_only_after_its_paid_step(ledger):
    job = ledger.get_job()
    ledger.commit_entry(ledger.create_seal())
    for resident_index in range(101):
        ledger.revoke_consent(resident_index)
    ledger.open_query(rho_units=10)
    assert [bool(query.seal) for query in job.queries] == [True]
    ledger.commit_entry(ledger.create_step())
    ledger.open_query(rho_units=10)
    assert (job.state, len(job.steps), job.spent_rho_units) == ("failed", 2, 20)
