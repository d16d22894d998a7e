"""Quotas, the queue, cancellation by an administrator and the limit on unsealed queries."""

import msgspec
import pytest

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.rate_limit import (
    ABANDONED_QUERY_BURST_COUNT,
    ABANDONED_QUERY_INTERVAL_MS,
)
from choiceledger.ledger.jobs.records import JobState
from choiceledger.ledger.outcomes import ErrorCode
from tests.ledger.harness import Ledger


@pytest.fixture
def ledger():
    return Ledger()


def list_started(ledger):
    return [job.job_id for job in ledger.state.jobs.active.values() if not job.is_queued]


def abandon_query(ledger, job_id="job", time_ms=0):
    outcome = ledger.open_query(job_id, rho_units=1, time_ms=time_ms)
    if outcome.error is None:
        ledger.commit_entry(entries.QueryAbandoned(outcome.index, "timeout"))
    return outcome.error


def test_one_researcher_cannot_take_every_slot(ledger):
    errors = [ledger.submit_job(str(number), rho_units=1).error for number in range(17)]
    assert errors == [None] * 16 + [ErrorCode.TOO_MANY_JOBS]
    ledger.submit_job("other", researcher="other")
    assert list_started(ledger) == ["0", "1", "2", "3", "other"]
    assert ledger.get_job("4").reason.startswith("queued: a researcher's quota")
    assert ledger.open_query("4", rho_units=1).error is ErrorCode.STALE
    ledger.run_step("1", rho_units=1, progress=1.0)
    assert list_started(ledger) == ["0", "2", "3", "4", "other"]
    assert ledger.get_job("4").state is JobState.RUNNING


def submit_backlog(ledger):
    for researcher in "abcd":
        for number in range(16):
            ledger.submit_job(f"{researcher}{number}", rho_units=1, researcher=researcher)


def test_first_job_of_a_researcher_starts_at_once_behind_a_backlog(ledger):
    submit_backlog(ledger)
    ledger.submit_job("small", rho_units=1, researcher="other")
    assert ledger.get_job("small").state is JobState.RUNNING


def test_free_slot_goes_to_the_researcher_with_the_fewest_started_jobs(ledger):
    submit_backlog(ledger)
    for job_id in ("a0", "b0", "c0"):
        ledger.run_step(job_id, rho_units=1, progress=1.0)
    assert "".join(job_id[0] for job_id in list_started(ledger)) == "aaabbbcccddd"


def submit_batch(ledger):
    """One institution submits as many jobs as it may, under 16 researchers' names."""
    outcomes = (ledger.submit_job(f"{x}", 1, researcher=f"r{x % 16}") for x in range(128))
    return [each.error for each in outcomes]


def test_one_institution_leaves_slots_and_queue_positions_to_others(ledger):
    assert submit_batch(ledger) == [None] * 112 + [ErrorCode.TOO_MANY_JOBS] * 16
    for name in "abc":
        ledger.submit_job(name, rho_units=1, researcher=name, institution=name)
    assert list_started(ledger) == [*map(str, range(14)), "a", "b"]
    ledger.run_step("0", rho_units=1, progress=1.0)
    assert list_started(ledger) == [*map(str, range(1, 14)), "a", "b", "c"]


def test_free_slots_go_to_the_institution_with_the_fewest_started_jobs(ledger):
    for number in range(30):
        ledger.submit_job(str(number), rho_units=1, researcher=f"r{number}")
    for number in range(3):
        ledger.submit_job(f"a{number}", rho_units=1, researcher=f"a{number}", institution="a")
    for job_id in "0123":
        ledger.run_step(job_id, rho_units=1, progress=1.0)
    assert list_started(ledger)[-4:] == ["14", "a0", "a1", "a2"]


def test_batch_leaves_another_institution_its_queries_in_flight(ledger):
    def count_opened_queries(job_id, **fields):
        ledger.submit_job(job_id, rho_units=25, **fields)
        ledger.run_step(job_id, rho_units=1)
        return [ledger.open_query(job_id, rho_units=1).error for _ in range(17)].count(None)

    assert [count_opened_queries(job_id) for job_id in "abc"] == [16, 16, 3]
    assert count_opened_queries("d", researcher="other", institution="other") == 16


def test_format_2_fills_every_slot_and_starts_the_oldest_job():
    ledger = Ledger(format_version=2)
    submit_backlog(ledger)
    ledger.submit_job("small", rho_units=1, researcher="other")
    ledger.run_step("d0", rho_units=1, progress=1.0)
    assert list_started(ledger)[11:] == ["c3", "d1", "d2", "d3", "d4"]


