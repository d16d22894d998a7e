"""When a job waits for missing nodes, and what it reports about them."""

import dataclasses

import msgspec
import numpy as np
import pytest

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import JobState
from choiceledger.node.presence import PresenceHistory, PresenceRecord
from choiceledger.operator.http.documents.job_documents import create_status
from choiceledger.operator.queries.outages import OUTAGE_WAIT_MS
from choiceledger.protocol.presence import RelayStatus
from choiceledger.queries.node_weights import WeightCalibration
from tests.deterministic import fixtures
from tests.deterministic.actions import start_system, wait_until_finished

DEFAULT_LIMITS = entries.OutageLimits()


@pytest.fixture
def system(monkeypatch, request):
    """By default, each of 30 nodes holds 3.3% of the residents."""
    monkeypatch.setattr(fixtures, "NODE_SIZES", (40,) * getattr(request, "param", 30))
    monkeypatch.setattr(fixtures, "get_residents", fixtures.get_residents.__wrapped__)
    return start_system()


def submit_job(system, step_count=5, is_pipelined=False, **fields):
    submission = system.create_job(step_count, 20_000, is_pipelined=is_pipelined)
    fields.setdefault("outage_limits", DEFAULT_LIMITS)
    system.commit_command(msgspec.structs.replace(submission, **fields))
    return system.get_job(submission.job_id)


def list_warnings(job, prefix):
    return [each for each in create_status(job, b"").warnings if each.startswith(prefix)]


@pytest.mark.parametrize(("first_step", "duration_ms"), [(0, 10_000), (3, 10_000), (19, 130_000)])
def test_regional_outage_costs_only_time(system, first_step, duration_ms):
    job = submit_job(system, 20, is_pipelined=True)
    system.wait_until(lambda: len(job.steps) >= first_step, "step")
    for node in system.nodes[:10]:
        node.pause()
    system.wait_until(lambda: job.state is JobState.PAUSED, "pause", 5000)
    spent_rho_units, commit_index = job.spent_rho_units, system.log.commit_index
    system.run_for(duration_ms)
    assert job.spent_rho_units == spent_rho_units and system.log.commit_index <= commit_index + 2
    assert "33.3% of the eligible residents are on 10 unreachable nodes" in job.reason
    for node in system.nodes[:10]:
        system.run_for(300)
        node.resume()
    step_count = len(job.steps)
    system.wait_until(lambda: len(job.steps) > step_count, "step", 3000)
    wait_until_finished(system, job)
    assert not any(step.unreachable_count for step in job.steps)
    assert not list_warnings(job, "outage")


@pytest.mark.parametrize("system", [50], indirect=True)
def test_frozen_relay_costs_under_two_seconds_beside_a_node_that_stays_away(system):
    system.run_for(40_000)
    system.nodes[-1].pause()
    system.run_for(4000)
    job = submit_job(system, 60, outage_limits=entries.OutageLimits(10, 5))
    system.wait_until(lambda: len(job.steps) >= 5, "fifth step")
    system.nodes[0].relay.pause()
    system.wait_until(lambda: len(job.steps) >= 8, "eighth step", 2000)
    assert job.steps[-1].node_count >= 48


def test_query_that_needs_a_lost_relay_does_not_wait_for_the_other_nodes(system):
    system.run_for(40_000)
    system.draw_scoring_time_ms = lambda node: 8000
    job = submit_job(system)
    system.run_for(1000)
    lost_query = job.query
    system.nodes[0].relay.pause()
    system.wait_until(lambda: job.query and job.query is not lost_query, "next query", 2000)
    system.wait_until(lambda: job.steps, "step")
    assert job.steps[0].node_count == 30


@pytest.mark.parametrize(
    ("has_offline_residents", "expected_share"),
    [(False, 0.067), (True, 0.072)],
)
def test_outage_of_7_percent_waits_once_across_a_failover_and_then_warns(
    system, has_offline_residents, expected_share
):
    """Offline residents whom no history predicts add to the outage's share."""
    if not has_offline_residents:
        record_presence_history(system, 0)
    system.crash(system.nodes[:2])
    job = submit_job(system)
    system.run_for(OUTAGE_WAIT_MS / 2)
    system.find_leader().crash()
    system.run_for(OUTAGE_WAIT_MS / 2 - 1000)
    assert "waits for up to 120 s" in job.reason and not job.spent_rho_units
    system.wait_until(lambda: job.state is JobState.FINISHED, "finished job", 5000)
    [warning] = list_warnings(job, "outage: up to 6.7% of the eligible residents")
    assert "would bias the result by 2.2 times its sampling error" in warning
    assert job.steps[-1].imbalance.outage_share == pytest.approx(expected_share, abs=0.003)
    assert create_status(job, b"").coverage.unreachable == pytest.approx(2 / 30, abs=1e-3)


