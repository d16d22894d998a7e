"""Directed sequences for the limits on jobs, the format upgrade and snapshot transfers."""

import pytest

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.rate_limit import ABANDONED_QUERY_BURST_COUNT
from choiceledger.ledger.jobs.records import JobState
from choiceledger.ledger.outcomes import ErrorCode
from choiceledger.operator.messages import ArchiveReply, SnapshotReply
from tests.deterministic import fixtures
from tests.deterministic.actions import start_system, submit_job, wait_until_finished
from tests.deterministic.disk import EMPTY_IMAGE
from tests.deterministic.system import System
from tests.deterministic.system_run import check_progress


def test_timing_queries_and_cancelling_them_is_rate_limited():
    system = start_system()
    for _ in range(ABANDONED_QUERY_BURST_COUNT):
        job = submit_job(system)
        system.wait_until(lambda job=job: job.query, "query")
        system.commit_command(entries.JobCancelled(job.job_id, "researcher", job.updated_at_ms))
    job = submit_job(system)
    system.run_for(10_000)
    assert job.reason.startswith("rate limited")
    assert len(system.list_entries(entries.QueryOpened)) == ABANDONED_QUERY_BURST_COUNT
    wait_until_finished(system, job)


def test_paused_job_expires_but_not_by_one_wrong_clock():
    system, limits = start_system(), entries.JobLimits(pause_timeout_ms=700_000)
    system.commit_command(entries.JobLimitsSet(entries.JobLimits(), limits, "administrator", 0))
    leader = system.find_leader()
    stopped, follower = (operator for operator in system.members if operator is not leader)
    system.crash([stopped, *system.nodes, *system.relays.values()])
    job = submit_job(system)
    system.wait_until(lambda: job.state is JobState.PAUSED, "pause")
    follower.clock_offset_ms = 10**9
    system.run_for(690_000)
    assert job.state is JobState.PAUSED
    system.run_for(20_000)
    assert (job.state, job.reason[:7]) == (JobState.FAILED, "expired")


def test_format_is_upgraded_once_every_operator_reads_it():
    system = System(3, format_version=1)
    old_name = system.members[0].name
    system.outdated_names = {old_name}
    system.start()
    system.commit_command(system.create_revocation(fixtures.SIGNER_IDS[0]))
    system.run_for(1000)
    outcomes = system.submit_command(system.members[1], system.create_job(2))
    system.wait_until(lambda: outcomes, "outcome")
    assert outcomes[0].error is ErrorCode.UPGRADE_REQUIRED
    assert outcomes[0].message.endswith(f"upgrade and start {old_name}")
    system.outdated_names = set()
    check_progress(system)
    assert len(system.list_entries(entries.FormatUpgraded)) == 1


@pytest.mark.parametrize("lost_type", [type(None), SnapshotReply, ArchiveReply])
def test_wiped_operator_copies_a_snapshot_or_else_replays(lost_type):
    system = start_system()
    wait_until_finished(system, submit_job(system))
    wiped = next(operator for operator in system.members if operator is not system.find_leader())
    for operator in system.members:
        if operator is not wiped:
            operator.save_snapshot()
    wiped.restore_disk(EMPTY_IMAGE)
    del wiped.archive
    system.start([wiped])
    system.filter_message = lambda _sender, _recipient, message: not isinstance(message, lost_type)
    system.run_for(7000)
    assert system.promises.counts["snapshot_transfers"] == 1
    assert bool(system.promises.counts["transferred_jobs"]) == (lost_type is not SnapshotReply)
    check_progress(system)
