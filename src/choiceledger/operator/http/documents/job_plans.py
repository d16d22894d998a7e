"""What `plan` tells a researcher: rounded counts, allowances and the expected precision."""

import dataclasses
import decimal

import msgspec
import numpy as np

from choiceledger.api import jobs as api
from choiceledger.dictionary.tasks import Task
from choiceledger.estimation.task import FitTask
from choiceledger.ledger.entries import MINIMUM_COHORT_SIZE
from choiceledger.ledger.residents.funding import CohortForecast
from choiceledger.operator.http.documents.job_documents import describe_missing_columns
from choiceledger.privacy.accounting import (
    convert_epsilon_to_rho_units,
    convert_rho_units_to_epsilon,
)
from choiceledger.privacy.units import RHO_UNIT
from choiceledger.queries.records import JobContext
from choiceledger.tasks.registry import Forecast, describe_task, forecast_cost, forecast_precision
from choiceledger.tasks.search.record import SearchTask

# A plan is free, so exact counts would let a researcher watch single residents' rules change.
_COUNT_MULTIPLE = 100
_ALLOWANCE_PERCENTS = (95, 75, 50, 25)
_ALLOWANCE_DIGIT_COUNT = 2
_EXAMPLE_USABLE_PERCENTS = (100, 50, 10)


def create_plan(
    cohort: CohortForecast, parameter_count: int, rho_units: int, delta: float
) -> api.Plan:
    """Return the plan without its forecast of precision."""
    consenting_count = round_down_count(cohort.consenting_count)
    cohort_size = round_down_count(cohort.funded_count - cohort.unreachable_count)
    missing_column_count = _round_up(cohort.missing_column_count)
    unreachable_count = _round_up(cohort.unreachable_count)
    reserved_count = _round_up(cohort.reserved_count) if cohort.must_queue else 0
    warnings = []
    if missing_column_count:
        warnings.append(f"up to {describe_missing_columns(missing_column_count)}")
    if 2 * round_down_count(cohort.funded_count) < consenting_count:
        warnings.append(
            "about half or more of the consenting residents lack the allowance; a job that would "
            "refuse most of them needs --allow-refusals"
        )
    if unreachable_count:
        warnings.append(
            f"up to {unreachable_count:,} more residents are on nodes that are not ready; "
            "a job may wait for them"
        )
    if reserved_count:
        warnings.append(
            f"the job will queue, because other jobs have reserved the allowance of up to "
            f"{reserved_count:,} of its residents; --no-queue starts it without them"
        )
    return api.Plan(
        parameter_count,
        consenting_count,
        cohort_size,
        consenting_count - round_down_count(cohort.funded_count),
        can_run=cohort_size >= MINIMUM_COHORT_SIZE,
        warnings=tuple(warnings),
        rho=rho_units * RHO_UNIT,
        remaining_allowances=_summarize_allowances(cohort, delta),
        missing_column_count=missing_column_count,
        unreachable_count=unreachable_count,
        reserved_count=reserved_count,
    )


def add_fit_counts(plan: api.Plan, rho_units: int, quota_rho_units: int) -> api.Plan:
    """Return plan with the number of jobs of rho_units that each allowance pays for."""
    max_count, rho = max(quota_rho_units, 0) // rho_units, rho_units * RHO_UNIT
    allowances = (
        msgspec.structs.replace(item, fit_count=min(int(round(item.rho / rho, 6)), max_count))
        for item in plan.remaining_allowances
    )
    return msgspec.structs.replace(plan, remaining_allowances=tuple(allowances))


