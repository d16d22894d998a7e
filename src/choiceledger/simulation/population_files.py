"""Reads a population directory, and imports its diaries into a cluster's nodes."""

import contextlib
import functools
import io
import os
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from choiceledger.dictionary.files import DICTIONARY_FILE_NAME, format_dictionary, read_dictionary
from choiceledger.dictionary.records import Dictionary
from choiceledger.importer.operations import import_diaries
from choiceledger.importer.readers.mapping import DiaryMapping, read_mapping
from choiceledger.importer.readers.resident_files import read_residents
from choiceledger.importer.settings import create_settings
from choiceledger.importer.tables import profile_file
from choiceledger.importer.validation.drafting import draft_dictionary, explain_draft
from choiceledger.importer.validation.plausibility import check_plausibility
from choiceledger.importer.validation.profiles import FileProfile
from choiceledger.node.presence import PRESENCE_FILE_NAME, write_presence
from choiceledger.node.store.diary_store import DiaryStore, StoreError
from choiceledger.node.store.residents import ResidentRow
from choiceledger.simulation.cluster import Cluster, ClusterError
from choiceledger.simulation.local.process_pool import map_in_processes
from choiceledger.simulation.presence import PresenceModel
from choiceledger.simulation.resident_keys import derive_resident_seed
from choiceledger.simulation.synthetic.absence_files import (
    OFFLINE_COLUMN,
    read_offline_probabilities,
)
from choiceledger.transport.files import write_file_atomically
from choiceledger.transport.identity import CredentialError, validate_name

_DIARY_SUFFIXES = (".csv", ".tsv", ".parquet")
# Below this size, starting a process costs more time than it saves.
_MIN_BYTES_PER_PROCESS = 20_000_000


@dataclass(frozen=True)
class NodeInput:
    name: str
    diary_path: Path
    residents: list[ResidentRow] = field(default_factory=list)
    offline_probabilities: dict[str, float] = field(default_factory=dict)


def read_population(directory: Path) -> list[NodeInput]:
    """Return each node's diary file and residents, ordered by node name."""
    nodes = _find_diaries(directory / "diaries")
    residents_path = directory / "residents.csv"
    resident_ids: set[str] = set()
    probabilities = read_offline_probabilities(directory)
    for resident in read_residents(residents_path, list_ignored_columns(directory)):
        description = f"{residents_path}: resident {resident.resident_id!r}"
        if resident.node is None:
            raise ClusterError(f"{description} has no value in column 'node'")
        if resident.node.casefold() not in nodes:
            raise ClusterError(
                f"{description} is on node {resident.node!r}, "
                f"which has no file in {directory / 'diaries'}"
            )
        if resident.resident_id in resident_ids:
            raise ClusterError(f"{description} is listed twice")
        resident_ids.add(resident.resident_id)
        node = nodes[resident.node.casefold()]
        node.residents.append(resident)
        if resident.resident_id in probabilities:
            node.offline_probabilities[resident.resident_id] = probabilities[resident.resident_id]
    return list(nodes.values())


def list_ignored_columns(directory: Path) -> list[str]:
    """Return the columns of the population's residents file that are no part of a rule."""
    mapping_path = directory / "mapping.toml"
    return [OFFLINE_COLUMN, *(read_mapping(mapping_path).ignore if mapping_path.exists() else ())]


def _find_diaries(diary_directory: Path) -> dict[str, NodeInput]:
    nodes: dict[str, NodeInput] = {}
    for path in sorted(diary_directory.glob("[!.]*")):
        if path.suffix.lower() not in _DIARY_SUFFIXES:
            continue
        try:
            validate_name(path.stem)
        except CredentialError as error:
            raise ClusterError(f"{path} cannot name a node: {error}") from None
        if other := nodes.get(path.stem.casefold()):
            raise ClusterError(f"{other.diary_path} and {path} name the same node")
        nodes[path.stem.casefold()] = NodeInput(path.stem, path)
    if not nodes:
        raise ClusterError(f"{diary_directory} holds no {', '.join(_DIARY_SUFFIXES)} file")
    return nodes


