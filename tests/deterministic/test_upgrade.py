"""A job of the earlier release is neither continued nor wasted by this one."""

import msgspec
import pytest
from msgspec.structs import replace

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import JobState
from choiceledger.ledger.legacy.format_4 import Format4Rules
from choiceledger.ledger.rules import Rules
from choiceledger.operator import core, peers
from choiceledger.operator.messages import ForwardedCommand, PeerHeartbeat
from tests.deterministic import fixtures, promise_checker
from tests.deterministic.actions import start_system, submit_job, wait_until_finished
from tests.deterministic.restore_run import create_backup
from tests.deterministic.system import System

EARLIER_VERSION = entries.FORMAT_VERSION - 1
FORMAT_1_JOB_ENTRY = (
    entries.JobSubmitted
    | entries.QueryOpened
    | entries.CohortSealed
    | entries.StepCommitted
    | entries.JobPaused
    | entries.JobFailed
    | entries.JobCancelled
    | entries.JobCancelledByAdministrator
)


@pytest.fixture
def earlier_version():
    return EARLIER_VERSION


@pytest.fixture
def system(earlier_version, monkeypatch):
    """Its one job has spent budget in the earlier format, and the leader has just been upgraded."""
    if earlier_version == 1:
        # The random seeds have no job of format 1, so their checker expects none of its entries.
        entry_types = promise_checker._FORMAT_1_ENTRY | FORMAT_1_JOB_ENTRY
        reasons = (*promise_checker._EXPECTED_FAILURE_REASONS, "cancelled by administrator")
        monkeypatch.setattr(promise_checker, "_FORMAT_1_ENTRY", entry_types)
        monkeypatch.setattr(promise_checker, "_EXPECTED_FAILURE_REASONS", reasons)
    # This release's nodes stand in for the earlier one's, and they always send checksums.
    monkeypatch.setattr(Format4Rules, "check_words", Rules.check_words)
    with pytest.MonkeyPatch.context() as patch:
        for module in (entries, core, peers):
            patch.setattr(module, "FORMAT_VERSION", earlier_version)
        patch.setattr(Format4Rules, "command_types", (object,))
        system = System(3, format_version=earlier_version)
        system.start()
        system.wait_for_nodes(len(system.nodes))
        system.job = submit_job(system, step_count=50)
        system.wait_until(lambda: system.job.steps and not system.job.query.seal, "step")
    return system


@pytest.mark.parametrize("earlier_version", [1, 2, 3])
def test_upgrade_waits_until_a_job_that_has_spent_is_cancelled(system, earlier_version):
    job, reference = system.job, system.promises.reference
    system.run_for(500)
    expected = len(job.steps), job.spent_rho_units
    system.run_for(60_000)
    assert (job.state, job.reason[:8]) == (JobState.PAUSED, "upgrade:")
    assert (len(job.steps), job.spent_rho_units) == expected
    assert reference.format_version == earlier_version
    system.commit_command(system.create_revocation(fixtures.SIGNER_IDS[0]))
    system.commit_command(entries.JobCancelledByAdministrator(job.job_id, "administrator", "", 0))
    system.wait_until(lambda: reference.format_version == entries.FORMAT_VERSION, "upgrade")
    wait_until_finished(system, submit_job(system))


@pytest.mark.parametrize("earlier_version", [3, 4])
def test_outage_limits_of_an_earlier_releases_job_can_change_during_the_upgrade(system):
    job = system.job
    limits = job.outage_limits, entries.OutageLimits(40)
    entry = entries.OutageLimitsSet(job.job_id, job.submission.researcher, *limits, b"")
    forwarded = []

    def record_command(_sender_name, _recipient_name, message):
        if isinstance(message, ForwardedCommand):
            forwarded.append(msgspec.msgpack.encode(message.command))
        return True

    system.filter_message = record_command
    follower = system.get_followers(system.find_leader())[0]
    outcomes = system.submit_command(follower, replace(entry, request_id="request"))
    [outcome] = system.wait_until(lambda: outcomes, "outcome")
    assert outcome.error is None and job.outage_limits == limits[1]
    payload = system.log.entries[outcome.index - 1].payload
    assert forwarded == [payload] and len(msgspec.msgpack.decode(payload)) == 9


def test_upgraded_leader_hands_over_to_the_operator_of_the_jobs_release(system):
    old_operator, send_message = system.get_followers(system.find_leader())[-1], system.send_message

    def send_old_heartbeat(sender, recipient, message):
        if isinstance(message, PeerHeartbeat) and sender is old_operator:
            message = replace(message, format_version=EARLIER_VERSION)
        send_message(sender, recipient, message)

    system.send_message = send_old_heartbeat
    system.wait_until(lambda: system.find_leader() is old_operator, "handover", 6000)
    assert system.job.job_id in system.promises.reference.jobs.active


def restore_operators(system):
    system.run_for(1000)
    backup = create_backup(system.find_leader())
    system.crash(system.members)
    for operator in system.members:
        operator.restore_disk(backup)
        operator.start()
        operator.force_recovery([each.name for each in system.members])
    system.run_for(20_000)


@pytest.mark.parametrize("earlier_version", [1, 2, 3])
def test_restored_job_of_a_release_that_ignores_holds_can_only_be_cancelled(system):
    job = system.job
    restore_operators(system)
    expected = len(job.steps), job.spent_rho_units
    system.wait_for_nodes(len(system.nodes))
    system.run_for(60_000)
    assert (len(job.steps), job.spent_rho_units, job.queries) == (*expected, [])
    assert job.requires_manual_resume and job.reason.endswith("; cancel it")
    system.commit_command(entries.JobCancelled(job.job_id, "researcher", 0))
    system.wait_until(lambda: not system.promises.reference.is_legacy, "upgrade")
    wait_until_finished(system, submit_job(system))


def test_leader_whose_package_was_replaced_hands_over():
    system = start_system()
    leader = system.find_leader()
    leader.core.is_code_replaced = True
    for worker in leader.workers.values():
        worker.is_frozen = True
    job = submit_job(system)
    system.wait_until(lambda: job.state is JobState.FINISHED, "finished job", 8000)


@pytest.mark.parametrize(
    ("entry_type", "released_field_count"),
    [
        (entries.ResidentSigned, 4),
        (entries.JobCancelled, 3),
        (entries.JobCancelledByAdministrator, 4),
        (entries.OperatorKeyPublished, 3),
        (entries.NodeRegistered, 1),
        (entries.NodeSigned, 3),
        (entries.JobPaused, 4),
        (entries.JobFailed, 3),
        (entries.CredentialRevoked, 3),
        (entries.OutageLimitsSet, 8),
    ],
)
def test_entries_of_an_upgrade_stay_decodable_by_the_earlier_release(
    entry_type, released_field_count
):
    assert len(entry_type.__struct_fields__) == released_field_count
