"""What a researcher asks for, and how an operator turns that into a task's record.

Clients import every `tasks/KIND/request.py`. So those import their records inside their methods,
which only an operator calls.
"""

import importlib
import math
import pkgutil
from pathlib import Path
from types import ModuleType
from typing import TYPE_CHECKING, Annotated, Any, Protocol

import msgspec

from choiceledger import tasks
from choiceledger.errors import ChoiceLedgerError

if TYPE_CHECKING:
    from choiceledger.dictionary.tasks import Task
    from choiceledger.queries.records import FittedModel, Weight

TableTexts = Annotated[tuple[str, ...], msgspec.Meta(max_length=100)]
# Starts the `FittedModel.job_id` of given coefficients. No job ID has a space.
GIVEN_PREFIX = "given "
# tomllib takes time and memory quadratic in the parts of a dotted key, which lie on one line.
_MAX_PERIODS_PER_LINE = 512


class RequestError(ChoiceLedgerError):
    """The operator answers it with `bad_request`."""


class EarlierJobs(Protocol):
    """The finished jobs that the caller may read. Each method raises an error for any other."""

    def get_task(self, job_id: str) -> "Task": ...

    def get_model_text(self, job_id: str) -> str:
        """Return that of a fit or a calibration."""

    def get_start(self, job_id: str) -> tuple[dict[str, float], bytes]:
        """Return the estimates of a fit by name, and their covariance, converged or not."""

    def has_unstored_measurements(self, job_id: str) -> bool:
        """Return whether a fit has standard errors, but no record to continue from."""

    def get_fitted_model(self, job_id: str) -> "FittedModel":
        """Return a fit or a calibration that has converged."""

    def count_residents(self) -> int:
        """Return the number who are enrolled."""


class GivenCoefficients(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A model file with values that no job has estimated as they are.

    Attributes:
        name: shown in place of a job's ID.
        values: those of all parameters that model does not fix.
        covariance: in the order of values. Without one, they count as exact.
        source: the fit that they were derived from, if any.
    """

    name: Annotated[str, msgspec.Meta(max_length=1000)]
    model: str
    values: dict[str, float]
    covariance: list[list[float]] = []
    source: str | None = None


# A finished job's ID, or a model.
ModelReference = str | GivenCoefficients


def parse_reference(reference: ModelReference) -> "str | FittedModel":
    """Do the part of `find_fitted_model` that may take long."""
    from choiceledger.tasks.common.given_models import create_fitted_model

    if isinstance(reference, str):
        return reference
    check_periods(reference.model)
    return create_fitted_model(reference)


def find_fitted_model(
    jobs: EarlierJobs, reference: ModelReference, parsed: "str | FittedModel"
) -> "FittedModel":
    from choiceledger.tasks.common.given_models import add_outage_covariance

    if isinstance(parsed, str):
        return jobs.get_fitted_model(parsed)
    assert isinstance(reference, GivenCoefficients)
    if reference.source is None:
        return msgspec.structs.replace(parsed, cohort_size=jobs.count_residents())
    source = jobs.get_fitted_model(reference.source)
    fit = add_outage_covariance(parsed, source, jobs.get_start(reference.source)[1])
    return msgspec.structs.replace(fit, cohort_size=source.cohort_size)


class TaskRequest(msgspec.Struct, frozen=True, tag_field="kind", forbid_unknown_fields=True):
    """The `task` of a job request. A subclass's tag is its `kind`."""

    def parse_texts(self) -> Any:
        """Do whatever may take long. It runs in a thread, and create_task gets the result."""

    def create_task(self, jobs: EarlierJobs, parsed: Any) -> "Task":
        """It runs on the event loop that serves revocations, so it must parse nothing."""
        raise NotImplementedError


def import_task_modules(module_name: str) -> list[ModuleType]:
    """Import the module of that name from each package of `tasks` that has one."""
    return [
        importlib.import_module(f"{tasks.__name__}.{package.name}.{module_name}")
        for directory in tasks.__path__
        for package in pkgutil.iter_modules([directory])
        if Path(directory, package.name, f"{module_name}.py").exists()
    ]


def check_periods(model_text: str) -> None:
    if any(line.count(".") > _MAX_PERIODS_PER_LINE for line in model_text.split("\n")):
        raise RequestError(
            f"a line of the model has more than {_MAX_PERIODS_PER_LINE} periods; split it"
        )


def create_weight(column: str | None) -> "Weight | None":
    """The data dictionary lowers the maximum to that of column."""
    from choiceledger.queries.records import Weight

    return None if column is None else Weight(column, math.inf)
