"""The request for the task `tabulate`."""

from typing import TYPE_CHECKING, Any

from choiceledger.tasks.requests import (
    EarlierJobs,
    TableTexts,
    TaskRequest,
    create_weight,
)

if TYPE_CHECKING:
    from choiceledger.dictionary.tasks import Task


class TabulationRequest(TaskRequest, frozen=True, tag="tabulate"):
    """Each of tables is a description such as "share choice by purpose".

    between selects two sets of trips, whose difference each table then has too.
    """

    tables: TableTexts
    filter: str | None = None
    weight: str | None = None
    between: tuple[str, str] | None = None

    def parse_texts(self) -> Any:
        from choiceledger.tasks.tabulate.table_syntax import parse_table

        return tuple(map(parse_table, self.tables))

    def create_task(self, jobs: EarlierJobs, parsed: Any) -> "Task":
        from choiceledger.tasks.tabulate.record import TabulationTask

        return TabulationTask(parsed, self.filter, create_weight(self.weight), self.between or ())
