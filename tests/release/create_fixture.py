"""Writes a small consortium with an earlier release, and what that release reported.

    cd RELEASE_CHECKOUT && PYTHONPATH=src:. python PATH/create_fixture.py ARCHIVE.tar.xz

The archive's private keys protect nothing: its residents are synthetic. Its certificates are valid
from 10 years before its creation until 30 years after.
"""

import contextlib
import csv
import datetime
import json
import os
import shutil
import sys
import tarfile
from pathlib import Path

from choiceledger import consortium
from choiceledger.ledger.entries import FORMAT_VERSION
from choiceledger.simulation import cluster as cluster_module
from choiceledger.simulation.local import launcher
from choiceledger.simulation.local.workspace import open_workspace
from choiceledger.transport import authority
from tests.cluster.harness import run_command, wait_until
from tests.cluster.population import MODEL_TEXT, PURPOSE, write_small_population

# The genesis entry fixes the ports. These are below the range that other test clusters use.
FIRST_PORT = 10_870
LINKED_RESIDENTS = "resident_id,purposes,epsilon_allowance\nlinked,planning,1000\n"
LINKED_DIARY = (
    "resident_id,time_drive,time_transit,cost_drive,cost_transit,choice\nlinked,1,2,2,1,drive\n"
)
POWER_MODEL_TEXT = (
    MODEL_TEXT.replace("b_cost = {}", "b_cost = {}\npower = {}")
    .replace("* time_drive", "* time_drive ** power")
    .replace("* time_transit", "* time_transit ** power")
)


def run_json(*arguments):
    result = run_command(*arguments, "--json")
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def run_job(job_id, *arguments, epsilon=20):
    run_json(*arguments, "--job-id", job_id, "--purpose", PURPOSE, "--epsilon", epsilon)


def launch_cluster():
    authority._BACKDATING = datetime.timedelta(days=3650)
    defaults = consortium.Consortium.issue_credentials.__kwdefaults__
    defaults["lifetime_days"] = authority.AUTHORITY_LIFETIME_DAYS
    for name in ("find_free_ports", "reserve_ports"):
        setattr(cluster_module, name, lambda count: range(FIRST_PORT, FIRST_PORT + count))
    population = write_small_population(
        Path("population"), resident_count=540, node_count=3, allowances={1: 5}, purposes={2: "x"}
    )
    return launcher.launch_cluster(Path("cluster"), population, 3, 0, 0, print)


def create_history(cluster):
    """Commit entries of every type that a running consortium has."""
    node_directory = cluster.get_data_directory("node-0")
    Path("residents.csv").write_text(LINKED_RESIDENTS)
    Path("diary.csv").write_text(LINKED_DIARY)
    run_json("node", "import", node_directory, "diary.csv", "--residents", "residents.csv")
    run_json("node", "erase", node_directory, "r3")
    with (node_directory / "links.csv").open() as file:
        [link] = [row["link"] for row in csv.DictReader(file)]
    wait_until(lambda: run_command("consent", "show", "--link", link).returncode == 0)

    run_job("fit", "fit", "population/model.toml")
    run_json("consent", "revoke", "r4", "--receipt", "receipts/revocation.json")
    run_json("consent", "revoke", "r5")
    run_json("consent", "grant", "r5", "--epsilon", 900, "--receipt", "receipts/grant.json")
    run_json("consent", "show", "r1", "--receipt", "receipts/record.json")
    run_command("consent", "revoke", "never-enrolled")
    run_json("consortium", "revoke", "former-researcher")
    mixed_text = MODEL_TEXT.replace("asc_transit = {}", 'asc_transit = { distribution = "normal" }')
    Path("population/mixed.toml").write_text(mixed_text)
    run_job("mixed", "fit", "population/mixed.toml", "--start-from", "fit")
    run_job("predict", "predict", "fit", "--set", "cost_transit = 0.8 * cost_transit")
    run_job("elasticities", "elasticities", "fit", "cost_transit")
    run_job("compare", "compare", "fit", "mixed")
    if run_command("tabulate", "--help").returncode == 0:  # 9910925 lacks these commands.
        run_job("tabulate", "tabulate", "count", "share choice", "mean time_drive(0, 2)")
        run_job("screen", "screen", "fit", "--term", "b_far = transit: time_drive > 2")
        run_job("validate", "validate", "fit")
    if FORMAT_VERSION >= 4:  # The earlier archives predate these jobs.
        run_job("calibrate", "calibrate", "fit", "--target", "drive = 0.5; transit = 0.5")
        Path("population/power.toml").write_text(POWER_MODEL_TEXT)
        run_job("power", "fit", "population/power.toml", epsilon=200)
    run_job("tiny", "fit", "population/model.toml", "--iterations", 1, epsilon=0.05)
    launcher.stop_processes([cluster.get_pid_file("node-2").find_process()])
    for job_id in ("cancelled", "paused"):
        run_job(job_id, "fit", "population/model.toml", "--detach")
    wait_until(lambda: run_json("job", "show", "paused")["state"] == "paused")
    run_json("job", "cancel", "cancelled")
    return link


def read_reports(cluster, link):
    run_json("audit", "export", "ledger.export")
    audit = run_json("audit", "verify", "ledger.export")
    job_ids = [job["job_id"] for job in audit["jobs"] if job["job_id"] != "paused"]
    queries = run_command("audit", "queries", "ledger.export", "--job", "fit", "--resident", "r1")
    node_directory = cluster.get_data_directory("node-0")
    return {
        "link": link,
        "jobs": {
            job_id: json.loads(run_command("job", "show", job_id, "--json").stdout)
            for job_id in job_ids
        },
        "residents": {f"r{index}": run_json("consent", "show", f"r{index}") for index in range(6)},
        "receipts": {
            path.name: run_json("consent", "verify", path) for path in Path("receipts").iterdir()
        },
        "audit": audit,
        "queries": [json.loads(line) for line in queries.stdout.splitlines()],
        "store": run_json("node", "status", node_directory),
        "diary": run_json("node", "export", node_directory, "r0"),
    }


def main(archive_path):
    with open_workspace() as workspace, contextlib.chdir(workspace.directory):
        os.environ.update(workspace.environment, CHOICELEDGER_CONFIG="cluster/client.toml")
        os.environ["PYTHONPATH"] = str(Path(consortium.__file__).parents[1])
        Path("receipts").mkdir()
        cluster = launch_cluster()
        reports = read_reports(cluster, create_history(cluster))
        launcher.stop_cluster(cluster)
        Path("expected.json").write_text(json.dumps(reports, indent=1))
        manifest = cluster.manifest_path.read_text()
        cluster.manifest_path.write_text(manifest.replace(f"{workspace.directory}/", ""))
        # Without the diary files, a store that does not open cannot be imported again.
        shutil.rmtree("population/diaries")
        for path in [*Path("cluster").glob("logs/*"), *Path("cluster").glob("run/*.pid")]:
            path.unlink()
        with tarfile.open(archive_path, "w:xz") as archive:
            for name in ("cluster", "population", "receipts", "ledger.export", "expected.json"):
                archive.add(name)


if __name__ == "__main__":
    main(Path(sys.argv[1]).absolute())
