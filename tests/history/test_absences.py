"""`P4.ready_node` exempts a query only if it awaited its nodes while they changed relays."""

from types import SimpleNamespace

import numpy as np
import pytest

from tests.history.absences import check_unreachable_nodes
from tests.history.history import Violations

NODE_COUNT = 10
# The log has 100 entries per second, so these polls are at indices 1000 and 1100.
KILL_TIME, MOVED_TIME = 10.5, 11


def is_reported(opened_index, sealed_index, fault_name="kill_relay", one_relay_time=MOVED_TIME):
    """All nodes are ready in every poll. From one_relay_time on, the leader reports one relay."""
    polls = [
        SimpleNamespace(
            start=time,
            end=time + 0.01,
            body={
                "commit_index": 100 * time,
                "role": "leader",
                "relay_count": 1 if time >= one_relay_time else 2,
                "expected_relay_count": 2,
                "ready_node_count": NODE_COUNT,
            },
        )
        for time in range(40)
    ]
    fault = {"name": fault_name, "start": KILL_TIME, "end": 16}
    history = SimpleNamespace(faults=[fault], select_successes=lambda _: polls)
    step = SimpleNamespace(
        entry=SimpleNamespace(index=sealed_index + 5),
        opened_index=opened_index,
        sealed_index=sealed_index,
        absent_counts={"unreachable": 80},
    )
    jobs, violations = {"job": SimpleNamespace(steps=[step])}, Violations()
    replay = SimpleNamespace(columns={"node": np.arange(NODE_COUNT)}, jobs=jobs)
    check_unreachable_nodes(history, replay, violations)
    return "P4.ready_node" in violations


@pytest.mark.parametrize(
    ("opened_index", "sealed_index", "expected"),
    [(990, 1000, True), (990, 1001, False), (1100, 1110, False), (1101, 1110, True)],
)
def test_only_a_query_that_was_open_during_the_move_is_exempt(opened_index, sealed_index, expected):
    assert is_reported(opened_index, sealed_index) == expected


def test_other_faults_exempt_nothing():
    assert is_reported(1050, 1060, fault_name="kill_leader")


def test_poll_of_a_later_fault_exempts_nothing():
    assert is_reported(2000, 2010, one_relay_time=30)
