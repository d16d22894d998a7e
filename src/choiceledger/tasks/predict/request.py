"""The request for the task `predict`."""

from typing import TYPE_CHECKING, Any

from choiceledger.tasks.requests import (
    EarlierJobs,
    ModelReference,
    TableTexts,
    TaskRequest,
    create_weight,
    find_fitted_model,
    parse_reference,
)

if TYPE_CHECKING:
    from choiceledger.dictionary.tasks import Task


class PredictionRequest(TaskRequest, frozen=True, tag="predict", omit_defaults=True):
    """fit is a finished fit or a given model. weight, a column, replaces the weight of its model.

    changes maps a column to an expression for its new value, as does each of the named scenarios.
    by is as for `validate`. surplus is the utility of paying one unit of money. revenue and
    distance give the amount on a trip by each of some modes, or by every mode.
    """

    fit: ModelReference
    changes: dict[str, str] = {}
    scenarios: dict[str, dict[str, str]] = {}
    weight: str | None = None
    by: TableTexts = ()
    surplus: str | None = None
    revenue: dict[str, str] | str = {}
    distance: dict[str, str] | str = {}
    filter: str | None = None

    def parse_texts(self) -> Any:
        from choiceledger.tasks.tabulate.table_syntax import parse_segmentation

        return parse_reference(self.fit), tuple(map(parse_segmentation, self.by))

    def create_task(self, jobs: EarlierJobs, parsed: Any) -> "Task":
        from choiceledger.tasks.predict.record import PredictionTask

        fit, weight = find_fitted_model(jobs, self.fit, parsed[0]), create_weight(self.weight)
        measures = self.surplus, self.revenue, self.distance
        return PredictionTask(
            (fit,), self.changes, self.scenarios, weight, parsed[1], *measures, filter=self.filter
        )
