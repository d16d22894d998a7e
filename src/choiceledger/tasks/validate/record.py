"""The record of the task `validate`."""

from collections.abc import Set
from typing import Self

from msgspec.structs import replace

from choiceledger.dictionary.records import Dictionary
from choiceledger.dictionary.tables import resolve_segmentation
from choiceledger.dictionary.tasks import FittedModelTask, resolve_weight
from choiceledger.queries.records import Classification, FittedModel, Weight


class ValidationTask(FittedModelTask, frozen=True, tag="validate"):
    """Compare predicted with observed shares, overall and in each segmentation."""

    fits: tuple[FittedModel]
    segmentations: tuple[tuple[Classification, ...], ...] = ()
    weight: Weight | None = None

    def resolve(
        self, dictionary: Dictionary | None, narrowed_columns: Set[str] = frozenset()
    ) -> Self:
        task = super().resolve(dictionary, narrowed_columns)
        if dictionary is None:
            return task
        return replace(
            task,
            segmentations=tuple(resolve_segmentation(x, dictionary) for x in self.segmentations),
            weight=resolve_weight(self.weight, dictionary),
        )
