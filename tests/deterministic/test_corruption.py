"""Flipped bits give no wrong step and cost no budget. A process that repeats them is left out."""

import math
from random import Random
from unittest import mock

import msgspec
import numpy as np
import pytest

from choiceledger.ledger import entries
from choiceledger.ledger.faults import FaultKind
from choiceledger.ledger.jobs.records import Job, JobState
from choiceledger.protocol.presence import FaultNotice
from choiceledger.protocol.queries import NodeQuery
from tests.deterministic import bit_flips
from tests.deterministic.bit_flips import SITES, arm_flips
from tests.deterministic.flip_run import run_flip
from tests.deterministic.system import System


def start_system(operator_count: int = 3) -> System:
    system = System(operator_count)
    system.start()
    system.wait_for_nodes(len(system.nodes))
    system.run_for(1000)
    return system


def submit_job(system: System, step_count: int = 6, **changes) -> Job:
    submission = msgspec.structs.replace(system.create_job(step_count), **changes)
    system.commit_command(submission)
    return system.get_job(submission.job_id)


def finish_job(system: System, job: Job) -> None:
    system.wait_until(lambda: job.state is JobState.FINISHED, "finished job", 120_000)
    assert not system.list_entries(entries.QueryVoided)


def break_process(system: System, site_name: str, process_name: str = ""):
    return arm_flips(system, site_name, Random(0), math.inf, process_name=process_name)


def flip_sign(value, _random):
    content = bytearray(value)
    content[7] ^= 128
    return bytes(content) if isinstance(value, bytes) else np.frombuffer(content, value.dtype)


def list_faults(system: System) -> list[tuple[str, str]]:
    return [(each.name, each.kind) for each in system.list_entries(entries.FaultRecorded)]


def get_quarantined_names(system: System) -> frozenset[str]:
    return system.promises.reference.faults.quarantined_names


@pytest.mark.parametrize("seed", range(2 * len(SITES)))
def test_one_flipped_bit_gives_the_right_sums_at_no_cost(seed):
    assert run_flip(seed).lost_rho_units == 0


@pytest.mark.parametrize("site_name", ["node: clipped sum", "relay: received answer"])
def test_answer_is_repeated_after_one_fault(site_name):
    system = start_system()
    with arm_flips(system, site_name, Random(0)):
        finish_job(system, job := submit_job(system))
    assert {step.node_count for step in job.steps} == {len(system.nodes)}
    assert not system.list_entries(entries.QueryAbandoned)
    assert len(list_faults(system)) == 1
    assert not get_quarantined_names(system)


def test_faulty_node_is_absent_until_an_administrator_reinstates_it(caplog):
    system = start_system()
    with break_process(system, "node: packed words", "node-0"):
        job = submit_job(system, outage_limits=entries.OutageLimits())
        system.wait_until(lambda: job.state is JobState.PAUSED, "pause")
        system.run_for(5000)
    assert list_faults(system) == [("node-0", FaultKind.ANSWER)] * 2
    assert get_quarantined_names(system) == {"node-0"}
    assert job.reason.startswith("outage") and not job.spent_rho_units
    node_messages = [each.message for each in caplog.records if each.name.endswith("node.core")]
    assert any("consortium reinstate node-0" in each for each in node_messages)
    system.commit_command(entries.QuarantineEnded("node-0", 2, "administrator", 0))
    finish_job(system, job)
    assert {step.node_count for step in job.steps} == {len(system.nodes)}


def test_quarantine_outlasts_a_failover_and_a_restart_and_ends_by_itself():
    system, notices = start_system(), []
    with break_process(system, "node: packed words", "node-4"):
        finish_job(system, submit_job(system))
    for process in (system.wait_for_leader(), system.nodes[4]):
        process.crash()
        process.start()
    system.filter_message = lambda _, recipient, message: (
        not isinstance(message, FaultNotice) or not notices.append(recipient)
    )
    finish_job(system, job := submit_job(system))
    assert {step.node_count for step in job.steps} == {len(system.nodes) - 1}
    for process in system.processes:
        process.tick_interval_ms = max(process.tick_interval_ms, 100)
    system.run_for(65_000)
    assert "node-4" in notices and get_quarantined_names(system) == {"node-4"}
    for operator in system.members:
        operator.clock_offset_ms = 600_000
    system.wait_until(lambda: not get_quarantined_names(system), "end of the quarantine")
    system.wait_for_nodes(len(system.nodes))


@pytest.mark.parametrize("site_name", ["relay: packed sum", "relay: received answer"])
def test_nodes_leave_a_faulty_relay(site_name):
    system = start_system()
    with break_process(system, site_name, "relay-0"):
        finish_job(system, job := submit_job(system))
    assert get_quarantined_names(system) == {"relay-0"}
    assert {node.relay.name for node in system.nodes} == {"relay-1"}
    assert job.steps[-1].node_count == len(system.nodes)