def needs_import(cluster: Cluster, name: str) -> bool:
    """Return whether the node's store is missing, or older than its last import here."""
    counter_path = cluster.get_import_counter_path(name)
    try:
        counter = DiaryStore(cluster.get_data_directory(name)).read_import_counter()
    except StoreError:
        return False  # The node reports a corrupt store itself, and no other node is held up.
    return not counter_path.exists() or counter < int(counter_path.read_text() or 1)


def import_nodes(cluster: Cluster, population: Sequence[NodeInput], names: Collection[str]) -> None:
    """Import the named nodes under the cluster's dictionary, which the first import creates."""
    directory = Path(cluster.workload.population_directory)
    mapping_path, given_path = directory / "mapping.toml", directory / DICTIONARY_FILE_NAME
    mapping = read_mapping(mapping_path) if mapping_path.exists() else None
    population = sorted(population, key=lambda node: -node.diary_path.stat().st_size)
    dictionary: Dictionary | None
    if cluster.dictionary_path.exists():
        dictionary = read_dictionary(cluster.dictionary_path)
    elif dictionary := (
        read_dictionary(given_path)
        if given_path.exists()
        else _draft_from_nodes(population, mapping)
    ):
        write_file_atomically(cluster.dictionary_path, format_dictionary(dictionary).encode())
    nodes = [node for node in population if node.name in names]
    with contextlib.nullcontext() if given_path.exists() else explain_draft():
        map_in_processes(
            functools.partial(_import_node, cluster.resident_secret, mapping, dictionary),
            nodes,
            [cluster.get_data_directory(node.name) for node in nodes],
            [cluster.get_import_counter_path(node.name) for node in nodes],
            process_count=_count_processes(nodes),
        )
    for node in nodes:
        is_ever_frozen = cluster.workload.get_frozen_probability(node.name) > 0
        if node.offline_probabilities or cluster.workload.offline_fraction or is_ever_frozen:
            _prepare_presence(cluster, node)


def _prepare_presence(cluster: Cluster, node: NodeInput) -> None:
    """Write the input of the node's presence model and, if the node has none, a past of it."""
    directory, workload = cluster.get_data_directory(node.name), cluster.workload
    resident_ids = [each.resident_id for each in DiaryStore(directory).load_snapshot().residents]
    probabilities = [node.offline_probabilities.get(each, np.nan) for each in resident_ids]
    buffer = io.BytesIO()
    np.save(buffer, probabilities)
    write_file_atomically(cluster.get_offline_probabilities_path(node.name), buffer.getvalue())
    if not (path := directory / PRESENCE_FILE_NAME).exists():
        model = PresenceModel(workload.offline_fraction, offline_probabilities=probabilities)
        frozen_probability = workload.get_frozen_probability(node.name)
        record = model.simulate_history(resident_ids, frozen_probability)
        write_presence(path, record)


def _count_processes(nodes: Sequence[NodeInput]) -> int:
    total_bytes = sum(node.diary_path.stat().st_size for node in nodes)
    return min(os.cpu_count() or 1, len(nodes), total_bytes // _MIN_BYTES_PER_PROCESS)


def _draft_from_nodes(
    nodes: Sequence[NodeInput], mapping: DiaryMapping | None
) -> Dictionary | None:
    """Return None if every diary file is empty."""
    profiles = map_in_processes(
        functools.partial(_profile_node, mapping), nodes, process_count=_count_processes(nodes)
    )
    if not any(profile.columns for profile in profiles):
        return None
    return draft_dictionary(profiles, mapping.modes if mapping else (), has_all_diaries=True)


def _profile_node(mapping: DiaryMapping | None, node: NodeInput) -> FileProfile:
    profile = profile_file(create_settings(mapping), node.diary_path)
    check_plausibility(profile)
    return profile


def _import_node(
    resident_secret: bytes,
    mapping: DiaryMapping | None,
    dictionary: Dictionary | None,
    node: NodeInput,
    data_directory: Path,
    counter_path: Path,
) -> None:
    seeds = functools.partial(derive_resident_seed, resident_secret)
    summary = import_diaries(
        data_directory,
        [node.diary_path],
        node.residents,
        mapping=mapping,
        dictionary=dictionary,
        derive_seed=seeds,
        replace_trips=True,
        allow_empty_diaries=True,
    )
    write_file_atomically(counter_path, str(summary.import_counter).encode())
