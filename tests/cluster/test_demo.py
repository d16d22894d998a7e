import json
import os
import signal
import subprocess

import psutil
import pytest

from choiceledger.simulation.local.processes import format_command
from tests.cluster.harness import run_command, wait_until


def list_remaining_files(temporary_directory):
    """Return the files in temporary_directory, and the processes whose TMPDIR is within it."""
    processes = [
        process
        for process in psutil.process_iter(["environ"])
        if (process.info["environ"] or {}).get("TMPDIR", "").startswith(str(temporary_directory))
    ]
    return [*temporary_directory.iterdir(), *processes]


def test_demo_recovers_the_generating_values(tmp_path):
    result = run_command("demo", "--json", environment={**os.environ, "TMPDIR": str(tmp_path)})
    assert result.returncode == 0, result.stderr
    assert list_remaining_files(tmp_path) == []
    job = json.loads(result.stdout)
    assert job["state"] == "finished" and job["converged"]
    assert job["parameters"].keys() == job["truth"].keys()
    # Privacy noise cannot be seeded. With 12 honest standard errors, 2.5 is out of its reach.
    assert job["rms_standardized_error"] < 2.5
    assert job["epsilon_spent"] <= 1
    assert 0.95 < job["participation"] < 0.99
    assert job["audit"]["step_count"] == job["step"]


@pytest.mark.parametrize(
    ("signal_number", "phase"), [(signal.SIGINT, "Fitting"), (signal.SIGKILL, "Importing")]
)
def test_interrupted_demo_leaves_nothing(tmp_path, signal_number, phase):
    with subprocess.Popen(
        format_command("choiceledger", "demo", "--iterations", 5000),
        env={**os.environ, "TMPDIR": str(tmp_path)},
        stderr=subprocess.PIPE,
        text=True,
        start_new_session=True,
    ) as demo:
        assert any(phase in line for line in demo.stderr)
        assert list_remaining_files(tmp_path)
        os.killpg(demo.pid, signal_number)
        assert "Traceback" not in demo.stderr.read()
    assert demo.returncode != 0
    if signal_number == signal.SIGKILL:
        wait_until(lambda: not list_remaining_files(tmp_path))
    assert list_remaining_files(tmp_path) == []