def add_forecast(
    plan: api.Plan, task: Task, context: JobContext, usable_percent: float | None
) -> api.Plan:
    """Return plan with the precision of task, if usable_percent of the cohort have a usable trip.

    The other residents add zeros to each sum, whose noise does not depend on their number. So the
    precision is that of a smaller cohort. Only diaries could tell how many a filter keeps.
    """

    if isinstance(task, SearchTask):
        return _add_search_forecast(plan, task, context, usable_percent)
    assert isinstance(task, FitTask)

    def count_usable_residents(percent: float) -> int:
        return round(context.resident_count * percent / 100)

    def forecast_for(percent: float) -> Forecast:
        count = count_usable_residents(percent)
        return forecast_precision(task, dataclasses.replace(context, resident_count=count))

    if count_usable_residents(usable_percent or 100) < MINIMUM_COHORT_SIZE:
        return msgspec.structs.replace(plan, can_run=False)
    forecast = forecast_for(usable_percent or 100)
    warnings = plan.warnings + forecast.warnings
    complete_task = msgspec.structs.replace(task, can_omit_trips=False)
    if usable_percent or not describe_task(complete_task).selects_residents:
        fields = msgspec.structs.asdict(forecast) | {"warnings": warnings}
        return msgspec.structs.replace(plan, **fields)
    examples = ", ".join(
        f"{forecast_for(percent).effective_resident_count:,} people if it keeps {percent}%"
        for percent in _EXAMPLE_USABLE_PERCENTS
        if count_usable_residents(percent) >= MINIMUM_COHORT_SIZE
    )
    note = (
        "It depends on how many residents the model's filter or weight keeps, and a plan reads no "
        f"diary. At best it is that of a non-private survey of {examples}. Give your own estimate "
        "with --usable-percent; `tabulate` can count them."
    )
    return msgspec.structs.replace(
        plan, iteration_count=forecast.iteration_count, precision_note=note, warnings=warnings
    )


def _add_search_forecast(
    plan: api.Plan, task: SearchTask, context: JobContext, usable_percent: float | None
) -> api.Plan:
    """A model's precision is that of one fit, with the part of the budget that one would cost."""
    fit = max(task.unions, key=lambda item: len(describe_task(item).parameter_names))
    precision = task.precision or api.DEFAULT_PRECISION
    fit_cost, search_cost = (
        forecast_cost(msgspec.structs.replace(item, precision=precision), context)
        for item in (fit, task)
    )
    context = dataclasses.replace(context, rho_units=context.rho_units * fit_cost // search_cost)
    fit = msgspec.structs.replace(fit, precision=task.precision)
    plan = add_forecast(plan, fit, context, usable_percent)
    return msgspec.structs.replace(plan, model_count=len(task.list_members()), iteration_count=None)


def _summarize_allowances(cohort: CohortForecast, delta: float) -> tuple[api.Allowance, ...]:
    """Return what several shares of the residents can afford.

    Ranks and counts are multiples of _COUNT_MULTIPLE, so plans at other epsilons tell as much.
    """
    remaining = np.sort(cohort.remaining_rho_units)[::-1]
    allowances = {}
    for percent in _ALLOWANCE_PERCENTS:
        if rank := round_down_count(round_down_count(len(remaining)) * percent // 100):
            epsilon = _round_allowance(int(remaining[rank - 1]), delta)
            rho_units = convert_epsilon_to_rho_units(epsilon, delta)
            resident_count = round_down_count(int(np.count_nonzero(remaining >= rho_units)))
            allowances[resident_count] = api.Allowance(
                resident_count, epsilon, rho_units * RHO_UNIT
            )
    return tuple(allowances.values())


def _round_allowance(rho_units: int, delta: float) -> float:
    """Return the largest epsilon of _ALLOWANCE_DIGIT_COUNT digits that rho_units can fund."""
    context = decimal.Context(prec=_ALLOWANCE_DIGIT_COUNT)
    nearest = context.create_decimal(convert_rho_units_to_epsilon(rho_units, delta))
    is_funded = convert_epsilon_to_rho_units(float(nearest), delta) <= rho_units
    return float(nearest if is_funded else context.next_minus(nearest))


def round_down_count(count: int) -> int:
    return count - count % _COUNT_MULTIPLE


def _round_up(count: int) -> int:
    return -round_down_count(-count)
