"""Runs the previous release from the repository's history, and skips without that history."""

import shutil
import subprocess
from pathlib import Path

import psutil
import pytest

import choiceledger
from choiceledger.simulation.local.workspace import open_workspace
from tests.cluster.harness import RunningCluster, wait_until
from tests.cluster.population import PURPOSE, write_small_population

RELEASE_COMMIT = "840798c"


def extract_release(directory):
    """Return the directory to put on PYTHONPATH."""
    directory.mkdir()
    archive_path = directory / "release.zip"
    command = ["git", "archive", "--output", archive_path, RELEASE_COMMIT, "src"]
    if not shutil.which("git") or subprocess.call(command, cwd=Path(__file__).parents[2]):
        pytest.skip(f"commit {RELEASE_COMMIT} is not available")
    shutil.unpack_archive(archive_path, directory)
    return directory / "src"


def test_planner_refuses_a_running_operator_of_another_release_and_nothing_is_charged(tmp_path):
    node_source, operator_source = (extract_release(tmp_path / name) for name in ("a", "b"))
    population = write_small_population(tmp_path / "population", node_count=2)
    with open_workspace() as workspace:
        environment = {**workspace.environment, "PYTHONPATH": str(node_source)}
        cluster = RunningCluster(tmp_path / "cluster", population, environment, "--operators", 1)
        cluster.kill_processes("operator-0")
        cluster.environment["PYTHONPATH"] = str(operator_source)
        cluster.start_processes("operator-0")
        cluster.environment["PYTHONPATH"] = str(node_source)

        shutil.rmtree(operator_source)
        shutil.copytree(choiceledger.__path__[0], operator_source / "choiceledger")
        operator = psutil.Process(cluster.layout.get_pid_file("operator-0").find_process().pid)
        [planner] = (child for child in operator.children() if child.cmdline()[-1] == "planner")
        planner.kill()
        arguments = "tabulate", "share choice", "--purpose", PURPOSE, "--epsilon", 5, "--detach"
        job_id = cluster.run_json(*arguments)["job_id"]
        wait_until(lambda: "Another release is installed" in cluster.read_log("operator-0"))
        assert cluster.run_json("consent", "show", "r0")["epsilon_spent"] == 0

        cluster.kill_processes("operator-0")
        cluster.start_processes("operator-0")
        assert cluster.run_json("job", "wait", job_id)["state"] == "finished"
