"""Reads zones from GeoJSON, and finds the zone of each point."""

import threading
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import shapely
from numpy.typing import NDArray

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.errors import suggest_name
from choiceledger.importer.errors import InputError
from choiceledger.model.structure import normalize_label

ZoneId = str | float

_IDENTIFIER_PROPERTIES = ("zone", "zone_id", "taz", "taz_id", "id")


def normalize_zone_id(text: str) -> ZoneId:
    """Return a key under which 7 equals 007 and 7.0, but 1.1 differs from 1.10."""
    key = normalize_label(text)
    return text.strip() if isinstance(key, float) and not key.is_integer() else key


class _Feature(msgspec.Struct):
    geometry: msgspec.Raw
    properties: dict[str, Any] | None = None
    id: str | float | None = None


class _FeatureCollection(msgspec.Struct):
    features: list[_Feature]


class Zones:
    """The polygons of a GeoJSON file. Several features may belong to one zone.

    Args:
        identifier_property: the property that names a feature's zone; None tries common names.

    Attributes:
        indices: normalized zone identifier -> zone index.
    """

    def __init__(self, path: Path, identifier_property: str | None) -> None:
        self.path = path
        try:
            text = path.read_text("utf-8-sig")
            features = msgspec.json.decode(text, type=_FeatureCollection).features
            polygons = shapely.from_geojson([bytes(feature.geometry) for feature in features])
        except (msgspec.DecodeError, UnicodeError, RecursionError, shapely.GEOSException) as error:
            raise InputError(f"{path} is not a GeoJSON FeatureCollection: {error}") from None
        if not features or (shapely.get_dimensions(polygons) != 2).any():
            raise InputError(f"{path} must hold one or more polygons, and no other geometry")
        if not (np.abs(shapely.total_bounds(polygons)) <= [180, 90, 180, 90]).all():
            raise InputError(f"{path} is not in longitude and latitude; export it in EPSG:4326")
        self.indices: dict[ZoneId, int] = {}
        zone_indices = [
            self.indices.setdefault(zone_id, len(self.indices))
            for zone_id in self._read_identifiers(features, identifier_property)
        ]
        self._zone_indices = np.array([*zone_indices, -1])
        self._tree = shapely.STRtree(polygons)
        # Threads that share the zones take turns: a prepared geometry is not thread-safe.
        self._lock = threading.Lock()
        shapely.prepare(self._tree.geometries)

    def locate_points(self, coordinates: NDArray[np.float64]) -> NDArray[np.int64]:
        """Return the zone index of each (longitude, latitude) row, or -1 outside every zone.

        A point on a shared boundary belongs to the first of the features in the file.
        """
        point_indices, candidates = self._tree.query(shapely.points(coordinates))
        with self._lock:
            is_inside = shapely.intersects_xy(
                self._tree.geometries[candidates], coordinates[point_indices]
            )
        features = np.full(len(coordinates), len(self._tree.geometries))
        np.minimum.at(features, point_indices[is_inside], candidates[is_inside])
        return self._zone_indices.take(features)

    def _read_identifiers(self, features: list[_Feature], name: str | None) -> list[ZoneId]:
        tables: list[dict[str, object]] = [
            {compute_name_key(key): value for key, value in (feature.properties or {}).items()}
            for feature in features
        ]
        # A feature's own id is often just its position, so it is used only on request.
        if name and compute_name_key(name) == "id" and "id" not in tables[0]:
            tables = [{"id": feature.id} for feature in features]
        candidates = [compute_name_key(name)] if name else _IDENTIFIER_PROPERTIES
        key = next((key for key in candidates if key in tables[0]), candidates[0])
        for number, table in enumerate(tables, 1):
            if table.get(key) is None:
                raise InputError(
                    f"{self.path}: feature {number} has no property {name or key!r}"
                    f'{suggest_name(key, table)}; name one with zone_id = "PROPERTY" in the skims '
                    "file"
                )
        zone_ids = [normalize_zone_id(str(table[key])) for table in tables]
        spellings: dict[ZoneId, str] = {}
        for zone_id, table in zip(zone_ids, tables, strict=True):
            if isinstance(text := table[key], str) and spellings.setdefault(zone_id, text) != text:
                raise InputError(
                    f"{self.path}: the zones {spellings[zone_id]!r} and {text!r} cannot be told "
                    "apart; rename one, or spell them alike"
                )
        for other in candidates:
            # An id that only numbers the features is common, and no rival to a unique zone.
            is_rival = other != "id" or len(set(zone_ids)) < len(zone_ids)
            other_ids = [normalize_zone_id(str(table.get(other))) for table in tables]
            if is_rival and other in tables[0] and other_ids != zone_ids:
                raise InputError(
                    f"{self.path}: the properties {key!r} and {other!r} differ; name the one that "
                    'the skims use with zone_id = "PROPERTY" in a skims file'
                )
        return zone_ids
