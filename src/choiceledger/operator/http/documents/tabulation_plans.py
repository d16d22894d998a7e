"""The dry run of a tabulation: its cohort and its expected noise, at no charge."""

import msgspec

from choiceledger.api.tabulations import TabulationPlan, TabulationPlanRequest
from choiceledger.ledger.residents.consent import DataUse
from choiceledger.operator.http.documents.job_budgets import compute_budget, set_precision
from choiceledger.operator.http.documents.job_plans import create_plan
from choiceledger.operator.http.documents.job_requests import (
    create_task,
    parse_texts,
    validate_label,
)
from choiceledger.operator.http.routes.dictionary_routes import check_task
from choiceledger.operator.http.routing import Call
from choiceledger.queries.records import JobContext
from choiceledger.tasks.tabulate.handler import Tabulation


async def plan_tabulation(call: Call) -> TabulationPlan:
    request = call.decode_body(TabulationPlanRequest)
    budget = compute_budget(call, request)
    rho_units = budget.rho_units
    call.service.state.jobs.require_minimum_charge(rho_units, request.delta)
    purpose = validate_label("purpose", request.purpose)
    task = create_task(call, request.task, await parse_texts(call, request.task))
    _, tabulation, _ = await check_task(call, set_precision(task, budget))
    assert isinstance(tabulation, Tabulation)
    use = DataUse(purpose, call.caller.institution, tabulation.column_names, request.sample)
    cohort = call.service.forecast_cohort(use, rho_units)
    plan = create_plan(cohort, 0, rho_units, request.delta)
    context = JobContext(0, rho_units, plan.cohort_size, cohort.noise_inflation)
    forecasts = tabulation.forecast_noise(context) if plan.can_run else []
    warnings = plan.warnings + tuple(
        f"a segment of {title!r} needs about {size:,} residents, and equal segments would have "
        f"{plan.cohort_size // count:,} if nobody is in two; some may be withheld"
        for title, count, size in dict.fromkeys(
            (item.table, item.segment_count, item.min_segment_size) for item in forecasts
        )
        if plan.cohort_size < count * size
    )
    result = TabulationPlan(**msgspec.structs.asdict(plan), tables=tuple(forecasts))
    return msgspec.structs.replace(result, warnings=warnings)
