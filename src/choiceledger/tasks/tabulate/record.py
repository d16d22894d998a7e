"""The record of the task `tabulate`."""

from collections.abc import Set
from typing import Self

from msgspec.structs import replace

from choiceledger.dictionary.records import Dictionary
from choiceledger.dictionary.tables import resolve_table
from choiceledger.dictionary.tasks import Task, resolve_weight
from choiceledger.queries.records import TableDefinition, Weight


class TabulationTask(Task, frozen=True, tag="tabulate"):
    """Describe the trips for which the expression filter, if given, is true.

    between is empty, or has two further expressions. Each table then describes the trips of the
    first and of the second, and their difference.
    """

    tables: tuple[TableDefinition, ...]
    filter: str | None = None
    weight: Weight | None = None
    between: tuple[str, ...] = ()

    def resolve(
        self, dictionary: Dictionary | None, narrowed_columns: Set[str] = frozenset()
    ) -> Self:
        task = super().resolve(dictionary, narrowed_columns)
        if dictionary is None:
            return task
        tables = tuple(resolve_table(item, dictionary) for item in self.tables)
        return replace(task, tables=tables, weight=resolve_weight(self.weight, dictionary))

    def list_expressions(self) -> list[str]:
        items = (x for table in self.tables for x in (table.variable, *table.segmentation))
        texts = [item.column for item in items if item and item.is_expression]
        return [*([] if self.filter is None else [self.filter]), *self.between, *texts]
