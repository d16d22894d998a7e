"""Writes a population directory."""

import functools
import json
import os
from pathlib import Path
from typing import Literal

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from choiceledger.dictionary.files import DICTIONARY_FILE_NAME, format_dictionary
from choiceledger.errors import ChoiceLedgerError
from choiceledger.node.store.residents import format_csv
from choiceledger.simulation.local.process_pool import map_in_processes
from choiceledger.simulation.synthetic import phone_files
from choiceledger.simulation.synthetic.absence import REGIONS, draw_node_traits
from choiceledger.simulation.synthetic.absence_files import NODES_FILE_NAME
from choiceledger.simulation.synthetic.dictionaries import create_preset_dictionary
from choiceledger.simulation.synthetic.phone_model import draw_phone_columns
from choiceledger.simulation.synthetic.populations import (
    PopulationSpec,
    format_node_name,
    generate_node,
    generate_offline_probabilities,
    generate_residents,
)
from choiceledger.transport.files import write_file_atomically

FileFormat = Literal["parquet", "csv"]

# Below this many trips, starting a process costs more time than it saves.
_MIN_TRIPS_PER_PROCESS = 1_000_000


class SynthError(ChoiceLedgerError):
    """The population cannot be written as requested."""


def write_population(
    spec: PopulationSpec,
    seed: int,
    output_directory: Path,
    node_indices: range | None = None,
    file_format: FileFormat = "parquet",
    process_count: int | None = None,
) -> int:
    """Write the nodes in node_indices (default: all), and return their number of trips.

    residents.csv lists those nodes' residents only. It is written last, so a directory that has it
    is complete.
    """
    node_indices = range(spec.node_count) if node_indices is None else node_indices
    if not 0 <= node_indices.start < node_indices.stop <= spec.node_count:
        raise SynthError(
            f"nodes {node_indices.start}:{node_indices.stop} is not a non-empty range "
            f"within 0:{spec.node_count}"
        )
    paths = [
        output_directory / "diaries" / f"{format_node_name(index)}.{file_format}"
        for index in node_indices
    ]
    _prepare_directory(spec, output_directory, paths)

    write_node = functools.partial(_write_node, spec, seed)
    expected_trip_count = spec.trip_count * len(node_indices) // spec.node_count
    process_count = min(
        process_count or os.cpu_count() or 1, expected_trip_count // _MIN_TRIPS_PER_PROCESS
    )
    results = map_in_processes(write_node, node_indices, paths, process_count=process_count)
    trip_counts, attribute_tables = zip(*results, strict=True)

    if _has_phone_diaries(spec):
        phone_files.write_network_files(output_directory)
        attributes_path = output_directory / phone_files.ATTRIBUTES_FILE_NAME
        _write_table(pa.concat_tables(attribute_tables), attributes_path)
    if dictionary := create_preset_dictionary(spec.model):
        (output_directory / DICTIONARY_FILE_NAME).write_text(format_dictionary(dictionary), "utf-8")
    (output_directory / "model.toml").write_text(spec.model_text, "utf-8")
    (output_directory / "truth.json").write_text(json.dumps(spec.truth, indent=2) + "\n", "utf-8")
    (output_directory / NODES_FILE_NAME).write_text(
        _format_nodes(spec, seed, node_indices), "utf-8"
    )
    residents_text = _format_residents(spec, seed, node_indices)
    write_file_atomically(output_directory / "residents.csv", residents_text.encode(), 0o666)
    return sum(trip_counts)


def _has_phone_diaries(spec: PopulationSpec) -> bool:
    return spec.model.draw_columns is draw_phone_columns


def _prepare_directory(
    spec: PopulationSpec, output_directory: Path, diary_paths: list[Path]
) -> None:
    """Refuse a directory that holds other diaries: they would mix with this population's."""
    diary_directory = output_directory / "diaries"
    diary_directory.mkdir(parents=True, exist_ok=True)
    residents_path = output_directory / "residents.csv"
    other_paths = set(diary_directory.iterdir()) - set(diary_paths)
    if not _has_phone_diaries(spec):
        other_paths.update(output_directory.glob("skims.toml"))
    if other_paths:
        raise SynthError(f"{min(other_paths)} belongs to another population; use a new directory")
    if residents_path.exists() and not (output_directory / "truth.json").exists():
        raise SynthError(f"{residents_path} was not written by synth; use a new directory")
    residents_path.unlink(missing_ok=True)


def _write_node(
    spec: PopulationSpec, seed: int, node_index: int, path: Path
) -> tuple[int, pa.Table | None]:
    """Return the number of trips, and the residents' attributes if the file leaves them out."""
    residents, diaries = generate_node(spec, seed, node_index)
    resident_rows = np.repeat(np.arange(len(residents)), np.diff(diaries.offsets))
    resident_ids = pa.array([resident.resident_id for resident in residents])
    columns = {"resident_id": resident_ids.take(resident_rows), **diaries.columns}
    for name, labels in diaries.labels.items():
        columns[name] = pa.array(labels).take(diaries.columns[name].astype(np.int64))
    table, attributes = pa.table(columns), None
    if _has_phone_diaries(spec):
        attributes = table.select(phone_files.ATTRIBUTE_COLUMNS).take(diaries.offsets[:-1])
        table = phone_files.create_phone_trips(table, np.random.default_rng([seed, 3, node_index]))
    _write_table(table, path)
    return diaries.trip_count, attributes


def _write_table(table: pa.Table, path: Path) -> None:
    if path.suffix == ".csv":
        pyarrow.csv.write_csv(table, path, pyarrow.csv.WriteOptions(quoting_style="none"))
    else:
        pyarrow.parquet.write_table(table, path)


def _format_residents(spec: PopulationSpec, seed: int, node_indices: range) -> str:
    header = ["resident_id", "node", "purposes", "epsilon_allowance"]
    if spec.absence.offline_fraction:
        header.append("offline_probability")
    rows = (
        (row.resident_id, row.node, ";".join(row.purposes), row.epsilon_allowance, probability)
        for node_index in node_indices
        for row, probability in zip(
            generate_residents(spec, seed, node_index),
            generate_offline_probabilities(spec, seed, node_index).round(4).tolist(),
            strict=True,
        )
    )
    return format_csv(header, (row[: len(header)] for row in rows))


def _format_nodes(spec: PopulationSpec, seed: int, node_indices: range) -> str:
    _, probabilities, regions = draw_node_traits(spec.absence, seed, spec.node_count)
    rows = (
        (format_node_name(index), REGIONS[regions[index]], float(probabilities[index]) or "")
        for index in node_indices
    )
    return format_csv(("node", "region", "frozen_probability"), rows)