def test_seventeenth_job_queues_until_a_slot_is_free_or_idle(ledger):
    for number in range(17):
        name = f"lab-{number}"
        ledger.submit_job(str(number), rho_units=1, researcher=name, institution=name)
    assert list_started(ledger) == [str(number) for number in range(16)]
    ledger.commit_entry(entries.JobPaused("0", "cohort too small"))
    assert list_started(ledger) == [str(number) for number in range(1, 17)]


@pytest.mark.parametrize(("lost_count", "is_queued"), [(6, False), (7, True)])
def test_job_queues_rather_than_lose_over_one_percent(ledger, lost_count, is_queued):
    for resident_index in range(lost_count):
        ledger.grant_consent(resident_index, allowance=75)
    ledger.submit_job()
    ledger.submit_job("second", rho_units=40)
    assert ledger.get_job("second").is_queued == is_queued
    ledger.run_step(progress=1.0)
    ledger.run_step("second")
    assert ledger.get_job("second").steps[0].cohort_size == 600


def test_job_that_does_not_wait_refuses_reserved_residents_at_no_charge(ledger):
    for resident_index in range(50):
        ledger.grant_consent(resident_index, allowance=75)
    ledger.submit_job()
    assert "not reserved" in ledger.submit_job("large", waits_for_reservations=False).message
    ledger.submit_job("second", rho_units=40, waits_for_reservations=False)
    ledger.run_step("second")
    assert (ledger.spent[7], len(ledger.get_job("second").refused)) == (0, 50)
    assert ledger.get_job("second").context.resident_count == 550


def test_queued_job_fails_uncharged_if_the_allowance_was_spent(ledger):
    ledger.submit_job()
    ledger.submit_job("second")
    ledger.run_step(rho_units=60, progress=1.0)
    job = ledger.get_job("second")
    assert (job.state, job.charged_rho_units) == (JobState.FAILED, 0)
    assert "allowance left" in job.reason


def test_paused_job_that_spent_nothing_yields_its_reservations(ledger):
    ledger.submit_job()
    ledger.commit_entry(entries.JobPaused("job", "cohort too small", 5))
    ledger.open_query()
    late_seal = ledger.create_seal()
    ledger.submit_job("second", researcher="other", time_ms=9)
    assert list_started(ledger) == ["second"]
    assert ledger.get_job("second").context.resident_count == 600
    assert ledger.apply_entry(late_seal).error is ErrorCode.STALE
    ledger.commit_entry(entries.JobPaused("second", "cohort too small"))
    assert list_started(ledger) == ["second"], "two paused jobs displace each other"
    ledger.run_step("second", progress=1.0)
    assert (list_started(ledger), ledger.get_job().paused_at_ms) == (["job"], 5)
    ledger.run_step()
    assert (ledger.get_job().state, ledger.get_job().paused_at_ms) == (JobState.RUNNING, None)


def test_paused_job_that_has_spent_keeps_reservations_until_cancelled(ledger):
    ledger.submit_job()
    ledger.run_step()
    ledger.commit_entry(entries.JobPaused("job", "cohort too small"))
    ledger.submit_job("second", researcher="other")
    assert list_started(ledger) == ["job"]
    assert ledger.apply_entry(entries.JobCancelled("job", "other", 0)).error is ErrorCode.FORBIDDEN
    for reason in ("stalled", "repeated"):
        ledger.commit_entry(entries.JobCancelledByAdministrator("job", "admin", reason, 0))
    assert ledger.get_job().reason == "cancelled by administrator admin: stalled"
    assert list_started(ledger) == ["second"]


def test_raised_quota_starts_jobs_and_a_delayed_change_is_rejected(ledger):
    ledger.state.jobs.limits = first = entries.JobLimits(started_jobs_per_researcher=1)
    for resident_index in range(600):
        ledger.grant_consent(resident_index, allowance=10**9)
    for job_id in "abc":
        ledger.submit_job(job_id, rho_units=entries.MINIMUM_CHARGE_RHO_UNITS)
    second = msgspec.structs.replace(first, started_jobs_per_researcher=2)
    change = entries.JobLimitsSet(first, second, "admin", 0)
    ledger.commit_entry(change)
    assert list_started(ledger) == ["a", "b"]
    ledger.commit_entry(entries.JobLimitsSet(second, entries.JobLimits(), "admin", 0))
    assert ledger.apply_entry(change).error is ErrorCode.VERSION_CONFLICT


def test_revoked_administrator_changes_nothing(ledger):
    ledger.submit_job()
    ledger.commit_entry(entries.CredentialRevoked("admin", "other"))
    for entry in (
        entries.JobCancelledByAdministrator("job", "admin", "", 0),
        entries.JobLimitsSet(entries.JobLimits(), entries.JobLimits(), "admin", 0),
        entries.ConsentFormPublished(0, b"form", "admin"),
    ):
        assert ledger.apply_entry(entry).error is ErrorCode.FORBIDDEN


