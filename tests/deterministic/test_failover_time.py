"""How much simulated time a fault in mid-job costs."""

import pytest

from tests.deterministic import fixtures
from tests.deterministic.actions import start_system, submit_job
from tests.deterministic.network import NetworkConditions


def start_job_beside_frozen_nodes(monkeypatch):
    monkeypatch.setattr(fixtures, "NODE_SIZES", (*fixtures.NODE_SIZES, 1))
    system = start_system()
    system.network.conditions = NetworkConditions(latency_ms=10)
    system.draw_scoring_time_ms = lambda node: 50
    system.run_for(40_000)
    system.nodes[-1].pause()
    system.run_for(4000)
    job = submit_job(system, step_count=60)
    system.wait_until(lambda: len(job.steps) >= 5, "fifth step")
    return system, job


def kill_leader(system):
    leader = system.find_leader()
    leader.crash()
    system.run_for(system.network.conditions.latency_ms)  # Its last frames precede the closure.
    system.close_links(leader, system.get_followers(leader))


def isolate_leader(system):
    leader = system.find_leader()
    system.partition([leader], [each for each in system.processes if each is not leader])


def freeze_relay(system):
    system.nodes[0].relay.pause()


@pytest.mark.parametrize(
    ("inject_fault", "limit_ms"), [(kill_leader, 600), (isolate_leader, 2000), (freeze_relay, 2000)]
)
def test_fault_delays_a_job_briefly(monkeypatch, inject_fault, limit_ms):
    system, job = start_job_beside_frozen_nodes(monkeypatch)

    def time_ten_steps():
        start_ms, step_count = system.scheduler.now_ms, len(job.steps) + 10
        system.wait_until(lambda: len(job.steps) >= step_count, "ten more steps")
        return system.scheduler.now_ms - start_ms

    normal_ms = time_ten_steps()
    inject_fault(system)
    assert time_ten_steps() - normal_ms < limit_ms
    assert job.steps[-1].node_count == 6


def test_nodes_stay_with_a_relay_whose_stalls_grow_gradually(monkeypatch):
    system, job = start_job_beside_frozen_nodes(monkeypatch)
    relay = system.nodes[0].relay
    for stall_ms in (600, 1100, 1800):
        relay.pause()
        system.run_for(stall_ms)
        relay.resume()
        system.run_for(500)
        assert system.nodes[0].relay is relay
    assert {step.node_count for step in job.steps} == {6}


def test_nodes_leave_a_relay_that_is_cut_off_with_a_minority():
    system = start_system()
    leader, relay = system.find_leader(), system.nodes[0].relay
    follower, minority = system.get_followers(leader)
    system.network.partition([leader.name, follower.name], [minority.name, relay.name])
    system.run_for(5000)
    assert leader.core.get_status().ready_node_count == len(system.nodes)
