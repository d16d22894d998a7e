"""Predicts a fit's precision from public counts alone."""

import math
from dataclasses import replace

import msgspec

from choiceledger.estimation.budget.funding import compute_budget_deficit
from choiceledger.estimation.budget.targets import compute_noise_variance, forecast_budget
from choiceledger.estimation.inference.diagnostics import advise_epsilon
from choiceledger.estimation.reuse import decode_record
from choiceledger.estimation.session import FitSession
from choiceledger.estimation.task import FitTask
from choiceledger.estimation.tuning import TUNING
from choiceledger.model.specification import parse_model
from choiceledger.queries.records import JobContext

# These describe the fits in docs/estimation.md. They affect no fit.
_TYPICAL_SEARCH_ROUND_COUNT = 5
_TYPICAL_OTHER_ITERATION_COUNT = 4
_TYPICAL_MIN_SHARE = 0.3
# The upper end of the range. Real surveys have caps of up to 6 times the typical clip norm, and
# biases that double the noise (journal/underfunded-fits.md).
_HEAVY_BULK_RATIO, _HEAVY_TAIL_RATIO = 144.0, 2.5

_NOTE = (
    "The error cannot be known in advance, because it depends on the most extreme diaries and a "
    "plan reads none. Expect {:.1f} times the non-private error if there are no outliers, rare "
    "modes or rare attributes, and up to about {:.1f} times on real surveys that have them."
)
_STEP_NOTE = " With those, or with under {1} trips a resident, the fit takes about {0} steps."


class Forecast(msgspec.Struct, frozen=True):
    """The expected outcome of a fit.

    Attributes:
        noise_ratio: the privacy noise in an estimate over its sampling standard error, if no
            resident is extreme.
        standard_error_ratio: the reported standard error over that of a non-private fit, likewise.
        effective_resident_count: the size of a non-private survey of the same precision.
        budget_share: the part of the requested budget that the fit will spend.
        heavy_tail_error_ratio: standard_error_ratio if extreme residents are common.
        precision_note: why the two differ.
    """

    iteration_count: int
    noise_ratio: float
    standard_error_ratio: float
    effective_resident_count: int
    budget_share: float
    heavy_tail_error_ratio: float
    precision_note: str
    warnings: tuple[str, ...] = ()


def forecast_cost(task: FitTask, context: JobContext) -> int:
    """Return the first budget of a fit with a precision. It costs at least about that much."""
    if not task.precision:
        return context.rho_units
    model = parse_model(task.model_text)
    units = forecast_budget(FitSession(model, context, model.start_values), task.precision)
    record = decode_record(task.base_record)
    return (
        max(units - record.spent_units, min(record.spent_units // 16, units // 4), 1)
        if record
        else units
    )


def forecast_fit(task: FitTask, context: JobContext) -> Forecast:
    model = parse_model(task.model_text)
    size, has_derivatives = len(model.parameters), task.proposer == "newton"
    if record := decode_record(task.base_record):
        context = replace(context, rho_units=context.rho_units + record.spent_units)
    session = FitSession(model, context, model.start_values, has_derivatives=has_derivatives)
    sum_noise = session.unit_noise * context.resident_count
    variance = compute_noise_variance(session)
    share = min(max(variance / session.precision.noise_ratio**2, _TYPICAL_MIN_SHARE), 1.0)
    variance /= share
    # With a tail index of 2, the last detectable layer has a squared knot near the cohort size
    # over sum_noise, so its variance is sum_noise times the sampling variance at any cohort size.
    heavy_variance = _HEAVY_BULK_RATIO * variance + _HEAVY_TAIL_RATIO * sum_noise
    ratios = math.sqrt(1 + variance), math.sqrt(1 + heavy_variance)

    round_count = _TYPICAL_SEARCH_ROUND_COUNT + TUNING.estimation_round_count
    step_count = _TYPICAL_OTHER_ITERATION_COUNT + round_count
    warnings = []
    if (deficit := compute_budget_deficit(session, trip_count=math.inf)) > 1:
        advice = advise_epsilon(context.rho_units, deficit)
        warnings.append(f"the fit will stop at once, as too noisy to interpret; {advice}")
    elif (deficit := compute_budget_deficit(session, trip_count=1)) > 1 / 4:
        advice = advise_epsilon(context.rho_units, deficit)
        warnings.append(f"the fit may fail if diaries have only a few trips; then {advice}")
    if task.iteration_count is not None and task.iteration_count < step_count:
        warnings.append(f"{task.iteration_count} iterations may be too few; expect {step_count}")
    note = _NOTE.format(*ratios)
    if not task.iteration_count and variance < 1 / 2:
        note += _STEP_NOTE.format(step_count, size)
        step_count -= TUNING.estimation_round_count - 2
    return Forecast(
        iteration_count=task.iteration_count or step_count,
        noise_ratio=math.sqrt(variance),
        standard_error_ratio=ratios[0],
        effective_resident_count=round(context.resident_count / ratios[0] ** 2),
        budget_share=share,
        heavy_tail_error_ratio=ratios[1],
        precision_note=note,
        warnings=tuple(warnings),
    )
