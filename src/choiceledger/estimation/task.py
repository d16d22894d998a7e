"""The record of the task `fit`."""

from collections.abc import Set
from typing import Literal, Self

from msgspec.structs import replace

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.models import list_column_labels, resolve_model
from choiceledger.dictionary.omissions import can_omit_trips
from choiceledger.dictionary.records import ColumnDefinition, Dictionary
from choiceledger.dictionary.tasks import Task, check_weight_level
from choiceledger.model.checks.redundancy import check_redundant_parameters
from choiceledger.model.specification import parse_model
from choiceledger.queries.records import ColumnRange

_MAX_CODE_RANGE = 10


class FitTask(Task, frozen=True, tag="fit", omit_defaults=True):
    """Estimate a model.

    Attributes:
        model_text: the model file.
        iteration_count: an exact number of steps, or None to let the schedule decide.
        start_values: estimates of an earlier job by parameter name, for a warm start.
        start_covariance: that job's `Estimate.covariance`, in the order of start_values.
        can_omit_trips: whether missing or undefined values may select residents, as a filter does.
        continuous_columns: the case-folded columns that the dictionary shows to be no indicators.
        column_ranges: by `compute_name_key` of a name, if the model has a nonlinear term.
        precision: if given, the job's budget is a cap, and the fit spends what this needs.
        base_record: the `Estimate.record` of a fit of this model, from which this one continues.
        base_model_text: if given, nodes evaluate this model instead. Both model_text and the
            model of base_record are then restrictions of it.
    """

    model_text: str
    iteration_count: int | None = None
    proposer: Literal["surrogate", "newton", "plain"] = "surrogate"
    start_values: dict[str, float] = {}
    start_covariance: bytes = b""
    can_omit_trips: bool = False
    continuous_columns: tuple[str, ...] = ()
    column_ranges: dict[str, ColumnRange] = {}
    precision: float | None = None
    base_record: bytes = b""
    base_model_text: str = ""

    def resolve(
        self, dictionary: Dictionary | None, narrowed_columns: Set[str] = frozenset()
    ) -> Self:
        model_text = resolve_model(self.model_text, dictionary)
        check_weight_level(model_text, dictionary, self.proposer)
        model = parse_model(model_text)
        check_redundant_parameters(model, list_column_labels(dictionary))
        columns = (
            [*filter(None, map(dictionary.find_column, model.column_names))] if dictionary else []
        )
        return replace(
            self,
            model_text=model_text,
            can_omit_trips=can_omit_trips(model, dictionary, narrowed_columns),
            continuous_columns=tuple(
                compute_name_key(x.name) for x in columns if _is_continuous(x)
            ),
            column_ranges={
                compute_name_key(x.name): _get_range(x) for x in columns if model.nonlinear_names
            },
        )

    def list_model_texts(self) -> list[str]:
        return [self.model_text]


def _get_range(column: ColumnDefinition) -> ColumnRange:
    if column.type == "indicator":
        return ColumnRange(0, 1, is_integer=True)
    return ColumnRange(column.minimum, column.maximum, column.median_range, column.integer)


def _is_continuous(column: ColumnDefinition) -> bool:
    """Return whether column has a unit, or a range that is too wide for an indicator or a code."""
    if column.type != "number" or column.unit:
        return column.type == "number"
    if column.minimum is None or column.maximum is None:
        return column.minimum != column.maximum
    return column.maximum - column.minimum > (_MAX_CODE_RANGE if column.integer else 1)
