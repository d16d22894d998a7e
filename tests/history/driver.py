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

from choiceledger.simulation.local.workspace import open_workspace
from tests.cluster.harness import run_command
from tests.cluster.population import write_small_population
from tests.history.cluster import FaultyCluster, enable_gray_faults, open_cluster
from tests.history.faults import FAULTS, GRAY_FAULT_NAMES, Scenario
from tests.history.recorder import READ_COUNTER_NAME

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
        if set(fault_names) & set(GRAY_FAULT_NAMES):
            enable_gray_faults(workspace)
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
            read_counter_path = output_directory / READ_COUNTER_NAME
            _inject_faults(cluster, names, generator, fault_seconds, log, read_counter_path)
            recorder.terminate()
            exit_status = recorder.wait()
            shutil.copytree(cluster.layout.directory / "logs", output_directory / "logs")
            assert exit_status == 0, f"the recorder ended with {exit_status=}"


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
    read_counter_path: Path,
) -> None:
    scenario = Scenario(cluster, generator, fault_seconds, read_counter_path)
    for name in fault_names:
        time.sleep(generator.uniform(0, fault_seconds / 4))  # Any phase of a query may be hit.
        record = {"name": name, "leader": scenario.leader, "term": scenario.term, "error": None}
        record |= {"start": time.time(), "hold_intervals": scenario.hold_intervals}
        record["delays_seconds"] = scenario.delays_seconds
        read_count = scenario.count_sent_reads()
        try:
            FAULTS[name](scenario)
            scenario.wait_for_reads(read_count)  # For faults that never call hold_fault.
            scenario = Scenario(cluster, generator, fault_seconds, read_counter_path)
        except AssertionError:
            record["error"] = traceback.format_exc()
        record["end"] = time.time()
        log.write(json.dumps(record) + "\n")
        print(f"{name}: {record['end'] - record['start']:.1f} s", file=sys.stderr)
        if record["error"]:
            return
