"""Everything besides a diary file that decides how it is read."""

from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.constraints import compute_label_key
from choiceledger.dictionary.naming import compute_column_key, find_availability_keys
from choiceledger.dictionary.records import ColumnDefinition, Dictionary
from choiceledger.importer.errors import InputError
from choiceledger.importer.readers.mapping import (
    POPULATION_MAPPING,
    DiaryMapping,
    list_names,
    read_mapping,
)
from choiceledger.importer.readers.table_files import TableFile

if TYPE_CHECKING:
    from choiceledger.importer.skims.network import Network


@dataclass(frozen=True)
class ImportSettings:
    """The settings of one import.

    Attributes:
        attribute_mapping: the part of the mapping file that concerns the residents' attributes.
        checked_keys: the columns that a pooled model reads; None stands for all.
    """

    mapping: DiaryMapping
    dictionary: Dictionary | None = None
    network: "Network | None" = None
    attribute_mapping: DiaryMapping = POPULATION_MAPPING
    checked_keys: frozenset[str] | None = None

    def is_checked(self, name: str) -> bool:
        """Return whether a stored column is inspected and kept."""
        if self.checked_keys is None or compute_name_key(name) in self.checked_keys:
            return True
        # A dictionary that is yet to be drafted may imply any availability column.
        is_known = self.dictionary is None or compute_name_key(name) in self.definitions
        return is_known and bool(find_availability_keys([compute_name_key(name)]))

    @cached_property
    def definitions(self) -> dict[str, ColumnDefinition]:
        """The dictionary's columns by key."""
        columns = self.dictionary.columns if self.dictionary else ()
        return {compute_name_key(column.name): column for column in columns}


def holds_text(definition: ColumnDefinition | None) -> bool:
    """Return whether the dictionary requires a column to be stored as text."""
    return definition is not None and (
        definition.type == "text"
        or any(isinstance(compute_label_key(label), str) for label in definition.labels)
    )


def create_settings(
    mapping: DiaryMapping | None, dictionary: Dictionary | None = None
) -> ImportSettings:
    """Load the zones and skims that mapping names. None stands for POPULATION_MAPPING."""
    mapping = mapping or POPULATION_MAPPING
    network, attribute_mapping = _load_network(mapping, dictionary), mapping
    if mapping.resident_attributes:
        mapping, attribute_mapping = _split_mapping(mapping, mapping.resident_attributes)
    if network:
        # An app's export may repeat coordinates in columns that the mapping does not mention.
        mapping = msgspec.structs.replace(mapping, keep=mapping.keep or [])
    return ImportSettings(mapping, dictionary, network, attribute_mapping)


def read_settings(
    mapping_path: Path | None, dictionary: Dictionary | None = None
) -> ImportSettings:
    return create_settings(read_mapping(mapping_path) if mapping_path else None, dictionary)


def _load_network(mapping: DiaryMapping, dictionary: Dictionary | None) -> "Network | None":
    if not (mapping.zones or mapping.skims or mapping.locations):
        return None
    if not (mapping.zones and mapping.skims):
        raise InputError(
            "trips with locations need both zones and skims; pass --zones and --skims to `node "
            'import`, or set zones = "FILE" and skims = "FILE" in the mapping file'
        )
    if mapping.long:
        raise InputError("skims cannot be combined with [long] in the mapping file")
    from choiceledger.importer.skims.network import Network

    return Network(mapping.zones, mapping.skims, dictionary)


def _split_mapping(mapping: DiaryMapping, path: Path) -> tuple[DiaryMapping, DiaryMapping]:
    """Return one mapping for the diary files, and one for the columns of the table at path.

    The table names its residents in a column resident_id, or else as the diary files do.
    """
    id_names = ["resident_id"]
    try:
        keys = TableFile(path, id_names[0], mapping.encoding).column_names
    except InputError:
        id_names = list_names(mapping.resident_id)
        keys = TableFile(path, id_names[0], mapping.encoding).column_names
    shared_keys = {compute_column_key(name) for name in list_names(mapping.resident_id)}

    def select_entries(is_attribute: bool) -> dict[str, Any]:
        def is_selected(name: str) -> bool:
            key = compute_column_key(name)
            return key in keys if is_attribute else key not in keys or key in shared_keys

        return {
            "keep": mapping.keep and list(filter(is_selected, mapping.keep)),
            "text": list(filter(is_selected, mapping.text)),
            "optional": list(filter(is_selected, mapping.optional)),
            "columns": {new: name for new, name in mapping.columns.items() if is_selected(name)},
            "labels": {name: each for name, each in mapping.labels.items() if is_selected(name)},
            "missing": {name: each for name, each in mapping.missing.items() if is_selected(name)},
            "units": {name: each for name, each in mapping.units.items() if is_selected(name)},
            "times": {name: each for name, each in mapping.times.items() if is_selected(name)},
        }

    return (
        msgspec.structs.replace(mapping, **select_entries(False)),
        msgspec.structs.replace(
            mapping, **select_entries(True), resident_id=id_names, trip_id=None
        ),
    )