@pytest.mark.parametrize(
    "site_name", ["leader: unmasked sum", "leader: planner's input", "leader: proposed step"]
)
def test_another_leader_makes_the_step_that_a_faulty_one_cannot(site_name):
    system = start_system()
    leader = system.wait_for_leader()
    # The highest bit of the first word is never harmless.
    flip = mock.patch.object(bit_flips, "flip_bit", flip_sign)
    with flip, break_process(system, site_name, leader.name):
        finish_job(system, submit_job(system))
    assert list_faults(system) == [(leader.name, FaultKind.LEADER)] * 2
    assert system.wait_for_leader() is not leader


def test_node_declines_a_query_whose_candidates_were_corrupted():
    """The promise checker would find the sums of other candidates."""
    system = start_system()
    send_message = system.send_message

    def corrupt_query(sender, recipient, message):
        if (
            isinstance(message, NodeQuery)
            and not list_faults(system)
            and recipient.name == "node-0"
        ):
            payload = message.query.payload.replace(b"\0\0\x80\x3f", b"\0\0\x80\x7e", 1)
            assert payload != message.query.payload
            query = msgspec.structs.replace(message.query, payload=payload)
            message = msgspec.structs.replace(message, query=query)
        send_message(sender, recipient, message)

    system.send_message = corrupt_query
    system.promises.record_flip("node-0", "")
    finish_job(system, submit_job(system))
    assert list_faults(system)[0] == ("node-0", FaultKind.TRANSFER)


def test_last_relay_stays_in_use():
    system = start_system()
    system.relays["relay-1"].crash()
    system.run_for(10_000)
    with break_process(system, "relay: packed sum"):
        job = submit_job(system)
        system.wait_until(lambda: get_quarantined_names(system), "quarantine")
    finish_job(system, job)
    assert get_quarantined_names(system) == {"relay-0"}


@pytest.mark.parametrize("operator_count", [3, 5])
@pytest.mark.parametrize("is_leader", [False, True])
def test_other_holders_replace_the_shares_of_a_faulty_mask_worker(operator_count, is_leader):
    system = start_system(operator_count)
    leader = system.wait_for_leader()
    faulty = next(each for each in system.members if (each is leader) == is_leader)
    with break_process(system, "mask worker: sum", faulty.name):
        finish_job(system, submit_job(system, 30))
    assert set(list_faults(system)) == {(faulty.name, FaultKind.MASK_SHARE)}
    assert get_quarantined_names(system) == {faulty.name}
    assert system.wait_for_leader() is not faulty


@pytest.mark.parametrize("faulty_index", range(3))
def test_errors_that_cancel_between_two_shares_blame_no_correct_holder(faulty_index):
    """The flip adds 2**30 to one of the faulty operator's shares and takes it from the other, or
    has the same sign in both, as the masks decide. A reinstatement keeps that operator in use.
    """
    system = start_system()
    name = system.members[faulty_index].name
    flip = mock.patch.object(bit_flips, "flip_bit", lambda w, _: np.r_[w[0] ^ 2**30, w[1:]])
    with flip, break_process(system, "mask worker: sum", name):
        for _ in range(6):
            finish_job(system, submit_job(system, 2))
            system.run_for(500)
            if history := system.promises.reference.faults.histories.get(name):
                system.commit_command(
                    entries.QuarantineEnded(name, history.fault_count, "admin", 0)
                )
    assert set(list_faults(system)) == {(name, FaultKind.MASK_SHARE)}


def test_paid_query_waits_for_the_only_other_holder_of_a_key():
    system = start_system()
    leader = system.wait_for_leader()
    faulty, absent = (each for each in system.members if each is not leader)
    absent.pause()
    # Unlike a random bit, the one at 2**30 is never among those that packing drops.
    flip = mock.patch.object(
        bit_flips, "flip_bit", lambda words, _: np.r_[words[0] ^ 2**30, words[1:]]
    )
    with flip, break_process(system, "mask worker: sum", faulty.name):
        job = submit_job(system)
        system.run_for(20_000)
        assert job.query.seal
        assert not system.list_entries(entries.QueryVoided)
        absent.resume()
        finish_job(system, job)


def test_planner_rejects_a_flip_in_the_lowest_bit_of_a_sum():
    def flip_lowest_bit(sums, _random):
        return (sums.view(np.int64) ^ 1).view(np.float64)

    system = start_system()
    with (
        mock.patch.object(bit_flips, "flip_bit", flip_lowest_bit),
        arm_flips(system, "leader: planner's input", Random(0), 1, 0, system.find_leader().name),
    ):
        finish_job(system, submit_job(system))
    assert list_faults(system) == [(system.find_leader().name, FaultKind.LEADER)]
