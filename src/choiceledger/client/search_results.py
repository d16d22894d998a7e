"""The result of a finished search."""

from collections.abc import Callable
from typing import TYPE_CHECKING

import msgspec

from choiceledger.api.jobs import JobDetails, SearchMember, Statistic
from choiceledger.client.errors import JobError
from choiceledger.client.results import FitResult, JobResult
from choiceledger.queries.intervals import INTERVAL_Z

if TYPE_CHECKING:
    import pandas as pd


class SearchResult(JobResult):
    """A finished search. A model is identified by its name or by its job_id.

    Attributes:
        models: by rank. Those without a rank come last.
    """

    def __init__(self, details: JobDetails, get_fit: Callable[[str], FitResult]) -> None:
        if details.job.kind != "search":
            raise JobError(f"job {details.job.job_id} is not a search")
        super().__init__(details.job)
        self.models: tuple[SearchMember, ...] = details.job.models
        self._errors, self._get_fit = details.difference_errors, get_fit

    def get_fit(self, model: str) -> FitResult:
        """Return one model as a fit, which every method that takes a fit accepts."""
        return self._get_fit(self.models[self._find_index(model)].job_id)

    def compute_difference(self, first: str, second: str) -> Statistic:
        """Return the second model's log-likelihood minus the first's, with its 95% interval.

        The interval allows for the correlation between the two models' errors. This spends nothing.
        """
        row, column = indices = self._find_index(first), self._find_index(second)
        values = []
        for model in (self.models[index] for index in indices):
            if model.log_likelihood_difference is None:
                raise JobError(f"the model {model.name} has no rank")
            values.append(model.log_likelihood_difference)
        value, error = values[1] - values[0], self._errors[row][column]
        return Statistic(
            value, error, error, value - INTERVAL_Z * error, value + INTERVAL_Z * error
        )

    def to_dataframe(self) -> "pd.DataFrame":
        """Return the ranking by model name, with a column `option.NAME` for each option."""
        import pandas as pd

        rows = []
        for model in self.models:
            row = msgspec.structs.asdict(model)
            del row["parameters"]
            rows.append(row | {f"option.{x}": y for x, y in row.pop("options").items()})
        return pd.DataFrame(rows).set_index("name")

    def _find_index(self, model: str) -> int:
        for index, member in enumerate(self.models):
            if model in (member.name, member.job_id):
                return index
        raise JobError(f"job {self.job_id} has no model {model!r}")
