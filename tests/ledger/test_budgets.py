"""Instalments, base jobs, quotas, shared jobs and suspended nodes."""

import pytest

from choiceledger.consensus.entries import Membership
from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import JobState
from choiceledger.ledger.outcomes import ErrorCode
from tests.ledger.harness import MEMBERS, Ledger


@pytest.fixture
def ledger():
    return Ledger(node_count=3)


def set_quota(ledger, rho_units, institution="Transit"):
    ledger.commit_entry(entries.QuotaSet(institution, 1.0, rho_units, "admin", 0))


def get_usage(ledger):
    return ledger.state.jobs.quotas.sum_usage("transit", ledger.state.jobs.active.values())


def test_jobs_whose_caps_exceed_the_allowance_run_together(ledger):
    for job_id in "abcd":
        ledger.submit_job(job_id, rho_units=1000, instalment_rho_units=10)
        assert not ledger.get_job(job_id).is_queued
    assert [ledger.get_job(x).context.rho_units for x in "abcd"] == [100, 90, 80, 70]
    assert ledger.state.jobs.get_reserved_rho_units(0) == 40
    for job_id in "abcd":
        ledger.run_step(job_id, rho_units=15, progress=1.0)
        assert (ledger.get_job(job_id).steps[0].cohort_size, ledger.spent[0] % 15) == (900, 0)


def test_resident_who_cannot_pay_a_later_instalment_is_refused_and_counted(ledger):
    ledger.grant_consent(0, allowance=9)
    ledger.grant_consent(1, allowance=12)
    ledger.submit_job(rho_units=80, instalment_rho_units=10)
    job = ledger.get_job()
    assert (job.context.rho_units, job.context.resident_count) == (80, 899)
    ledger.run_step(rho_units=8)
    ledger.run_step(rho_units=8)
    assert [(step.cohort_size, step.changed_count) for step in job.steps] == [(899, 0), (898, 1)]
    assert ledger.find_participation(0).refusal.needed_rho_units == 10
    assert ledger.find_participation(1).refusal.index == job.steps[1].opened_index


def test_budget_ends_at_the_reservation_if_another_job_takes_the_rest(ledger):
    ledger.submit_job(rho_units=80, instalment_rho_units=20)
    ledger.run_step(rho_units=18)
    ledger.submit_job("other", rho_units=80)
    job = ledger.get_job()
    assert ledger.open_query(rho_units=10).error is None
    assert (job.queries, job.remaining_rho_units) == ([], 2)
    ledger.run_step(rho_units=2, progress=1.0)
    assert (job.state, len(job.refused), ledger.spent[0]) == (JobState.FINISHED, 0, 20)


def test_job_keeps_the_population_of_its_base_and_counts_the_changes(ledger):
    ledger.revoke_consent(0)
    ledger.submit_job("base", rho_units=20)
    ledger.run_step("base")
    ledger.revoke_consent(1)
    ledger.run_step("base", progress=1.0)
    ledger.grant_consent(0)
    ledger.enrol_residents(0, [5000])
    ledger.submit_job("same", rho_units=10, base_job_id="base")
    ledger.run_step("same", progress=1.0)
    [step] = ledger.get_job("same").steps
    assert (step.cohort_size, step.changed_count) == (898, 1)
    assert ledger.get_job("same").population.joined_count == 2

    ledger.revoke_consent(2)
    ledger.apply_statement(2, entries.DiariesImported(2, ("choice", "cost")))
    assert ledger.state.jobs.count_changes_since(ledger.get_job("same"), 0) == 301
    ledger.submit_job(rho_units=10, base_job_id="same")
    ledger.run_step()
    job = ledger.get_job()
    assert (job.context.base_changed_count, job.steps[0].changed_count) == (302, 302)
    assert job.steps[0].cohort_size == job.context.resident_count == 897