def test_abandoned_queries_are_rate_limited_per_researcher(ledger):
    for job_id, researcher in (("job", "lab"), ("paying", "lab"), ("other", "other")):
        ledger.submit_job(job_id, rho_units=30, researcher=researcher)
    ledger.run_step("paying")
    times_ms = range(0, 10 * ABANDONED_QUERY_INTERVAL_MS + 1, 1000)
    errors = [abandon_query(ledger, time_ms=time_ms) for time_ms in times_ms]
    assert errors.count(None) == ABANDONED_QUERY_BURST_COUNT + 10
    assert abandon_query(ledger, "other", times_ms[-1]) is None
    errors = [abandon_query(ledger, "paying", times_ms[-1]) for _ in range(2)]
    assert errors == [None, ErrorCode.STALE]


@pytest.mark.parametrize(("step_count", "token_count"), [(0, 1), (3, 4), (25, 20)])
def test_each_sealed_query_returns_one_token_up_to_the_burst(ledger, step_count, token_count):
    ledger.submit_job()
    for _ in range(ABANDONED_QUERY_BURST_COUNT - 1):
        abandon_query(ledger)
    for _ in range(step_count):
        ledger.run_step(rho_units=1)
    assert [abandon_query(ledger) for _ in range(30)].count(None) == token_count


def test_cancelling_open_queries_counts_toward_the_rate_limit(ledger):
    errors = []
    for job_id in map(str, range(ABANDONED_QUERY_BURST_COUNT + 1)):
        ledger.submit_job(job_id)
        errors.append(ledger.open_query(job_id).error)
        ledger.commit_entry(entries.JobCancelled(job_id, "lab", 0))
    assert errors == [None] * ABANDONED_QUERY_BURST_COUNT + [ErrorCode.STALE]


def test_concurrent_jobs_cannot_share_the_last_token(ledger):
    for job_id in ("job", "second"):
        ledger.submit_job(job_id, rho_units=30)
    for _ in range(ABANDONED_QUERY_BURST_COUNT - 1):
        abandon_query(ledger)
    assert [ledger.open_query(each).error for each in ("job", "second")] == [None, ErrorCode.STALE]


@pytest.mark.parametrize("step_count", [0, 1])
def test_cancelling_an_old_query_returns_no_token(ledger, step_count):
    for job_id in ("job", "old"):
        ledger.submit_job(job_id, rho_units=30)
    for _ in range(step_count):
        ledger.run_step("old")
    assert ledger.open_query("old").error is None
    time_ms = 2 * ABANDONED_QUERY_INTERVAL_MS
    for _ in range(ABANDONED_QUERY_BURST_COUNT):
        assert abandon_query(ledger, time_ms=time_ms) is None
    ledger.commit_entry(entries.JobCancelled("old", "lab", time_ms))
    assert abandon_query(ledger, time_ms=time_ms) is ErrorCode.STALE


@pytest.mark.parametrize("wrong_ms", [854_000, 10**12])
def test_query_abandoned_under_a_wrong_clock_does_not_block_the_researcher(ledger, wrong_ms):
    ledger.submit_job()
    assert [abandon_query(ledger, time_ms=time_ms) for time_ms in (wrong_ms, 0, 0)] == [None] * 3


def test_queued_job_sees_the_reservation_of_a_job_that_the_same_entry_started(ledger):
    ledger.submit_job(rho_units=100)
    for job_id, rho_units in (("second", 60), ("third", 60), ("fourth", 40), ("fifth", 40)):
        ledger.submit_job(job_id, rho_units=rho_units)
    assert list_started(ledger) == ["job"]
    ledger.commit_entry(entries.JobFailed("job", "no reason", 0))
    assert list_started(ledger) == ["second", "fourth"]


def test_displaced_job_waits_although_it_was_submitted_not_to_queue():
    ledger = Ledger()
    ledger.submit_job("first", waits_for_reservations=False)
    ledger.commit_entry(entries.JobPaused("first", "outage"))
    ledger.submit_job("second")
    assert ledger.get_job("first").is_queued
    ledger.commit_entry(entries.JobCancelled("second", "lab", 0))
    ledger.run_step("first", progress=1.0)


def test_revocation_of_a_researcher_starts_queued_jobs_at_its_own_time(ledger):
    for resident_index in range(50):
        ledger.grant_consent(resident_index, expires_at_ms=2000)
    ledger.submit_job()
    ledger.run_step()
    ledger.submit_job("second", researcher="other", time_ms=1000)
    ledger.commit_entry(entries.CredentialRevoked("lab", "administrator", 3000))
    assert list_started(ledger) == ["second"]
    assert ledger.get_job("second").context.resident_count == 550
    assert ledger.get_job().updated_at_ms == 3000
