"""The rules that turn operators' states and counts into a health, and its log."""

import dataclasses
import logging

import pytest

from choiceledger.api.health import Observation, OperatorState, assess_health
from choiceledger.api.status import NodeReport
from choiceledger.operator.http.health_log import HealthLog

DAY_MS = 86_400_000
NO_JOBS = {"running": 0, "paused": 0, "stalled": 0}


def assess_states(states="ready ready ready", **changes):
    """The operators are named a, b, c and so on."""
    observation = Observation(
        time_ms=0,
        operator_states=dict(zip("abcde", map(OperatorState, states.split()), strict=False)),
        certificate_expiry_times_ms={"a": 300 * DAY_MS},
        relay_count=2,
        registered_node_count=40,
        ready_node_count=40,
        slow_node_count=0,
        outdated_node_count=0,
        outdated_names=(),
        ready_resident_count=20_000,
        job_counts=NO_JOBS,
    )
    return assess_health(dataclasses.replace(observation, **changes))


@pytest.mark.parametrize(
    ("states", "expected_state", "expected_code", "expected_stoppable"),
    [
        ("ready", "healthy", None, ""),
        ("ready ready ready", "healthy", None, "abc"),
        ("ready ready catching_up", "degraded", "operator_not_ready", "c"),
        ("ready ready ready ready unreachable", "degraded", "operator_unreachable", "abcd"),
        ("ready ready ready recovering recovering", "degraded", "operator_not_ready", "de"),
        ("ready ready unreachable unreachable unreachable", "down", "no_majority", ""),
        ("no_leader no_leader recovering recovering unreachable", "down", "recovery_blocked", ""),
        ("no_leader recovering recovering", "down", "recovering", ""),
        ("catching_up catching_up catching_up", "down", "catching_up", ""),
        ("no_leader no_leader no_leader", "down", "no_leader", ""),
    ],
)
def test_operator_states(states, expected_state, expected_code, expected_stoppable):
    health = assess_states(states)
    assert health.state == expected_state
    assert next((problem.code for problem in health.problems), None) == expected_code
    assert health.stoppable_operators == tuple(expected_stoppable)


def test_readiness_does_not_outlast_a_leader_that_nobody_hears():
    states, links = "unreachable ready ready ready ready", dict.fromkeys("bcde", tuple("bcde"))
    health = assess_states(states, leader_name="a", links=links)
    assert (health.problems[0].code, health.stoppable_operators) == ("no_leader", ())
    health = assess_states(states, leader_name="a", links=links | {"c": tuple("abcde")})
    assert health.state == "degraded"


def test_missing_nodes_are_said_to_hold_up_jobs():
    assert "A job waits for the others" in assess_states(ready_node_count=20).problems[0].cause


@pytest.mark.parametrize(
    ("changes", "expected_codes"),
    [
        ({"ready_node_count": 38}, []),
        ({"ready_node_count": 35}, ["nodes_missing"]),
        ({"expected_relay_count": 2}, []),
        ({"expected_relay_count": 3}, ["relays_missing"]),
        ({"are_nodes_known": False, "relay_count": 0, "ready_node_count": 0}, ["nodes_unknown"]),
        ({"ready_node_count": 0, "ready_resident_count": 0}, ["too_few_residents"]),
        ({"slow_node_count": 1, "job_counts": NO_JOBS | {"running": 1}}, ["nodes_slow"]),
        ({"overdue_node_count": 1}, []),
        ({"overdue_node_count": 1, "job_counts": NO_JOBS | {"running": 1}}, ["nodes_overdue"]),
        ({"slow_node_count": 1, "job_counts": NO_JOBS | {"running": 1}}, ["nodes_slow"]),
        ({"impairments": {"north": "slow_writes"}}, ["operator_slow_writes"]),
        ({"impairments": {"north": "missing_relays"}}, ["operator_missing_relays"]),
        ({"job_counts": NO_JOBS | {"stalled": 1, "paused": 2}}, ["jobs_stalled", "jobs_paused"]),
        ({"certificate_expiry_times_ms": {"b": 29 * DAY_MS}}, ["certificate_expiring"]),
        ({"outdated_names": ("relay-1",)}, ["mixed_releases"]),
        ({"outdated_node_count": 1}, ["mixed_releases"]),
        ({"has_clock_disagreement": True}, ["clocks_disagree"]),
    ],
)
def test_problems_beside_the_operators(changes, expected_codes):
    health = assess_states(**changes)
    assert [problem.code for problem in health.problems] == expected_codes
    assert health.state == ("degraded" if expected_codes else "healthy")


@pytest.mark.parametrize(
    ("states", "links", "expected_stoppable"),
    [
        ("ready ready ready", {"a": "bc", "b": "a", "c": "a"}, ""),
        ("ready ready ready", {"b": "a"}, ""),
        ("ready ready ready ready ready", {"d": "abc", "e": "abc"}, "abcde"),
        ("ready ready ready ready ready", {"c": "ab", "d": "ab", "e": "ab"}, ""),
    ],
)
def test_operator_may_stop_only_beside_a_connected_majority(states, links, expected_stoppable):
    health = assess_states(states, links=links)
    assert health.stoppable_operators == tuple(expected_stoppable)
    assert [problem.code for problem in health.problems] == ["operators_disconnected"]


def test_log_has_one_line_for_each_lasting_change(caplog):
    caplog.set_level(logging.INFO)
    samples = {
        "-": (assess_states(), []),
        "x": (assess_states(ready_node_count=30), [NodeReport("clinic", "slow", 9, DAY_MS)]),
    }
    health_log = HealthLog()
    for key in "-x--xxx-x---":
        health_log.record_sample(*samples[key])
    assert [message.partition(". ")[0] for message in caplog.messages] == [
        "Problem nodes_missing: Only 30 of 40 data nodes are ready",
        "1 data node is slow: clinic (last heard: 1970-01-02 00:00:00 UTC)",
        "Problem nodes_missing has ended; the consortium is healthy",
        "1 data node is no longer slow: clinic",
    ]


def test_slow_nodes_that_go_missing_are_not_logged_as_recovered(caplog):
    caplog.set_level(logging.INFO)
    health_log = HealthLog()
    for state in ("slow", "slow", "missing", "missing"):
        health_log.record_sample(assess_states(), [NodeReport(n, state, 9, None) for n in "ab"])
    assert caplog.messages == [
        f"2 data nodes are {state}: a (not heard by this leader), b (not heard by this leader)"
        for state in ("slow", "missing")
    ]


@pytest.mark.parametrize(
    ("outdated_names", "job_count", "expected_stoppable"),
    [(("c",), 1, "ab"), (("c",), 0, "abc"), (("b", "c"), 1, "abc"), (("relay-1",), 1, "abc")],
)
def test_last_operator_of_a_release_must_finish_its_jobs(
    outdated_names, job_count, expected_stoppable
):
    job_counts = NO_JOBS | {"running": job_count}
    health = assess_states(outdated_names=outdated_names, job_counts=job_counts)
    assert "".join(health.stoppable_operators) == expected_stoppable
