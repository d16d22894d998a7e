"""The record of the task `calibrate`."""

from collections.abc import Set
from typing import Self

from msgspec.structs import replace

from choiceledger.dictionary.records import Dictionary
from choiceledger.dictionary.tasks import FittedModelTask, resolve_weight
from choiceledger.queries.records import (
    FittedModel,
    Weight,
)


class CalibrationTask(FittedModelTask, frozen=True, tag="calibrate"):
    """Adjust a fit's constants to the shares in targets or, without any, to the observed shares."""

    fits: tuple[FittedModel]
    targets: dict[str, float] = {}
    weight: Weight | None = None

    def resolve(
        self, dictionary: Dictionary | None, narrowed_columns: Set[str] = frozenset()
    ) -> Self:
        task = super().resolve(dictionary, narrowed_columns)
        return replace(task, weight=resolve_weight(self.weight, dictionary))
