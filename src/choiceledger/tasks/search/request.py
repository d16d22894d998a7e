"""The request for the task `search`."""

from typing import TYPE_CHECKING, Annotated, Any

import msgspec

from choiceledger.tasks.requests import (
    EarlierJobs,
    RequestError,
    TaskRequest,
    check_periods,
)

if TYPE_CHECKING:
    from choiceledger.dictionary.tasks import Task


class SearchRequest(TaskRequest, frozen=True, tag="search"):
    """files maps a name to the text of a model file or a catalog."""

    files: dict[Annotated[str, msgspec.Meta(min_length=1, max_length=200)], str]

    def create_task(self, jobs: EarlierJobs, parsed: Any) -> "Task":
        from choiceledger.tasks.search.record import SearchTask

        for name, text in self.files.items():
            if not name.isprintable():
                raise RequestError(f"the model name {name!r} contains an unprintable character")
            check_periods(text)
        return SearchTask(self.files)
