"""Writes the phone preset as an app and a network model would: raw trips, zones and skims."""

import datetime
import json
from collections.abc import Mapping
from pathlib import Path

import h5py
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import shapely
import tomli_w
from numpy.typing import NDArray

from choiceledger.simulation.synthetic.phone_model import GRID_SIZE, create_skims

ATTRIBUTES_FILE_NAME = "attributes.csv"
ATTRIBUTE_COLUMNS = (
    "resident_id",
    "weight",
    "income_group",
    "age_group",
    "has_car",
    "has_children",
)

# Longitude and latitude of the south-west corner, and the size of a zone in degrees.
_CORNER = (-105.1, 39.65)
_ZONE_DEGREES = (0.012, 0.009)
_TIME_ZONE = "America/Denver"
_FIRST_DAY = np.datetime64("2026-03-02")
_DAY_COUNT = 28
# Period -> its spans of local hours with trips. A period lasts until the next one starts.
_PERIOD_HOURS = {"peak": ((7, 9), (16, 18)), "offpeak": ((9, 16), (18, 24))}
_APP_MODES = {"drive": "drove_alone", "transit": "bus", "bike": "bike", "walk": "walk"}
_KEPT_COLUMNS = ["purpose", "rain"]


def create_phone_trips(trips: pa.Table, generator: np.random.Generator) -> pa.Table:
    """Return what an app records, with random points and times in the trips' zones and periods."""
    periods = _index_labels(trips["period"], _PERIOD_HOURS)
    spans = np.array(list(_PERIOD_HOURS.values()))[periods, generator.integers(2, size=len(trips))]
    seconds = generator.integers(*(3600 * spans.T)).astype("timedelta64[s]")
    columns = {
        "resident_id": trips["resident_id"],
        "departure_time": _FIRST_DAY + generator.integers(_DAY_COUNT, size=len(trips)) + seconds,
    }
    for end in ("origin", "destination"):
        offsets = generator.uniform(0.01, 0.99, (len(trips), 2))
        coordinates = _compute_coordinates(trips[end].to_numpy(), offsets)
        columns[f"{end}_longitude"], columns[f"{end}_latitude"] = coordinates.T
    modes = pa.array(_APP_MODES.values()).take(_index_labels(trips["choice"], _APP_MODES))
    return pa.table({**columns, "mode": modes, **{name: trips[name] for name in _KEPT_COLUMNS}})


def write_network_files(directory: Path) -> None:
    """Write zones.geojson, one OMX file per period, skims.toml and mapping.toml."""
    zone_indices = np.arange(GRID_SIZE**2)
    corners = [_compute_coordinates(zone_indices, np.full(2, offset)) for offset in (0.0, 1.0)]
    features = [
        {"type": "Feature", "properties": {"zone": number}, "geometry": box.__geo_interface__}
        for number, box in enumerate(shapely.box(*np.hstack(corners).T), 1)
    ]
    zones_text = json.dumps({"type": "FeatureCollection", "features": features})
    (directory / "zones.geojson").write_text(zones_text, "utf-8")
    for period, matrices in create_skims().items():
        with h5py.File(directory / f"skims-{period}.omx", "w") as file:
            file.attrs["OMX_VERSION"] = np.bytes_("0.2")
            file.attrs["SHAPE"] = np.full(2, len(zone_indices), np.int32)
            file["lookup/zone"] = zone_indices + 1
            for name, matrix in matrices.items():
                file.create_dataset(f"data/{name}", data=matrix, dtype="f4", compression="gzip")
    periods = {
        period: {"start": [datetime.time(hour) for hour, _ in spans], "file": f"skims-{period}.omx"}
        for period, spans in _PERIOD_HOURS.items()
    }
    mapping = {
        "zones": "zones.geojson",
        "skims": "skims.toml",
        "resident_attributes": ATTRIBUTES_FILE_NAME,
        "keep": [*_KEPT_COLUMNS, *ATTRIBUTE_COLUMNS[1:]],
        "columns": {"choice": "mode"},
        "modes": _APP_MODES,
    }
    skims = {"time_zone": _TIME_ZONE, "periods": periods}
    (directory / "skims.toml").write_text(tomli_w.dumps(skims), "utf-8")
    (directory / "mapping.toml").write_text(tomli_w.dumps(mapping), "utf-8")


def _index_labels(values: pa.ChunkedArray, table: Mapping[str, object]) -> NDArray[np.int32]:
    indices: NDArray[np.int32] = pc.index_in(values, pa.array(list(table))).to_numpy()
    return indices


def _compute_coordinates(
    zone_indices: NDArray[np.number], offsets: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return longitudes and latitudes. offsets are fractions of a zone from its south-west."""
    rows, columns = np.divmod(zone_indices, GRID_SIZE)
    positions: NDArray[np.float64] = np.column_stack([columns, rows]) + offsets
    return (positions * _ZONE_DEGREES + _CORNER).round(6)
