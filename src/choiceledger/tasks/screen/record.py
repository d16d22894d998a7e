"""The record of the task `screen`."""

from collections.abc import Set
from typing import Self

from choiceledger.dictionary.records import Dictionary
from choiceledger.dictionary.tasks import FittedModelTask, check_weight_level
from choiceledger.queries.records import (
    FittedModel,
)


class ScreeningTask(FittedModelTask, frozen=True, tag="screen"):
    """Test candidate coefficients. terms maps each to its attribute's expression by alternative."""

    fits: tuple[FittedModel]
    terms: dict[str, dict[str, str]]

    def resolve(
        self, dictionary: Dictionary | None, narrowed_columns: Set[str] = frozenset()
    ) -> Self:
        task = super().resolve(dictionary, narrowed_columns)
        for text in task.list_model_texts():
            check_weight_level(text, dictionary)
        return task

    def list_expressions(self) -> list[str]:
        return [text for attributes in self.terms.values() for text in attributes.values()]
