"""Once a node has shown that a forced recovery lost entries, a job is charged for nothing more."""

from msgspec.structs import replace

from choiceledger.ledger import entries
from choiceledger.ledger.outcomes import ErrorCode
from tests.ledger.harness import Ledger


def test_rollback_ends_the_open_queries_and_keeps_the_paid_one():
    ledger = Ledger()
    ledger.submit_job("job")
    job = ledger.state.jobs.get_job("job")
    ledger.open_query("job", 1)
    ledger.commit_entry(ledger.create_seal("job"))
    ledger.open_query("job", 1)
    assert len(job.queries) == 2
    ledger.commit_entry(entries.RollbackDetected("node-0", 99))
    ledger.commit_entry(ledger.create_step("job"))
    assert (len(job.steps), job.queries) == (1, [])
    assert ledger.open_query("job", 1).error is ErrorCode.STALE


def test_seal_that_follows_a_rollback_charges_nothing():
    ledger = Ledger()
    ledger.submit_job("job")
    ledger.open_query("job", 1)
    seal = ledger.create_seal("job")
    ledger.commit_entry(entries.RollbackDetected("node-0", 99))
    assert ledger.apply_entry(seal).error is ErrorCode.STALE
    assert not ledger.spent.any()


def test_hold_does_not_count_toward_the_expiry_of_a_continued_job():
    ledger = Ledger()
    ledger.submit_job("job")
    job = ledger.get_job()
    ledger.run_step()
    ledger.commit_entry(entries.RollbackDetected("node-0", 99))
    ledger.commit_entry(entries.JobPaused("job", "the ledger was restored", 1000))
    limits = job.outage_limits
    ledger.commit_entry(entries.OutageLimitsSet("job", "lab", limits, limits, b""))
    ledger.commit_entry(entries.JobPaused("job", "outage", 10**9))
    assert job.paused_at_ms == 10**9


def test_later_proof_of_the_same_rollback_does_not_hold_a_continued_job():
    ledger = Ledger()
    ledger.submit_job("job")
    job, membership = ledger.get_job(), ledger.state.membership
    limits = job.outage_limits
    for recovery_number in (1, 2):
        ledger.apply_entry(None, replace(membership, recovery_count=recovery_number))
        ledger.commit_entry(entries.RollbackDetected("node-0", 99))
        assert job.requires_manual_resume
        ledger.commit_entry(entries.OutageLimitsSet("job", "lab", limits, limits, b""))
        ledger.commit_entry(entries.RollbackDetected("node-1", 99))
        assert not job.requires_manual_resume
