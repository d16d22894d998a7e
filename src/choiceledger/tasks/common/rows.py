"""Turns estimates into the rows of result tables, and names what their intervals cover."""

import math
from collections.abc import Sequence

import msgspec
import numpy as np
import scipy

from choiceledger.queries.intervals import INTERVAL_Z
from choiceledger.queries.minimum import MINIMUM_RESIDENT_COUNT
from choiceledger.queries.records import Estimate
from choiceledger.queries.results import Estimand, ResultRow, ResultTable
from choiceledger.tasks.handlers import TOO_NOISY_ESTIMATE, Answer
from choiceledger.tasks.ratios.cap_search import Cap
from choiceledger.tasks.ratios.estimates import RatioEstimate
from choiceledger.tasks.ratios.sums import UNLIMITED, Limits

WITHHELD_NOTE, TOO_NOISY_NOTE = "withheld", "too noisy"


def create_row(
    name: str,
    keys: Sequence[str],
    value: float,
    noise: float,
    standard_error: float,
    limits: Limits = UNLIMITED,
    margins: Sequence[float] = (0.0, 0.0),
) -> ResultRow:
    """Return a row whose value and 95% interval lie within limits.

    margins widen the two sides. The row's standard error is then that of a symmetric interval of
    the same width.
    """
    value = float(np.clip(value, *limits))
    lower, upper = compute_interval(value, standard_error, limits, margins)
    standard_error += sum(margins) / (2 * INTERVAL_Z)
    return ResultRow(name, tuple(keys), value, float(noise), float(standard_error), lower, upper)


def compute_interval(
    value: float, error: float, limits: Limits = UNLIMITED, margins: Sequence[float] = (0.0, 0.0)
) -> tuple[float, float]:
    lower, upper = value - INTERVAL_Z * error - margins[0], value + INTERVAL_Z * error + margins[1]
    return float(max(lower, limits[0])), float(min(upper, limits[1]))


def create_cell_row(
    name: str,
    keys: Sequence[str],
    estimate: RatioEstimate,
    cell: tuple[int, int],
    limits: Limits = UNLIMITED,
) -> ResultRow:
    if math.isnan(estimate.values[cell]):
        note = WITHHELD_NOTE if estimate.is_withheld[cell] else TOO_NOISY_NOTE
        return ResultRow(name, tuple(keys), None, note=note)
    noise, margins = math.sqrt(max(estimate.noise_variances[cell], 0)), estimate.margins[cell]
    error = estimate.compute_standard_error(cell)
    row = create_row(name, keys, estimate.values[cell], noise, error, limits, margins)
    if not estimate.has_absence:
        return row
    assert row.value is not None
    error = math.sqrt(error**2 + estimate.absence_variances[cell])
    interval = compute_interval(row.value, error, limits, margins + estimate.absence_margins[cell])
    return msgspec.structs.replace(row, all_residents=interval)


def convert_to_total(row: ResultRow, answered_count: float, eligible_count: float) -> ResultRow:
    """Multiply a mean per resident by the number of residents that each of its intervals is for."""
    if row.value is None:
        return row
    fields = "value", "noise", "standard_error", "lower", "upper"
    totals = {name: answered_count * getattr(row, name) for name in fields}
    if row.all_residents:
        lower, upper = row.all_residents
        totals["all_residents"] = eligible_count * lower, eligible_count * upper
    return msgspec.structs.replace(row, **totals)


def create_mode_table(
    title: str,
    prefix: str,
    modes: Sequence[str],
    estimate: RatioEstimate,
    limits: Limits = UNLIMITED,
    suffix: str = "",
) -> ResultTable:
    """Return a table of one segment, with rows named PREFIX.MODE and the suffix."""
    table_rows = tuple(
        create_cell_row(f"{prefix}.{mode}{suffix}", [mode], estimate, (0, index), limits)
        for index, mode in enumerate(modes)
    )
    return ResultTable(title, ("mode",), table_rows, describe_estimands({prefix: estimate}))


def describe_estimands(
    estimates: dict[str, RatioEstimate], quantity: str = "mean over trips"
) -> dict[str, Estimand]:
    """Return the estimand of each of estimates that was measured, under the same key."""
    return {key: describe_estimand(quantity, x.caps) for key, x in estimates.items() if x.caps}


def describe_estimand(quantity: str, caps: Sequence[Cap]) -> Estimand:
    if len(caps) > 1:
        bounds = " and ".join(f"{cap.bound:.4g}" for cap in caps)
        return Estimand(f"the sum of two winsorized means, whose caps are {bounds}")
    [cap] = caps
    text = f"the winsorized {quantity}, with each resident's deviation capped at {cap.bound:.4g}"
    return Estimand(text, cap.bound)


def list_cap_warnings(caps: Sequence[Cap]) -> list[str]:
    subject = "about {:,.0f} residents have far larger values, weights or diaries than the others"
    warnings = []
    if count := max((cap.included_count for cap in caps), default=0):
        warnings.append(
            f"{subject.format(count)}; a cap was raised to include them, which adds noise (a "
            "filter, a narrower range or a lower maximum weight would avoid that)"
        )
    if count := max((cap.excluded_count for cap in caps), default=0):
        warnings.append(
            f"{subject.format(count)}, and count only up to a cap, so a winsorized value may be "
            "far from the plain one (raise epsilon, or ask for fewer results, to include them)"
        )
    return warnings


def describe_population(subject: str, answer: Answer) -> str:
    """Return an `Estimate.estimand`, for subject among the residents that answer describes."""
    if not answer.missing_count:
        return f"{subject}, for the {answer.eligible_count:,} eligible residents"
    return (
        f"{subject}, for the {answer.represented_count:,} of {answer.eligible_count:,} eligible "
        "residents whose nodes answered"
    )


def compute_p_value(z_score: float) -> float:
    """Return the two-sided p-value of a standard normal statistic."""
    return float(2 * scipy.special.ndtr(-abs(z_score)))


def add_p_value(row: ResultRow) -> ResultRow:
    """Return row with the p-value of the hypothesis that its statistic is 0."""
    if row.value is None or not row.standard_error:
        return row
    return msgspec.structs.replace(row, p_value=compute_p_value(row.value / row.standard_error))


def create_estimate(
    tables: Sequence[ResultTable], answer: Answer | None, warnings: Sequence[str] = ()
) -> Estimate:
    """Return a job's last estimate, with a warning about each kind of row that has no value.

    answer is that of the last query that gave a value.
    """
    notes = [row.note for table in tables for row in table.rows]
    if withheld_count := notes.count(WITHHELD_NOTE):
        warnings = (
            *warnings,
            f"{withheld_count} of {len(notes)} results are withheld: the noised counts of their "
            f"segments' residents do not clear {MINIMUM_RESIDENT_COUNT} (merge segments, or raise "
            "epsilon)",
        )
    if not answer or all(row.note and row.p_value is None for item in tables for row in item.rows):
        is_explained = bool(warnings) and TOO_NOISY_NOTE not in notes
        return Estimate(
            1.0, warnings=(*warnings, *(() if is_explained else TOO_NOISY_ESTIMATE.warnings))
        )
    if noisy_count := notes.count(TOO_NOISY_NOTE):
        warnings = (
            *warnings,
            f"{noisy_count} of {len(notes)} results are too noisy to report (raise epsilon)",
        )
    return Estimate(
        1.0,
        converged=True,
        warnings=tuple(warnings),
        tables=tuple(tables),
        estimand=describe_population("the winsorized values that each table names", answer),
    )
