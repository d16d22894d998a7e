"""Tests whether step durations tell a researcher which of two diaries a resident has.

    python -m benchmarks.timing.leak --seconds 600 > times.csv
    python -m benchmarks.timing.advantage times.csv

The consortium has one operator and one node, so the target's node is the slowest and no other hides
it. Each round imports the target's diaries in a random order, and runs every case on each. The
output has one row per step. Only documented commands and client methods are used, so PYTHONPATH can
select another release. Use an idle machine: noise hides leaks.
"""

import argparse
import contextlib
import csv
import itertools
import json
import random
import secrets
import subprocess
import sys
import time

import pandas as pd
import psutil

from benchmarks.timing import cases as timing_cases
from choiceledger import Client
from choiceledger.client.errors import JobEndedError
from choiceledger.simulation.local.processes import format_command
from choiceledger.simulation.local.workspace import open_workspace

_NODE_NAME = "target"
_MAPPING_PATH = "population/mapping.toml"
_PURPOSE = "planning"
# A node notices an import within 1.5 s, and then starts a session.
_IMPORT_DELAY_SECONDS = 2


def run_command(workspace, *arguments):
    command = format_command("choiceledger", *arguments)
    options = {"cwd": workspace.directory, "env": workspace.environment}
    result = subprocess.run(command, capture_output=True, text=True, check=False, **options)
    if result.returncode:
        raise RuntimeError(f"{arguments=} failed: {result.stderr}")
    return result.stdout


def start_consortium(workspace, node_kind):
    """Write every version of the node's trips, and start a cluster on the baseline."""
    population = workspace.directory / "population"
    (population / "diaries").mkdir(parents=True)
    for name in timing_cases.TARGET_TRIP_COUNTS:
        path = workspace.directory / f"{name}.parquet"
        timing_cases.create_trips(name, node_kind).to_parquet(path, index=False)
    baseline_path = workspace.directory / f"{timing_cases.BASELINE}.parquet"
    (population / "diaries" / f"{_NODE_NAME}.parquet").hardlink_to(baseline_path)
    (population / "dictionary.toml").write_text(timing_cases.DICTIONARY)
    (workspace.directory / _MAPPING_PATH).write_text(timing_cases.MAPPING)
    residents = pd.read_parquet(baseline_path, columns=["resident_id"]).drop_duplicates()
    residents = residents.assign(node=_NODE_NAME, purposes=_PURPOSE, epsilon_allowance=1e6)
    residents.to_csv(population / "residents.csv", index=False)
    run_command(workspace, "local", "up", "cluster", "--population", population, "--operators", 1)


@contextlib.contextmanager
def run_standalone_node(workspace, node_kind):
    """Replace the cluster's node, which pads as a simulated one, by that of `node run`."""
    [node] = [
        each
        for each in json.loads(run_command(workspace, "local", "status", "cluster", "--json"))[
            "processes"
        ]
        if each["name"] == _NODE_NAME
    ]
    psutil.Process(node["pid"]).terminate()
    time.sleep(_IMPORT_DELAY_SECONDS)
    options = timing_cases.NODE_OPTIONS[node_kind]
    command = format_command("choiceledger", "node", "run", node["directory"], *options)
    with subprocess.Popen(command, env=workspace.environment, stdout=sys.stderr) as process:
        try:
            yield
        finally:
            process.terminate()


def import_diary(workspace, diary_name):
    paths = f"cluster/data/{_NODE_NAME}", f"{diary_name}.parquet"
    run_command(workspace, "node", "import", *paths, "--replace", "--mapping", _MAPPING_PATH)
    time.sleep(_IMPORT_DELAY_SECONDS)


def time_steps(client, case):
    """Run one job, and return the milliseconds that the operator reports for each step."""
    job_id = secrets.token_hex(8)
    run_job = getattr(client, case.method)
    # A job whose filter keeps too few residents fails, but only after its first step.
    with contextlib.suppress(JobEndedError):
        run_job(**case.arguments, job_id=job_id, purpose=_PURPOSE, epsilon=case.epsilon)
    steps = client.get_steps(job_id)
    cohort_sizes = {step.cohort_size for step in steps}
    if cohort_sizes != {timing_cases.OTHER_RESIDENT_COUNT + 1}:
        raise RuntimeError(f"unexpected {cohort_sizes=} in {client.get_job(job_id)}")
    times = [0, *(step.wall_seconds for step in steps)]
    return [round(1000 * (stop - start), 3) for start, stop in itertools.pairwise(times)]


def measure_round(workspace, client, diary_names, case_names):
    """Yield (diary, case, step, milliseconds). All diaries get the same sequence of jobs."""
    jobs = [name for name in case_names for _ in range(timing_cases.CASES[name].job_count)]
    random.shuffle(jobs)
    for diary_name in random.sample(diary_names, len(diary_names)):
        import_diary(workspace, diary_name)
        for name in jobs:
            for step, duration_ms in enumerate(time_steps(client, timing_cases.CASES[name]), 1):
                yield diary_name, name, step, duration_ms


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    cases, (baseline, *diaries) = list(timing_cases.CASES), timing_cases.TARGET_TRIP_COUNTS
    parser.add_argument("--seconds", type=float, default=600, help="start no round after this time")
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases)
    parser.add_argument("--diaries", nargs="+", choices=diaries, default=diaries)
    parser.add_argument("--node", choices=timing_cases.OTHER_TRIP_COUNTS, default="single")
    arguments = parser.parse_args()
    deadline, diary_names = time.monotonic() + arguments.seconds, [baseline, *arguments.diaries]
    writer = csv.writer(sys.stdout)
    writer.writerow(["round", "diary", "case", "step", "duration_ms"])
    with open_workspace() as workspace:
        start_consortium(workspace, arguments.node)
        with (
            run_standalone_node(workspace, arguments.node),
            Client(workspace.directory / "cluster" / "client.toml", progress=False) as client,
        ):
            model, job_id = timing_cases.BASE_MODEL, timing_cases.BASE_FIT_ID
            client.fit(model, job_id=job_id, purpose=_PURPOSE, epsilon=50)
            while time.monotonic() < deadline:
                rows = list(measure_round(workspace, client, diary_names, arguments.cases))
                round_id = f"round-{secrets.token_hex(6)}"
                writer.writerows((round_id, *row) for row in rows)
                sys.stdout.flush()


if __name__ == "__main__":
    main()
