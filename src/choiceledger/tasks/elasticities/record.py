"""The record of the task `elasticities`."""

from collections.abc import Set
from typing import Self

from msgspec.structs import replace

from choiceledger.dictionary.records import Dictionary
from choiceledger.dictionary.tasks import FittedModelTask, resolve_weight
from choiceledger.queries.records import (
    FittedModel,
    Weight,
)


class ElasticityTask(FittedModelTask, frozen=True, tag="elasticities"):
    """Estimate the elasticity of every alternative's share with respect to each column.

    Only tasks of earlier releases have column_ranges.
    """

    fits: tuple[FittedModel]
    columns: tuple[str, ...]
    weight: Weight | None = None
    column_ranges: dict[str, tuple[float, float]] = {}

    def resolve(
        self, dictionary: Dictionary | None, narrowed_columns: Set[str] = frozenset()
    ) -> Self:
        task = super().resolve(dictionary, narrowed_columns)
        return replace(task, column_ranges={}, weight=resolve_weight(self.weight, dictionary))

    def count_model_evaluations(self) -> int:
        return 1 + len(self.columns)
