"""The units that a ledger's dictionaries have declared. Jobs of earlier formats recorded none."""

from collections.abc import Iterable
from dataclasses import dataclass, field

from msgspec.structs import replace

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.records import ColumnDefinition, Dictionary


@dataclass
class UnitHistory:
    """changes has the log index and the text of each new unit, by case-folded column name."""

    changes: dict[str, list[tuple[int, str]]] = field(default_factory=dict)

    def record_dictionary(self, dictionary: Dictionary, log_index: int) -> None:
        for column in dictionary.columns:
            if column.unit:
                changes = self.changes.setdefault(compute_name_key(column.name), [])
                if not changes or changes[-1][1] != column.unit:
                    changes.append((log_index, column.unit))

    def add_units(
        self, columns: Iterable[ColumnDefinition], log_index: int
    ) -> list[ColumnDefinition]:
        """Give each column without a unit the one at log_index, or else the first one since."""
        return [replace(x, unit=x.unit or self._find_unit(x.name, log_index)) for x in columns]

    def _find_unit(self, name: str, log_index: int) -> str:
        changes = self.changes.get(compute_name_key(name), [(0, "")])
        return next((unit for index, unit in changes[::-1] if index < log_index), changes[0][1])