@pytest.mark.parametrize(
    "fields",
    [{"institution": "rail"}, {"purpose": "x"}, {"sample": "holdout"}, {"base_job_id": "active"}],
)
def test_base_job_must_have_ended_and_have_the_same_use(ledger, fields):
    for job_id, progress in (("base", 1.0), ("active", 0.5)):
        ledger.submit_job(job_id, rho_units=20)
        ledger.run_step(job_id, progress=progress)
    outcome = ledger.submit_job(rho_units=10, **{"base_job_id": "base"} | fields)
    assert outcome.error is ErrorCode.FORBIDDEN


def test_quota_counts_earlier_jobs_and_reservations(ledger):
    ledger.submit_job("earlier", rho_units=20)
    ledger.run_step("earlier", progress=1.0)
    set_quota(ledger, 40)
    assert ledger.submit_job("large", rho_units=31).error is ErrorCode.QUOTA_EXCEEDED
    assert ledger.submit_job("rail", rho_units=31, institution="rail").error is None
    for job_id, cost in (("first", 20), ("second", 15), ("third", 25)):
        ledger.submit_job(job_id, rho_units=cost, researcher=job_id)
    assert "reserved the rest of its quota" in ledger.get_job("second").reason
    assert get_usage(ledger) == (10, 20)
    ledger.run_step("first", progress=1.0)
    assert ledger.get_job("second").state is JobState.RUNNING
    assert "would exceed the quota" in ledger.get_job("third").reason
    assert get_usage(ledger) == (20, 15)


def test_lowered_quota_leaves_a_started_job_only_its_reservation(ledger):
    set_quota(ledger, 50)
    ledger.submit_job(rho_units=80, instalment_rho_units=20)
    assert ledger.get_job().context.rho_units == 50
    set_quota(ledger, 0)
    ledger.open_query(rho_units=30)
    assert (ledger.get_job().queries, ledger.get_job().remaining_rho_units) == ([], 20)


def test_usage_outlasts_revocations_moves_voids_forced_recoveries_and_snapshots(ledger):
    set_quota(ledger, 30)
    ledger.submit_job(rho_units=30)
    ledger.run_step()
    index = ledger.open_query(rho_units=20).index
    ledger.commit_entry(ledger.create_seal())
    ledger.apply_entry(None, Membership(MEMBERS, 2, 1))
    ledger.commit_entry(entries.QueryVoided(index, "a vouch"))
    ledger.revoke_consent(0)
    ledger.commit_entry(entries.CredentialRevoked("node-2", "admin"))
    assert ledger.declare_move(2, 1).error is None
    ledger.restore_from_snapshot()
    limits = ledger.get_job().outage_limits
    ledger.commit_entry(entries.OutageLimitsSet("job", "lab", limits, limits, b""))
    assert (ledger.get_job().state, get_usage(ledger)) == (JobState.FAILED, (30, 0))


def test_only_the_owner_shares_a_finished_job_under_an_unambiguous_identifier(ledger):
    def share_job(job_id, researcher):
        return ledger.apply_entry(entries.JobShared(job_id, researcher, "Rail")).error

    ledger.submit_job(rho_units=10)
    assert share_job("job", "lab") is ErrorCode.FORBIDDEN
    ledger.run_step(progress=1.0)
    ledger.submit_job("job@other", rho_units=10, researcher="other")
    ledger.run_step("job@other", progress=1.0)
    assert share_job("job", "other") is ErrorCode.FORBIDDEN
    assert share_job("job@other", "other") is share_job("job@other", "other") is None
    assert share_job("job", "lab") is ErrorCode.FORBIDDEN
    assert ledger.state.jobs.list_shared_jobs("RAIL") == {"job": "job@other"}


def test_suspension_applies_to_the_jobs_that_start_during_it(ledger):
    ledger.submit_job("before", rho_units=10)
    ledger.commit_entry(entries.NodeSuspensionSet("node-2", True, "admin"))
    ledger.submit_job("during", rho_units=10)
    ledger.commit_entry(entries.NodeSuspensionSet("node-2", False, "admin"))
    ledger.submit_job("after", rho_units=10)
    for job_id, expected_size in (("before", 900), ("during", 600), ("after", 900)):
        ledger.run_step(job_id)
        assert ledger.get_job(job_id).steps[0].cohort_size == expected_size
    assert ledger.get_job("during").unexpected_count == 300
