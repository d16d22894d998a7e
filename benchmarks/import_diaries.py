"""Times `synth` and `node import`, and measures their peak memory.

Usage: python benchmarks/import_diaries.py [--trips 30000 1000000 10000000] [--presets town city]
"""

import argparse
import multiprocessing
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any

LONG_MAPPING = """
modes = {drive = [], transit = [], bike = [], walk = []}
long = {mode = "mode", chosen = "chosen", available = "available", trip_columns = ["rain"]}
"""
TRIPS_PER_RESIDENT = 150
TRIPS_PER_PART = 500_000


def write_inputs(directory: Path, trip_count: int) -> None:
    """Write one node's files. Rows are shuffled within parts of TRIPS_PER_PART trips."""
    import numpy as np
    import pyarrow as pa
    import pyarrow.compute as pc
    import pyarrow.csv
    import pyarrow.parquet

    from choiceledger.simulation.populations import PRESETS
    from choiceledger.simulation.synth import write_population

    spec = replace(
        PRESETS["city"],
        resident_count=trip_count // TRIPS_PER_RESIDENT,
        node_count=max(1, trip_count // TRIPS_PER_PART),
        trip_count=trip_count,
        largest_node_ratio=1,
    )
    write_population(spec, 0, directory, process_count=1)
    residents = pyarrow.csv.read_csv(directory / "residents.csv").drop_columns("node")
    pyarrow.csv.write_csv(residents, directory / "residents.csv")
    (directory / "long.toml").write_text(LONG_MAPPING)

    def convert_to_long(wide: Any) -> Iterator[Any]:
        for mode in ("drive", "transit", "bike", "walk"):
            yield pa.table(
                {
                    "resident_id": wide["resident_id"],
                    "trip_id": np.arange(len(wide)),
                    "mode": pa.repeat(mode, len(wide)),
                    "chosen": pc.equal(wide["choice"], mode),
                    "available": wide[f"available_{mode}"],
                    "time": wide[f"time_{mode}"],
                    "rain": wide["rain"],
                }
            )

    writers: dict[str, Any] = {}
    for path in sorted((directory / "diaries").iterdir()):
        wide = pyarrow.parquet.read_table(path)
        wide = wide.take(np.random.default_rng(0).permutation(len(wide)))
        long = pa.concat_tables(convert_to_long(wide))
        for name, table in {"wide.csv": wide, "wide.parquet": wide, "long.csv": long}.items():
            if name not in writers:
                is_csv = name.endswith(".csv")
                writer_type = pyarrow.csv.CSVWriter if is_csv else pyarrow.parquet.ParquetWriter
                writers[name] = writer_type(directory / name, table.schema)
            writers[name].write_table(table)
    for writer in writers.values():
        writer.close()


def measure_command(*arguments: object) -> tuple[float, float]:
    """Run choiceledger, and return its wall time in seconds and its peak resident MiB."""
    command = [sys.executable, "-m", "choiceledger", *map(str, arguments)]
    start = time.perf_counter()
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, command)
    return time.perf_counter() - start, usage.ru_maxrss / 1024


def print_row(name: str, runs: list[tuple[float, float]]) -> None:
    seconds, peak_mib = zip(*runs, strict=True)
    print(
        f"| {name} | {statistics.median(seconds):.1f} | {max(seconds):.1f} | {max(peak_mib):.0f} |",
        flush=True,
    )


def measure_imports(directory: Path, trip_count: int, repeat_count: int) -> None:
    # A child inherits its parent's peak memory, so the parent must never hold the data.
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        pool.submit(write_inputs, directory, trip_count).result()
    node = directory / "node"
    common = ["--residents", directory / "residents.csv", "--link-address", "localhost:8443"]
    # Name -> (whether it starts from an empty node, arguments).
    cases: dict[str, tuple[bool, list[object]]] = {
        "long CSV": (True, [directory / "long.csv", "--mapping", directory / "long.toml"]),
        "wide CSV": (True, [directory / "wide.csv"]),
        "wide Parquet": (True, [directory / "wide.parquet"]),
        "the same Parquet file again": (False, [directory / "wide.parquet"]),
    }
    runs: dict[str, list[tuple[float, float]]] = {name: [] for name in cases}
    for _ in range(repeat_count):
        for name, (starts_empty, arguments) in cases.items():
            if starts_empty:
                shutil.rmtree(node, ignore_errors=True)
            runs[name].append(measure_command("node", "import", node, *arguments, *common))
    for name, results in runs.items():
        print_row(f"import {trip_count:,} trips, {name}", results)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trips", type=int, nargs="*", default=[30_000, 1_000_000, 10_000_000])
    parser.add_argument("--presets", nargs="*", default=["town", "city", "metro"])
    parser.add_argument("--processes", type=int, default=4, help="for synth")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    print("| Command | Median s | Worst s | Peak MiB |\n|---|---|---|---|")
    for preset in options.presets:
        with tempfile.TemporaryDirectory() as directory:
            arguments = [
                "--preset",
                preset,
                "--output",
                directory,
                "--processes",
                options.processes,
            ]
            runs = [measure_command("synth", *arguments) for _ in range(options.repeats)]
            print_row(f"synth {preset}", runs)
    for trip_count in options.trips:
        with tempfile.TemporaryDirectory() as directory:
            measure_imports(Path(directory), trip_count, options.repeats)


if __name__ == "__main__":
    main()
