"""The record of the task `compare`."""

from collections.abc import Set
from typing import Self

from msgspec.structs import replace

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.models import list_column_labels
from choiceledger.dictionary.records import Dictionary
from choiceledger.dictionary.tasks import FittedModelTask, check_weight_level
from choiceledger.model.specification import parse_model
from choiceledger.queries.records import FittedModel


class ComparisonTask(FittedModelTask, frozen=True, tag="compare", omit_defaults=True):
    """Score two fitted models on one cohort. A calibrated model has no covariance.

    column_ranges and column_labels are the data dictionary's, by the column's name in lower case.
    service_code_columns are the names of the columns that have a no-service code.
    """

    fits: tuple[FittedModel, FittedModel]
    column_ranges: dict[str, tuple[float | None, float | None]] = {}
    column_labels: dict[str, tuple[str, ...]] = {}
    service_code_columns: tuple[str, ...] = ()

    def resolve(
        self, dictionary: Dictionary | None, narrowed_columns: Set[str] = frozenset()
    ) -> Self:
        task = super().resolve(dictionary, narrowed_columns)
        for text in task.list_model_texts():
            check_weight_level(text, dictionary)
        if dictionary is None:
            return task
        names = (name for fit in task.fits for name in parse_model(fit.model_text).column_names)
        columns = {
            compute_name_key(item.name): item
            for item in filter(None, map(dictionary.find_column, names))
        }
        labels = {key: x for key, x in list_column_labels(dictionary).items() if key in columns}
        ranges = {key: (x.minimum, x.maximum) for key, x in columns.items() if x.type == "number"}
        coded = tuple(key for key, column in columns.items() if column.unavailable_values)
        return replace(task, column_ranges=ranges, column_labels=labels, service_code_columns=coded)
