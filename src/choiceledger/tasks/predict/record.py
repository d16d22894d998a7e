"""The record of the task `predict`."""

import contextlib
from collections.abc import Set
from typing import Self

from msgspec.structs import replace

from choiceledger.dictionary.models import (
    check_expression,
)
from choiceledger.dictionary.records import Dictionary
from choiceledger.dictionary.tables import resolve_segmentation
from choiceledger.dictionary.tasks import (
    MAX_TASK_SIZE,
    FittedModelTask,
    list_column_ranges,
    resolve_weight,
)
from choiceledger.model.checks.costs import measure_size
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import (
    LinearForm,
    parse_utility,
)
from choiceledger.model.specification import parse_model
from choiceledger.queries.records import (
    Classification,
    FittedModel,
    Weight,
)
from choiceledger.tasks.predict.new_modes import remove_mode_settings


class PredictionTask(FittedModelTask, frozen=True, tag="predict"):
    """Predict shares as recorded, under changes, and under each of the named scenarios.

    changes and each scenario map a column to an expression for its new value. A key MODE.NAME
    describes a new mode, as in `new_modes`.

    Attributes:
        surplus: the utility of paying one unit of money, if consumer surplus is to be reported.
        revenue, distance: the amount on a trip by each of some modes, or by every mode.
        column_ranges: the data dictionary's minimum and maximum, or infinity for an open end.
    """

    fits: tuple[FittedModel]
    changes: dict[str, str]
    scenarios: dict[str, dict[str, str]] = {}
    weight: Weight | None = None
    segmentations: tuple[tuple[Classification, ...], ...] = ()
    surplus: str | None = None
    revenue: dict[str, str] | str = {}
    distance: dict[str, str] | str = {}
    column_ranges: dict[str, tuple[float, float]] = {}

    def resolve(
        self, dictionary: Dictionary | None, narrowed_columns: Set[str] = frozenset()
    ) -> Self:
        task = super().resolve(dictionary, narrowed_columns)
        if dictionary is None:
            return task
        texts = self.list_expressions()
        if self.surplus:
            texts.append(self.surplus)
            # A surplus without a coefficient has an error of its own.
            for name, term in task._parse_surplus().items():
                if name:
                    check_expression(term, dictionary)
        return replace(
            task,
            segmentations=tuple(resolve_segmentation(x, dictionary) for x in self.segmentations),
            column_ranges=list_column_ranges(task.fits[0].model_text, texts, dictionary),
            weight=resolve_weight(self.weight, dictionary),
        )

    def list_expressions(self) -> list[str]:
        scenarios = map(remove_mode_settings, (self.changes, *self.scenarios.values()))
        groups = *scenarios, self.revenue, self.distance
        return [
            text
            for group in groups
            for text in ([group] if isinstance(group, str) else group.values())
        ]

    def count_model_evaluations(self) -> int:
        return 1 + bool(self.changes) + len(self.scenarios)

    def measure_size(self) -> int:
        size = super().measure_size()
        if self.surplus:
            with contextlib.suppress(ModelError):
                size += measure_size(self._parse_surplus().values(), MAX_TASK_SIZE)
        return size

    def _parse_surplus(self) -> LinearForm:
        names = [item.name for item in parse_model(self.fits[0].model_text).coefficients]
        return parse_utility(self.surplus or "", names)
