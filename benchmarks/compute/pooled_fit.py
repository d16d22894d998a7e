"""Times `choiceledger pooled` on Parquet files of `metro`'s model, and checks its estimates.

    python benchmarks/compute/pooled_fit.py DIRECTORY [--trips 56000000] [--files 40] [--threads 32]

The population is written to DIRECTORY unless it is there already. Writing is not timed.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from dataclasses import replace
from pathlib import Path

import numpy as np

from choiceledger.simulation.synthetic.populations import PRESETS
from choiceledger.simulation.synthetic.synth import write_population


def write_files(directory: Path, trip_count: int, file_count: int, process_count: int) -> None:
    metro = PRESETS["metro"]
    spec = replace(
        metro,
        resident_count=trip_count * metro.resident_count // metro.trip_count,
        node_count=file_count,
        trip_count=trip_count,
        largest_node_ratio=PRESETS["town"].largest_node_ratio,
    )
    write_population(spec, 0, directory, process_count=process_count)


def time_fit(directory: Path, thread_count: int) -> None:
    command = [sys.executable, "-m", "choiceledger", "pooled", directory / "model.toml"]
    command += [*sorted((directory / "diaries").iterdir()), f"--threads={thread_count}", "--json"]
    load, start_time = os.getloadavg()[0], time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        output = process.stdout.read()
        _, wait_status, usage = os.wait4(process.pid, 0)
    wall_seconds = time.monotonic() - start_time
    if wait_status:
        sys.exit(f"pooled failed with {wait_status=}")
    result, truth = json.loads(output), json.loads((directory / "truth.json").read_text("utf-8"))
    errors = [
        (item["estimate"] - truth[name]) / item["standard_error"]
        for name, item in result["parameters"].items()
    ]
    print(
        f"{result['trip_count']:,} trips, {thread_count} threads, load {load:.1f} at the start: "
        f"{wall_seconds:.0f} s, CPU {usage.ru_utime:.0f} s user and {usage.ru_stime:.0f} s system, "
        f"peak memory {usage.ru_maxrss / 2**20:.1f} GiB\n"
        f"converged {result['converged']} at {result['draw_count']} draws; distance from the "
        f"generating values in standard errors: root mean square "
        f"{np.square(errors).mean() ** 0.5:.2f}, largest {np.abs(errors).max():.2f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--trips", type=int, default=56_000_000)
    parser.add_argument("--files", type=int, default=40)
    parser.add_argument("--threads", type=int, default=32)
    arguments = parser.parse_args()
    if not (arguments.directory / "residents.csv").exists():
        write_files(arguments.directory, arguments.trips, arguments.files, arguments.threads)
    time_fit(arguments.directory, arguments.threads)


if __name__ == "__main__":
    main()
