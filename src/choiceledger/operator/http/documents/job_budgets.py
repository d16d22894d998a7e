"""Turns a request's epsilon and precision into a job's cap and its first instalment."""

from functools import partial
from typing import NamedTuple, TypeVar

import msgspec

from choiceledger.api import jobs as api
from choiceledger.api.protocol import HttpErrorCode
from choiceledger.dictionary.tasks import Task
from choiceledger.estimation.budget.targets import forecast_least_cost, format_epsilon
from choiceledger.ledger.residents.consent import DataUse
from choiceledger.operator.http.background import run_in_background
from choiceledger.operator.http.documents.job_plans import round_down_count
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.routing import Call
from choiceledger.privacy.accounting import convert_epsilon_to_rho_units
from choiceledger.privacy.units import MAX_JOB_RHO_UNITS
from choiceledger.queries.records import JobContext
from choiceledger.tasks.registry import forecast_cost

_Task = TypeVar("_Task", bound=Task)


class JobBudget(NamedTuple):
    """With a precision, epsilon and rho_units are a cap."""

    epsilon: float
    rho_units: int
    precision: float | None


def compute_budget(call: Call, request: api.Budget) -> JobBudget:
    """rho_units is at most that of an epsilon of tens of millions."""
    epsilon, precision = request.epsilon, request.precision or None
    if epsilon is None:
        epsilon = call.service.state.jobs.limits.default_cap_epsilon
        precision = precision or api.DEFAULT_PRECISION
    if (rho_units := convert_epsilon_to_rho_units(epsilon, request.delta)) == 0:
        raise HttpError(HttpErrorCode.BAD_REQUEST, f"{epsilon=:g} is too small for one query")
    return JobBudget(epsilon, min(rho_units, MAX_JOB_RHO_UNITS), precision)


def set_precision(task: _Task, budget: JobBudget) -> _Task:
    if not budget.precision:
        return task
    if "precision" not in task.__struct_fields__:
        raise HttpError(
            HttpErrorCode.BAD_REQUEST, "this kind of job needs an epsilon, and takes no precision"
        )
    return msgspec.structs.replace(task, precision=budget.precision)


async def forecast_instalment(
    call: Call, task: Task, use: DataUse, budget: JobBudget, base_job_id: str
) -> int:
    """Return the least that task should cost, which may exceed a cap.

    A refusal is free, so the forecast uses the rounded counts of a plan.
    """
    if not budget.precision:
        return budget.rho_units
    rho_units = minimum = max(call.service.state.jobs.limits.minimum_charge_rho_units, 1)
    # The cost decides who can pay it, and their number decides the cost.
    for _ in range(2):
        cohort = call.service.forecast_cohort(use, min(rho_units, budget.rho_units), base_job_id)
        if 2 * cohort.funded_count < cohort.consenting_count and rho_units > minimum:
            break
        count = round_down_count(cohort.funded_count)
        context = JobContext(0, budget.rho_units, count, cohort.noise_inflation)
        rho_units = await run_in_background(partial(forecast_cost, task, context), call.caller.name)
    return max(rho_units, minimum)


def describe_insufficient_cap(budget: JobBudget, instalment_rho_units: int) -> str:
    """Return why the job cannot start, or an empty string."""
    units = forecast_least_cost(instalment_rho_units)
    if not budget.precision or units <= budget.rho_units:
        return ""
    return (
        f"precision {budget.precision:g} needs an epsilon of at least "
        f"{format_epsilon(units)}, and more on real surveys, but the cap is "
        f"{budget.epsilon:g}; raise --precision or --epsilon, or give only --epsilon to spend that"
    )