def test_small_consortium_waits_for_one_node_only_until_it_is_listed_as_absent(system):
    system.nodes[0].crash()
    job = submit_job(system)
    system.run_for(OUTAGE_WAIT_MS - 1000)
    assert job.state is JobState.PAUSED
    system.run_for(6000)
    assert job.state is JobState.FINISHED
    job = submit_job(system)
    system.wait_until(lambda: job.state is JobState.FINISHED, "finished job", 2000)
    assert list_warnings(job, "outage: up to 3.")
    system.nodes[0].start()
    system.wait_until(lambda: not system.promises.reference.registry.absence_times_ms, "return")


@pytest.mark.parametrize("system", [50], indirect=True)
@pytest.mark.parametrize(
    ("delay_ms", "is_leader_replaced"), [(1200, False), (10_000, False), (10_000, True)]
)
def test_present_unreliable_nodes_stand_for_an_absent_one(
    system, monkeypatch, delay_ms, is_leader_replaced
):
    """After the short delay, the paused node is silent, but still counts as ready."""
    for node in system.nodes[:3]:
        node.core.presence_history = PresenceHistory(PresenceRecord(1, 7000, 3000))
        node.core.presence_history.set_residents([""] * len(node.store.residents))
    system.run_for(2000)
    system.nodes[0].pause()
    if is_leader_replaced:
        system.find_leader().crash()
    system.run_for(delay_ms)
    last_weights, compute_node_factors = {}, WeightCalibration.compute_node_factors

    def record_weight(calibration, percent):
        last_weights[percent], _ = factors = compute_node_factors(calibration, percent)
        return factors

    monkeypatch.setattr(WeightCalibration, "compute_node_factors", record_weight)
    wait_until_finished(system, submit_job(system, 2, outage_limits=entries.OutageLimits(10, 5)))
    assert last_weights == pytest.approx({0: 0.98, 30: 1.5 * 0.98}, rel=0.02)


def test_failed_fit_reports_that_its_cohort_changed(system):
    job = submit_job(system, 10, outage_limits=entries.NO_OUTAGE_LIMITS)
    system.wait_until(lambda: job.steps, "step")
    system.crash(system.nodes[:10])
    wait_until_finished(system, job)
    assert not job.estimate.converged and list_warnings(job, "the cohort changed")
    wait_until_finished(system, job := submit_job(system, outage_limits=entries.NO_OUTAGE_LIMITS))
    assert not list_warnings(job, "the cohort changed") and list_warnings(job, "outage")


def test_job_that_waits_for_stragglers_resumes_when_they_recover(system):
    system.draw_scoring_time_ms = lambda node: 3000 if node.node_index < 10 else 10
    job = submit_job(system, timeout_ms=1000)
    system.wait_until(lambda: job.reason.startswith("outage: 33.3%"), "pause")
    system.draw_scoring_time_ms = lambda _: 10
    wait_until_finished(system, job)
    assert not any(step.unreachable_count for step in job.steps)


def test_only_a_shortage_of_nodes_widens_the_noise_margin(system):
    submit_job(system, 1, participation_percent=100)
    system.wait_until(lambda: len(system.list_entries(entries.QueryAbandoned)) > 3, "retries")
    assert {each.minimum_node_count for each in system.list_entries(entries.QueryOpened)} == {30}


@pytest.mark.parametrize("limits", [DEFAULT_LIMITS, entries.NO_OUTAGE_LIMITS])
def test_new_leader_waits_for_a_relay_that_reports_late(system, limits):
    system.filter_message = lambda sender, _recipient, message: (
        sender != "relay-1" or not isinstance(message, RelayStatus)
    )
    system.find_leader().crash()
    job = submit_job(system, 1, outage_limits=limits)
    system.run_for(2000)
    system.filter_message = lambda *_: True
    wait_until_finished(system, job)
    assert job.steps[0].node_count == (30 if limits == DEFAULT_LIMITS else 15)


@pytest.mark.parametrize("limits", [DEFAULT_LIMITS, entries.NO_OUTAGE_LIMITS])
def test_query_waits_for_briefly_silent_nodes_that_it_cannot_spare(system, limits):
    system.run_for(3000)
    system.nodes[0].pause()
    system.run_for(1300)
    job = submit_job(system, 2, outage_limits=limits)
    system.run_for(500)
    system.nodes[0].resume()
    wait_until_finished(system, job)
    assert bool(job.steps[0].unreachable_count) == (limits != DEFAULT_LIMITS)
    assert not system.list_entries(entries.QueryAbandoned)


