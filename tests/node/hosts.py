"""A node directory that tests fill through the importer."""

import contextlib
import functools
import resource
import tomllib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import msgspec
import pyarrow.parquet
import pytest

from choiceledger.dictionary.files import create_dictionary
from choiceledger.dictionary.records import Dictionary
from choiceledger.importer.errors import AmbiguousTripsError
from choiceledger.importer.operations import ImportSummary, import_diaries
from choiceledger.importer.readers.mapping import DiaryMapping
from choiceledger.importer.settings import create_settings
from choiceledger.importer.tables import read_table
from choiceledger.model.data.diaries import Diaries
from choiceledger.node.store.diary_store import DiaryStore
from choiceledger.node.store.exports import ExportedValue, export_diary
from choiceledger.node.store.residents import ResidentRow
from choiceledger.simulation.resident_keys import derive_resident_seed

EXAMPLES = Path(__file__).parents[2] / "examples" / "node-host"
RESIDENTS = [ResidentRow(name, ("planning",), 3.0) for name in ("r001", "r002", "r003")]
APPEND, MERGE, GLOBAL = "append = true\n", "merge = true\n", "global_trip_ids = true\n"

Trips = dict[str, list[dict[str, ExportedValue]]]


def read_diaries(
    paths: Iterable[Path], mapping: DiaryMapping | None = None
) -> tuple[list[str], Diaries]:
    """Return resident identifiers in order of appearance and their diaries, or raise InputError."""
    table = read_table(create_settings(mapping), paths)
    return table.resident_ids, table.diaries


def define_columns(text: str) -> Dictionary:
    """Return a dictionary with the modes bus and car, and the columns that text defines."""
    return create_dictionary({"modes": {"bus": {}, "car": {}}, "columns": tomllib.loads(text)})


@contextlib.contextmanager
def limit_file_size(byte_count: int) -> Iterator[None]:
    """Make the kernel refuse any write beyond byte_count in a file, as a full disk would."""
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (byte_count, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


class Host:
    def __init__(self, directory: Path) -> None:
        directory.mkdir(exist_ok=True)
        self.directory = directory
        self.store = DiaryStore(directory)

    def write_file(self, content: str | bytes | Path, name: str = "diary.csv") -> Path:
        if isinstance(content, Path):
            return content
        path = self.directory / name
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        return path

    def write_parquet(self, columns: dict[str, Any], name: str = "diary.parquet") -> Path:
        pyarrow.parquet.write_table(pyarrow.table(columns), self.directory / name)
        return self.directory / name

    def import_files(
        self, *contents: str | bytes | Path, mapping: str = "", **options: Any
    ) -> ImportSummary:
        paths = [self.write_file(text, f"diary{index}.csv") for index, text in enumerate(contents)]
        options.setdefault("derive_seed", functools.partial(derive_resident_seed, b"secret"))
        return import_diaries(
            self.directory,
            paths,
            options.pop("residents", RESIDENTS),
            mapping=msgspec.convert(
                tomllib.loads(mapping), DiaryMapping, dec_hook=lambda _, text: Path(text)
            ),
            **options,
        )

    def merge_ambiguous_file(self, content: str | Path, message: str) -> ImportSummary:
        """Require that the import fails with message and changes nothing, then merge the file."""
        path, expected = self.write_file(content), self.store.path.read_bytes()
        with pytest.raises(AmbiguousTripsError, match=message):
            self.import_files(path)
        assert self.store.path.read_bytes() == expected
        return self.import_files(path, mapping=MERGE)

    def read_trips(self) -> Trips:
        """Return every diary, with column names in lower case."""
        snapshot = self.store.load_snapshot()
        return {
            resident.resident_id: [
                {name.lower(): value for name, value in trip.items()}
                for trip in export_diary(snapshot, resident.resident_id)
            ]
            for resident in snapshot.residents
        }

    def read_column(self, name: str) -> list[ExportedValue]:
        return [trip[name] for trips in self.read_trips().values() for trip in trips]


PHONE_MAPPING = """
    keep = ["date", "time", "licence", "note"]
    locations = {origin = ["x0", "y0"], destination = ["x1", "y1"]}
    modes = {drive = "car", transit = "bus"}
    zones = "zones.geojson"
    skims = "skims.toml"
"""
