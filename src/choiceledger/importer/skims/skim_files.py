"""Reads zone-to-zone matrices from an OMX file, or from a table with one row per pair of zones."""

import contextlib
from collections.abc import Collection
from pathlib import Path

import h5py
import hdf5plugin  # noqa: F401  (Registers Blosc and the other filters that OMX writers use.)
import numpy as np
from numpy.typing import NDArray

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.errors import suggest_name
from choiceledger.dictionary.naming import compute_column_key, format_label
from choiceledger.importer.errors import InputError
from choiceledger.importer.readers.table_files import TableFile
from choiceledger.importer.readers.values import ColumnEncoder, ValueParser
from choiceledger.importer.skims.zones import Zones, normalize_zone_id

# Shape (zone_count, zone_count), by origin and then destination; NaN where there is no path.
Matrix = NDArray[np.floating]

_PAIR_KEYS = ("origin", "destination")


def read_matrices(
    path: Path, names: Collection[str] | None, zones: Zones, lookup_name: str | None
) -> dict[str, Matrix]:
    """Return the named matrices, or all for None, with rows and columns in the order of zones."""
    if not h5py.is_hdf5(path):
        return _read_table(path, names, zones)
    try:
        with h5py.File(path) as file:
            return _read_omx(path, file, names, zones, lookup_name)
    except OSError as error:
        raise InputError(f"cannot read {path}: {error}") from None


def _read_omx(
    path: Path,
    file: h5py.File,
    names: Collection[str] | None,
    zones: Zones,
    lookup_name: str | None,
) -> dict[str, Matrix]:
    """An OMX file holds matrices of one shape under /data, and zone numbers under /lookup."""
    datasets = dict(file["data"]) if isinstance(file.get("data"), h5py.Group) else {}
    shapes = {getattr(dataset, "shape", ()) for dataset in datasets.values()}
    shape: tuple[int, ...] = shapes.pop() if len(shapes) == 1 else ()
    if len(shape) != 2 or shape[0] != shape[1]:
        raise InputError(f"{path} is not an OMX file with square matrices of one shape under /data")
    positions = {
        normalize_zone_id(
            zone_id.decode() if isinstance(zone_id, bytes) else str(zone_id)
        ): position
        for position, zone_id in enumerate(_read_lookup(path, file, lookup_name, shape[0]))
    }
    if len(positions) < shape[0]:
        raise InputError(
            f'{path}: the lookup lists a zone twice; name another with lookup = "NAME"'
        )
    _require_zones(path, zones, [zone_id in positions for zone_id in zones.indices])
    order = [positions[zone_id] for zone_id in zones.indices]
    by_key = {compute_name_key(name): dataset for name, dataset in datasets.items()}
    matrices = {}
    for name in datasets if names is None else names:
        dataset = by_key.get(compute_name_key(name))
        if dataset is None or dataset.dtype.kind not in "biuf":
            raise InputError(f"{path} has no matrix {name!r}{suggest_name(name, datasets)}")
        dtype = np.promote_types(dataset.dtype, np.float32)
        matrices[name] = matrix = dataset[:][np.ix_(order, order)].astype(dtype, copy=False)
        # Either the matrix or its NA attribute may have been rounded to float32.
        with np.errstate(over="ignore"), contextlib.suppress(ValueError, TypeError):
            codes = np.asarray(dataset.attrs.get("NA", ())).astype(np.float32)
            matrix[np.isin(matrix.astype(np.float32, copy=False), codes)] = np.nan
    return matrices


def _read_lookup(path: Path, file: h5py.File, name: str | None, size: int) -> list[object]:
    """Return the zone of each row. Without a lookup, zones are numbered from 1."""
    lookups = dict(file.get("lookup", {}))
    if name is None and len(lookups) <= 1:
        if not lookups:
            return list(range(1, size + 1))
        [name] = lookups
    if name not in lookups or lookups[name].shape != (size,):
        raise InputError(
            f'{path}: name the lookup that lists the {size} zones with lookup = "NAME" in the '
            f"skims file; its lookups are {', '.join(lookups) or 'none'}"
        )
    return list(lookups[name][:].tolist())


def _read_table(path: Path, names: Collection[str] | None, zones: Zones) -> dict[str, Matrix]:
    """A pair without a row has no path. Rows of other zones, such as external ones, are ignored."""
    table = TableFile(path, _PAIR_KEYS[0])
    if names is None:
        names = [name for key, name in table.column_names.items() if key not in _PAIR_KEYS]
    table.require_columns([*_PAIR_KEYS, *names])
    zone_count = len(zones.indices)
    parser = ValueParser(table.delimiter, missing_values=("inf", "infinity", "-inf", "-infinity"))
    matrices = {name: np.full((zone_count, zone_count), np.nan) for name in names}
    has_row = np.zeros((zone_count, zone_count), np.bool_)
    for batch in table.read_batches():
        origins, destinations = (
            batch.get_cells(key)
            .parse_numbers(lambda text: zones.indices.get(normalize_zone_id(text), -1))
            .astype(np.intp)
            for key in _PAIR_KEYS
        )
        is_known = (origins >= 0) & (destinations >= 0)
        batch, pairs = batch.select_rows(is_known), (origins[is_known], destinations[is_known])
        is_repeated, has_row[pairs] = has_row[pairs], True
        for name, matrix in matrices.items():
            cells, encoder = batch.get_cells(compute_column_key(name)), ColumnEncoder()
            values = encoder.encode_cells(cells, parser)
            if encoder.kind not in (None, "number"):
                raise InputError(f"{cells.locate_cell(np.isnan(values).argmin())}: not a number")
            matrix[pairs] = np.where(is_repeated, matrix[pairs], values)
            for index in np.flatnonzero(~np.isclose(matrix[pairs], values, 0, 0, True))[:1]:
                raise InputError(
                    f"{cells.locate_cell(index)}: another row has the same origin and destination, "
                    "but another value; give each period its own file or columns"
                )
    _require_zones(path, zones, [row.any() for row in has_row | has_row.T])
    return dict(matrices)


def _require_zones(path: Path, zones: Zones, is_present: list[bool]) -> None:
    if not all(is_present):
        zone_id = format_label(list(zones.indices)[is_present.index(False)])
        raise InputError(
            f"{path} has no zone {zone_id!r}, which {zones.path} has; check zone_id and lookup in "
            "the skims file"
        )