def test_node_that_declines_the_queries_in_flight_is_awaited_by_the_next(system):
    """After it has reconnected, a node declines every query that a new leader sends again."""
    job, node = (
        submit_job(system, 40, True, outage_limits=entries.NO_OUTAGE_LIMITS),
        system.nodes[0],
    )
    limits = entries.JobLimits(search_quorum_percent=100)
    system.commit_command(entries.JobLimitsSet(entries.JobLimits(), limits, "administrator", 0))
    system.draw_scoring_time_ms = lambda each: 150 if each is node else 100
    system.wait_until(lambda: len(job.unsealed_queries) > 2, "queries in flight")
    system.run_for(20)
    system.find_leader().crash()
    node.core.connect_relay(node.now_ms)
    wait_until_finished(system, job)
    assert {step.node_count for step in job.steps} == {30}


def record_presence_history(system, absent_count):
    """No resident is offline, so that only the nodes' absence counts."""
    for node in system.nodes:
        node.core._presence = None
        record = PresenceRecord(1, 100_000 - absent_count, absent_count)
        node.core.presence_history = PresenceHistory(record)
        node.core.presence_history.set_residents([""] * len(node.store.residents))
    system.run_for(2000)


@pytest.mark.parametrize("system", [150], indirect=True)
def test_nodes_that_fall_silent_together_are_an_outage_across_a_failover(system):
    """Their 2.0% of the residents are below the 3% that the histories predict."""
    record_presence_history(system, 3000)
    system.crash(system.nodes[:3])
    job = submit_job(system, 2)
    system.run_for(20_000)
    system.find_leader().crash()
    system.run_for(OUTAGE_WAIT_MS - 22_000)
    assert job.reason.startswith("outage: 2.0%") and len(job.steps) < 2
    wait_until_finished(system, job)
    assert job.steps[-1].imbalance.outage_share == pytest.approx(3 / 150, abs=0.002)
    assert list_warnings(job, "unusual absence: up to 2.0%")


@pytest.mark.parametrize("system", [150], indirect=True)
def test_nodes_that_fall_silent_apart_cause_no_wait(system):
    record_presence_history(system, 3000)
    for node in system.nodes[:3]:
        node.crash()
        system.run_for(15_000)
    job = submit_job(system, 2)
    system.wait_until(lambda: job.state is JobState.FINISHED, "finished job", 2000)
    assert not job.steps[-1].imbalance.outage_share


@pytest.mark.parametrize("system", [150], indirect=True)
def test_job_waits_for_the_restart_of_a_node_that_is_always_present(system):
    record_presence_history(system, 0)
    system.nodes[0].crash()
    job = submit_job(system, 2)
    system.run_for(10_000)
    assert job.reason.startswith("outage: 0.7%")
    system.nodes[0].start()
    wait_until_finished(system, job)
    assert job.steps[-1].node_count == 150


def test_offline_residents_without_a_history_widen_the_intervals(system):
    for node in system.nodes:
        node.core._presence = lambda count: np.arange(count) % 4 > 0
    wait_until_finished(system, job := submit_job(system, 1))
    assert job.steps[0].imbalance.outage_share == pytest.approx(0.22, abs=0.03)
    assert list_warnings(job, "unusual absence")
    for node in system.nodes:
        resident_ids = [each.resident_id for each in node.store.residents]
        record = PresenceRecord(1, 100_000, 0, dict.fromkeys(resident_ids, 25_000))
        node.core.presence_history = PresenceHistory(record)
    wait_until_finished(system, job := submit_job(system, 1))
    assert not job.steps[0].imbalance.outage_share


@pytest.mark.parametrize(("format_version", "expected"), [(2, "did not widen"), (3, "are widened")])
def test_outage_warning_follows_the_format_of_its_job(system, format_version, expected):
    system.crash(system.nodes[:10])
    wait_until_finished(system, job := submit_job(system, outage_limits=entries.NO_OUTAGE_LIMITS))
    [warning] = list_warnings(dataclasses.replace(job, format_version=format_version), "outage")
    assert expected in warning and "twice" not in warning


def test_change_of_limits_keeps_the_nodes_that_a_job_can_continue_without(system):
    system.crash(system.nodes[:10])
    job = submit_job(system)
    missing_nodes = system.wait_until(lambda: job.missing_nodes, "pause").copy()
    limits = job.outage_limits, entries.OutageLimits(15)
    reference, reasons = system.promises.reference, set()
    change = entries.OutageLimitsSet(job.job_id, "researcher", *limits, b"", keeps_hold=True)
    system.submit_command(system.find_leader(), change)
    for _ in range(3000):
        system.run_for(1)
        reasons.add(reference.jobs.get_job(job.job_id).reason[:8])
        assert job.missing_nodes == missing_nodes
    assert "applying" in reasons and "at most 15% are missing" in job.reason
