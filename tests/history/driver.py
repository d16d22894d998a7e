"""Runs the recorder against a local cluster while injecting faults.

Besides the history, the output directory gets faults.jsonl and every process's log.
"""

import json
import random
import shutil
import subprocess
import sys
import time
import traceback
from collections.abc import Sequence
from pathlib import Path
from typing import TextIO

from choiceledger.simulation.workspace import open_workspace
from tests.cluster.harness import run_command, wait_until
from tests.cluster.population import write_small_population
from tests.history.cluster import FaultyCluster, open_cluster
from tests.history.faults import FAULTS, Scenario
from tests.history.recorder import Workload

# Preset -> (offline fraction, the recorder's options). With nobody offline, the checker requires
# each cohort to be exactly the eligible residents of the nodes that answered.
PRESETS = {
    "small": (0.0, ["--epsilon", 20, *2 * ["--iterations", 100], "--burst-size", 20]),
    "town": (0.03, ["--epsilon", 0.25, *2 * ["--iterations", 200], "--tabulations"]),
    "city": (0.03, ["--epsilon", 1, "--iterations", 100, "--tabulations"]),
}
# Fits must progress while a tenth of the nodes are down.
_OUTAGE_PERCENT = 30
_REPOSITORY_ROOT = Path(__file__).parents[2]


def run_faults(
    output_directory: Path,
    fault_names: Sequence[str],
    *,
    preset: str,
    operator_count: int,
    fault_seconds: float,
    seed: int,
) -> None:
    """Inject fault_names in a random order. The run stops at the first one that fails."""
    output_directory.mkdir(parents=True)
    generator = random.Random(seed)
    offline_fraction, options = PRESETS[preset]
    with open_workspace() as workspace:
        population = _write_population(preset, workspace.directory / "population")
        with (
            open_cluster(workspace, population, operator_count, offline_fraction) as cluster,
            (output_directory / "faults.jsonl").open("w", buffering=1) as log,
        ):
            command = [
                *(sys.executable, "-m", "tests.history", "record"),
                *(cluster.layout.config_path, output_directory.absolute(), *options),
                *("--population", population, "--seconds", 86_400, "--seed", seed),
                *("--offline-fraction", offline_fraction, "--outage-percent", _OUTAGE_PERCENT),
            ]
            recorder = subprocess.Popen(
                list(map(str, command)),
                cwd=_REPOSITORY_ROOT,
                env=workspace.environment,
                start_new_session=True,
            )
            names = generator.sample(fault_names, len(fault_names))
            _inject_faults(
                cluster, names, generator, fault_seconds, log, output_directory / "requests.jsonl"
            )
            recorder.terminate()
            exit_status = recorder.wait()
            shutil.copytree(cluster.layout.directory / "logs", output_directory / "logs")
            assert exit_status == 0, f"the recorder ended with {exit_status=}"


def _wait_for_reads(path: Path, offset: int, start_time: float, fault_seconds: float) -> None:
    """A recorder that lags skips reads, so a fault's record lasts until it has had its share."""

    def count_reads() -> int:
        with path.open("rb") as file:
            file.seek(offset)
            lines = [line for line in file if line.startswith(b'{"kind": "read",')]
        return sum(json.loads(line)["start"] >= start_time for line in lines if line[-1:] == b"\n")

    wait_until(lambda: count_reads() >= Workload.reads_per_second * fault_seconds)


def _write_population(preset: str, directory: Path) -> Path:
    if preset == "small":
        # Some allowances run out in the first jobs, and some residents consent to another purpose.
        return write_small_population(
            directory,
            resident_count=1000,
            node_count=10,
            allowances={index: 10 + index for index in range(40)},
            purposes=dict.fromkeys(range(40, 60), "commercial"),
        )
    result = run_command("synth", "--preset", preset, "--output", directory)
    assert result.returncode == 0, result.stderr
    return directory


def _inject_faults(
    cluster: FaultyCluster,
    fault_names: Sequence[str],
    generator: random.Random,
    fault_seconds: float,
    log: TextIO,
    requests_path: Path,
) -> None:
    scenario = Scenario(cluster, generator, fault_seconds)
    for name in fault_names:
        time.sleep(generator.uniform(0, fault_seconds / 4))  # Any phase of a query may be hit.
        record = {"name": name, "leader": scenario.leader, "term": scenario.term, "error": None}
        offset, record["start"] = requests_path.stat().st_size, time.time()
        try:
            FAULTS[name](scenario)
            _wait_for_reads(requests_path, offset, record["start"], fault_seconds)
            scenario = Scenario(cluster, generator, fault_seconds)
        except AssertionError:
            record["error"] = traceback.format_exc()
        record["end"] = time.time()
        log.write(json.dumps(record) + "\n")
        print(f"{name}: {record['end'] - record['start']:.1f} s", file=sys.stderr)
        if record["error"]:
            return
