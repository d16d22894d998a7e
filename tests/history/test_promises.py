"""The short form of `python -m tests.history run`, and the references of tests/README.md."""

import re
from pathlib import Path

from tests.history.checker import check_history
from tests.history.driver import run_faults
from tests.history.faults import GRAY_FAULT_NAMES
from tests.history.history import History

# The recorder's rates for the least duration of a fault. A fault waits only for the reads of jobs,
# and the other schedules can be behind those by under a second.
MIN_READS_PER_FAULT = {"read": 200 * 4, "ready": 10 * 3, "dictionary": 2 * 3}
FAULT_NAMES = (
    "kill_leader",
    "pause_leader",
    "kill_relay",
    "kill_nodes",
    "pause_region",
    "isolate_leader",
    "partition_three_ways",
    "restore_old_operator",
    "wipe_operator",
    "kill_all_operators",
)
IMMEDIATE_RESTART_NAMES = ("wipe_operator", "kill_all_operators")


def test_promises_hold_under_faults(tmp_path):
    directory = tmp_path / "history"
    run_faults(directory, FAULT_NAMES, preset="small", operator_count=5, fault_seconds=4, seed=0)
    history = History.load(directory)
    violations, _ = check_history(history)
    assert not {code: messages[0] for code, messages in violations.items()}
    assert len(history.faults) == len(FAULT_NAMES)
    assert list(history.exports) == history.operators
    assert any(request.outcome == "refused" for request in history.select_requests("revoke"))
    # The recorder skips the reads that its own lag delays, which must not remove the load.
    for fault in history.faults:
        assert fault["hold_intervals"] or fault["name"] in IMMEDIATE_RESTART_NAMES, fault["name"]
        for start, end in fault["hold_intervals"] or [(fault["start"], fault["end"])]:
            for kind, minimum_count in MIN_READS_PER_FAULT.items():
                read_count = sum(start <= r.start <= end for r in history.select_requests(kind))
                assert read_count >= minimum_count, (fault["name"], kind)
    for kind, minimum_count in MIN_READS_PER_FAULT.items():
        assert len(history.select_successes(kind)) >= minimum_count, kind


def test_promises_hold_under_gray_faults(tmp_path):
    directory, names = tmp_path / "history", GRAY_FAULT_NAMES
    run_faults(directory, names, preset="small", operator_count=3, fault_seconds=4, seed=0)
    history = History.load(directory)
    violations, _ = check_history(history)
    assert not {code: messages[0] for code, messages in violations.items()}
    assert len(history.faults) == len(names)


def test_documented_tests_and_checks_exist():
    root = Path(__file__).parents[2]
    source = "".join(path.read_text() for path in root.glob("tests/**/*.py"))
    page = (root / "tests" / "README.md").read_text()
    assert set(re.findall(r"`(test_\w+)`", page)) <= set(re.findall(r"def (test_\w+)", source))
    assert all(f'"{code}"' in source for code in re.findall(r"`((?:P\d|progress)\.\w+)`", page))
