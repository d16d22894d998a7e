"""A node that is slower than a job's timeout, and one with a full disk and a read-only install."""

import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import choiceledger
from choiceledger.simulation.local.processes import format_command
from tests.cluster.actions import replace_node
from tests.cluster.harness import wait_until
from tests.cluster.population import RESIDENT_COUNT, write_small_population

MOUNT_NAMESPACE_COMMAND = ["unshare", "--map-root-user", "--mount"]


def test_node_slower_than_the_timeout_costs_one_query_and_returns(start_cluster, tmp_path):
    population = write_small_population(tmp_path / "population", resident_count=900, node_count=3)
    cluster = start_cluster(population=population)
    flag_path, directory = tmp_path / "is-slow", cluster.layout.get_data_directory("node-0")
    command = [sys.executable, "-m", "tests.cluster.delayed_node", directory, flag_path]
    replace_node(cluster, "node-0", command, cluster.environment)
    flag_path.touch()
    fit_arguments = cluster.format_fit_arguments(iteration_count=5000)
    fit_arguments += ["--outage-limit", 40, "--outage-tolerance", 40]
    job_id = cluster.run_json(*fit_arguments, "--query-timeout", 5, "--detach")["job_id"]
    assert cluster.wait_for_step(job_id, 10)["cohort_size"] == 600
    nodes = cluster.run_json("status")["nodes"]
    assert [node["name"] for node in nodes if node["state"] == "slow"] == ["node-0"]
    flag_path.unlink()
    cluster.wait_for_cohort(job_id, 900)
    cluster.run_json("job", "cancel", job_id)
    audit = cluster.run_json("audit", "verify", cluster.export_ledger())
    assert audit["effective_entry_counts"]["QueryAbandoned"] == 1


@pytest.mark.skipif(
    not shutil.which("unshare") or subprocess.call([*MOUNT_NAMESPACE_COMMAND, "true"]) != 0,
    reason="needs a private mount namespace",
)
def test_node_answers_and_erases_on_a_full_disk_with_a_read_only_install(start_cluster, tmp_path):
    cluster = start_cluster()
    package, directory = Path(choiceledger.__file__).parent, tmp_path / "node"
    directory.mkdir()
    command = shlex.join(format_command("choiceledger", "node"))
    script = f"""set -e
        mount --bind -o ro {package} {package}
        mount -t tmpfs -o size=64m tmpfs {directory}
        cp -r {cluster.layout.get_data_directory("node-0")}/. {directory}
        (
            until [ -e {tmp_path}/fill ]; do sleep 0.1; done
            cat /dev/zero > {directory}/filler || true
            {command} erase {directory} r0 > {tmp_path}/erasure.txt 2>&1
        ) &
        exec {command} run {directory}
    """
    environment = cluster.environment | dict.fromkeys(("HOME", "XDG_CACHE_HOME"), str(package))
    environment.pop("NUMBA_CACHE_DIR", None)
    replace_node(cluster, "node-0", [*MOUNT_NAMESPACE_COMMAND, "sh", "-c", script], environment)

    output_path = tmp_path / "erasure.txt"
    output_path.touch()
    (tmp_path / "fill").touch()
    assert wait_until(output_path.read_text).startswith("Erased 10 trips of r0")
    job_id = cluster.submit_job(iteration_count=5000)
    cluster.wait_for_cohort(job_id, RESIDENT_COUNT - 1)
    cluster.stop_processes()
    log = cluster.read_log("node-0")
    assert f"Cannot write {directory}/checkpoint.json: No space left on device" in log
    assert "Traceback" not in log
