"""Times `synth` and `node import`, and measures their peak memory.

    python -m benchmarks.compute.import_diaries [--trips 30000 1000000] [--presets town city]

--baseline SRC alternates each import with one by the package in the directory SRC, except
those with --batch. --phone-trips sizes the import of an OpenPATH table with zones and skims.
"""

import argparse
import itertools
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


def write_parts(directory: Path, preset: str, trip_count: int) -> None:
    """Write a population whose diary files are the parts of one node's trips."""
    import pyarrow.csv

    from choiceledger.simulation.synthetic.populations import PRESETS
    from choiceledger.simulation.synthetic.synth import write_population

    spec = replace(
        PRESETS[preset],
        resident_count=trip_count // TRIPS_PER_RESIDENT,
        node_count=max(1, trip_count // TRIPS_PER_PART),
        trip_count=trip_count,
        largest_node_ratio=1,
    )
    write_population(spec, 0, directory, process_count=1)
    residents = pyarrow.csv.read_csv(directory / "residents.csv").drop_columns("node")
    pyarrow.csv.write_csv(residents, directory / "residents.csv")


def write_inputs(directory: Path, trip_count: int) -> None:
    """Write one node's files. Rows are shuffled within parts of TRIPS_PER_PART trips."""
    import numpy as np
    import pyarrow as pa
    import pyarrow.compute as pc
    import pyarrow.csv
    import pyarrow.parquet

    write_parts(directory, "city", trip_count)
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
        narrow = wide.cast(
            pa.schema(
                field.with_type(pa.float32()) if field.type == pa.float64() else field
                for field in wide.schema
            )
        )
        tables = {
            "wide.csv": wide,
            "wide.parquet": wide,
            "float32.parquet": narrow,
            "long.csv": long,
        }
        for name, table in tables.items():
            if name not in writers:
                is_csv = name.endswith(".csv")
                writer_type = pyarrow.csv.CSVWriter if is_csv else pyarrow.parquet.ParquetWriter
                writers[name] = writer_type(directory / name, table.schema)
            writers[name].write_table(table)
    for writer in writers.values():
        writer.close()


def write_phone_inputs(directory: Path, trip_count: int) -> None:
    """Write one node's trips in the layout of OpenPATH's trip table, with zones and skims."""
    import pyarrow as pa
    import pyarrow.compute as pc
    import pyarrow.csv
    import pyarrow.parquet

    write_parts(directory, "phone", trip_count)

    def join_texts(*parts: Any) -> Any:
        return pc.binary_join_element_wise(*(pc.cast(part, pa.string()) for part in parts), "")

    with (directory / "openpath.csv").open("wb") as file:
        for path in sorted((directory / "diaries").iterdir()):
            frame = pyarrow.parquet.read_table(path).to_pandas()
            trips = pa.table(frame.drop_duplicates(["resident_id", "departure_time"]))
            columns = {
                "user_id": trips["resident_id"],
                "start_fmt_time": join_texts(trips["departure_time"], "-07:00"),
                "mode_confirm": trips["mode"],
            }
            for name, end in (("start", "origin"), ("end", "destination")):
                columns[f"{name}_loc:coordinates"] = join_texts(
                    "(", trips[f"{end}_longitude"], ", ", trips[f"{end}_latitude"], ")"
                )
            options = pyarrow.csv.WriteOptions(include_header=not file.tell())
            pyarrow.csv.write_csv(pa.table(columns), file, options)


def measure_command(*arguments: object, source: Path | None = None) -> tuple[float, float]:
    """Run choiceledger, and return its wall time in seconds and its peak resident MiB."""
    command = [sys.executable, "-m", "choiceledger", *map(str, arguments)]
    start = time.perf_counter()
    environment = os.environ | ({"PYTHONPATH": str(source)} if source else {})
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, env=environment)
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, command)
    return time.perf_counter() - start, usage.ru_maxrss / 1024


def print_row(name: str, runs: list[tuple[float, float]]) -> None:
    seconds, peak_mib = zip(*runs, strict=True)
    print(
        f"| {name} | {statistics.median(seconds):.2f} | {max(seconds):.2f} | {max(peak_mib):.0f} |",
        flush=True,
    )


def measure_imports(
    directory: Path, trip_count: int, repeat_count: int, baseline: Path | None, is_phone: bool
) -> None:
    # A child inherits its parent's peak memory, so the parent must never hold the data.
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        pool.submit(
            write_phone_inputs if is_phone else write_inputs, directory, trip_count
        ).result()
    common = ["--residents", directory / "residents.csv", "--link-address", "localhost:8443"]
    common += ["--dictionary", directory / "dictionary.toml"]
    network = ["--zones", directory / "zones.geojson", "--skims", directory / "skims.toml"]
    # Name -> (whether it starts from an empty node, arguments).
    cases: dict[str, tuple[bool, list[object]]] = {
        "long CSV": (True, [directory / "long.csv", "--mapping", directory / "long.toml"]),
        "wide CSV": (True, [directory / "wide.csv"]),
        "float32 Parquet": (True, [directory / "float32.parquet"]),
        "wide Parquet": (True, [directory / "wide.parquet"]),
        "the same Parquet file again": (False, [directory / "wide.parquet"]),
        "that file in place of its batch": (False, [directory / "wide.parquet", "--batch=default"]),
        "that file as a second batch": (False, [directory / "wide.parquet", "--batch=second"]),
    }
    if is_phone:
        arguments = [directory / "openpath.csv", "--mapping", "openpath", *network]
        cases = {
            "OpenPATH CSV with skims": (True, arguments),
            "the same OpenPATH file again": (False, arguments),
            "that OpenPATH file in place of its batch": (False, [*arguments, "--batch=default"]),
        }
    runs: dict[str, list[tuple[float, float]]] = {}
    for _, (name, (starts_empty, arguments)) in itertools.product(
        range(repeat_count), cases.items()
    ):
        has_batch = any(str(each).startswith("--batch") for each in arguments)
        for source in dict.fromkeys([None, None if has_batch else baseline]):
            node = directory / ("baseline-node" if source else "node")
            if starts_empty:
                shutil.rmtree(node, ignore_errors=True)
            runs.setdefault(f"{name} (baseline)" if source else name, []).append(
                measure_command("node", "import", node, *arguments, *common, source=source)
            )
    for name, results in runs.items():
        print_row(f"import {trip_count:,} trips, {name}", results)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trips", type=int, nargs="*", default=[30_000, 1_000_000, 10_000_000])
    parser.add_argument("--presets", nargs="*", default=["town", "city", "metro"])
    parser.add_argument("--processes", type=int, default=4, help="for synth")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--phone-trips", type=int, nargs="*", default=[1_000_000, 10_000_000])
    parser.add_argument("--baseline", type=Path)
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
    for is_phone, trip_counts in ((False, options.trips), (True, options.phone_trips)):
        for trip_count in trip_counts:
            with tempfile.TemporaryDirectory() as directory:
                measure_imports(
                    Path(directory), trip_count, options.repeats, options.baseline, is_phone
                )


if __name__ == "__main__":
    main()
