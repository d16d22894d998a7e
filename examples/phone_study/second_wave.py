"""Simulate the phone preset's second wave, six months after the transit agency halved the waits.

    python examples/phone_study/second_wave.py phone wave-2

The residents keep their attributes and tastes, and make new trips. A new version of the app writes
them, with departures in milliseconds since 1970 and WKT points.
"""

import argparse
import shutil
import tomllib
from pathlib import Path

import h5py
import numpy as np
import pandas as pd
import pyarrow as pa
import tomli_w

from choiceledger.simulation.synthetic.phone_files import ATTRIBUTE_COLUMNS, create_phone_trips
from choiceledger.simulation.synthetic.phone_model import PHONE_MODEL

DELAY, TIME_ZONE = pd.Timedelta(weeks=28), "America/Denver"
MODES = np.array([alternative.name for alternative in PHONE_MODEL.alternatives])


def simulate_trips(resident_ids, trip_counts, seed, node_index):
    """Return one node's trips, with the columns that an import derives."""
    # This repeats the draws with which `synth` gave each resident attributes and tastes.
    generator = np.random.default_rng([seed, 2, node_index])
    first_wave = PHONE_MODEL.draw_columns(generator, trip_counts)
    tastes = {
        name: generator.standard_normal(len(trip_counts))
        for name, coefficient in PHONE_MODEL.coefficients.items()
        if coefficient.distribution
    }
    generator = np.random.default_rng([seed, 4, node_index])
    columns = PHONE_MODEL.draw_columns(generator, trip_counts)
    columns |= {name: first_wave[name] for name in ATTRIBUTE_COLUMNS[1:]}
    columns["wait_transit"] = columns["wait_transit"] / 2
    choices = PHONE_MODEL.simulate_utilities(generator, trip_counts, columns, tastes).argmax(axis=0)
    labels = {x: np.take(y, columns[x].astype(int)) for x, y in PHONE_MODEL.labels.items()}
    trips = {"resident_id": np.repeat(resident_ids, trip_counts), "choice": MODES[choices]}
    return pd.DataFrame(trips | columns | labels)


def format_app_export(trips, generator):
    export = create_phone_trips(pa.table(trips), generator).to_pandas()
    departures = (export.pop("departure_time") + DELAY).dt.tz_localize(TIME_ZONE)
    export["started"] = departures.dt.as_unit("ms").astype("int64")
    for end in ("origin", "destination"):
        longitudes, latitudes = (
            export.pop(f"{end}_{x}").astype(str) for x in ("longitude", "latitude")
        )
        export[end] = "POINT (" + longitudes + " " + latitudes + ")"
    return export


def write_network_files(population, output_directory):
    """Write the new skims, and a mapping for each wave. Both store the departure as `day`."""
    for path in [
        *population.glob("skims*"),
        population / "zones.geojson",
        population / "attributes.csv",
    ]:
        shutil.copy(path, output_directory)
    for path in output_directory.glob("*.omx"):
        with h5py.File(path, "r+") as file:
            file["data/wait_transit"][:] = file["data/wait_transit"][:] / 2
    first = tomllib.loads((population / "mapping.toml").read_text())
    second = first | {
        "columns": first["columns"] | {"day": "started"},
        "locations": {"origin": "origin", "destination": "destination", "departure": "started"},
        "times": {"started": "milliseconds since 1970"},
    }
    first["columns"]["day"] = "departure_time"
    first["skims"] = str((population / "skims.toml").resolve())
    for name, mapping in (("first", first), ("second", second)):
        (output_directory / f"{name}-mapping.toml").write_text(tomli_w.dumps(mapping))


def write_second_wave(population, output_directory, seed=0):
    """Return all simulated trips. seed is that of `synth`."""
    (output_directory / "diaries").mkdir(parents=True, exist_ok=True)
    write_network_files(population, output_directory)
    all_trips = []
    for index, path in enumerate(sorted((population / "diaries").iterdir())):
        counts = pd.read_parquet(path).groupby("resident_id").size()
        all_trips.append(trips := simulate_trips(counts.index, counts.to_numpy(), seed, index))
        export = format_app_export(trips, np.random.default_rng([seed, 5, index]))
        export.to_csv(output_directory / "diaries" / f"{path.stem}.csv", index=False)
    return pd.concat(all_trips)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("population", type=Path, help="from `synth --preset phone`")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=0, help="that of `synth`")
    write_second_wave(**vars(parser.parse_args()))
