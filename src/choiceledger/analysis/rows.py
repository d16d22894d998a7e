"""Turns estimates into the rows of result tables."""

import math
from collections.abc import Sequence

import scipy

from choiceledger.analysis.bounds import NORMAL_QUANTILE_95
from choiceledger.analysis.handlers import TOO_NOISY_ESTIMATE
from choiceledger.analysis.long_diaries import SizeEstimate
from choiceledger.analysis.minimum_count import MINIMUM_RESIDENT_COUNT
from choiceledger.analysis.ratio_sums import UNLIMITED, Limits
from choiceledger.analysis.ratios import RatioEstimate
from choiceledger.queries.records import Estimate
from choiceledger.queries.results import ResultRow, ResultTable

WITHHELD_NOTE, TOO_NOISY_NOTE = "withheld", "too noisy"


def create_row(
    name: str,
    keys: Sequence[str],
    value: float,
    noise: float,
    standard_error: float,
    limits: Limits = UNLIMITED,
    outlier_margins: Sequence[float] = (0.0, 0.0),
) -> ResultRow:
    """Return a row whose value and 95% interval lie within limits.

    outlier_margins widen the two sides. The row's standard error is then that of a symmetric
    interval of the same width.
    """

    def apply_limits(number: float) -> float:
        return float(min(max(number, limits[0]), limits[1]))

    value, margin = apply_limits(value), NORMAL_QUANTILE_95 * standard_error
    lower = apply_limits(value - margin - outlier_margins[0])
    upper = apply_limits(value + margin + outlier_margins[1])
    standard_error += sum(outlier_margins) / (2 * NORMAL_QUANTILE_95)
    return ResultRow(name, tuple(keys), value, float(noise), float(standard_error), lower, upper)


def create_cell_row(
    name: str,
    keys: Sequence[str],
    estimate: RatioEstimate,
    cell: tuple[int, int],
    limits: Limits = UNLIMITED,
    factor: float = 1.0,
) -> ResultRow:
    """Return the row of factor times one cell of estimate."""
    if math.isnan(estimate.values[cell]):
        note = WITHHELD_NOTE if estimate.is_withheld[cell] else TOO_NOISY_NOTE
        return ResultRow(name, tuple(keys), None, note=note)
    noise = factor * math.sqrt(max(estimate.noise_variances[cell], 0))
    standard_error = factor * estimate.compute_standard_error(cell)
    value, margins = factor * estimate.values[cell], factor * estimate.outlier_margins[cell]
    return create_row(name, keys, value, noise, standard_error, limits, margins)


def create_total_row(share: ResultRow, sizes: SizeEstimate) -> ResultRow:
    """Return share times the mean size. Its standard error is that of a symmetric interval."""
    if share.value is None or share.standard_error is None:
        return share
    size = sizes.clipped + sizes.detected_excess
    lower, upper = sizes.compute_total_interval(share.value, share.standard_error)
    error = (upper - lower) / (2 * NORMAL_QUANTILE_95)
    sampling_variance = size**2 * (share.standard_error**2 - share.noise**2)
    sampling_variance += (share.value * sizes.absence_error) ** 2
    noise = math.sqrt(max(error**2 - sampling_variance, 0))
    lower = max(lower, 0.0)
    value = max(size * share.value, lower)
    return ResultRow(share.name, share.keys, value, noise, error, lower, upper)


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
    return ResultTable(title, ("mode",), table_rows)


def compute_p_value(z_score: float) -> float:
    """Return the two-sided p-value of a standard normal statistic."""
    return float(2 * scipy.special.ndtr(-abs(z_score)))


def create_estimate(tables: Sequence[ResultTable], warnings: Sequence[str] = ()) -> Estimate:
    """Return a job's last estimate, with a warning about each kind of row that has no value."""
    notes = [row.note for table in tables for row in table.rows]
    if withheld_count := notes.count(WITHHELD_NOTE):
        warnings = (
            *warnings,
            f"{withheld_count} of {len(notes)} results are withheld: their noised counts of "
            f"residents do not clear {MINIMUM_RESIDENT_COUNT} (merge classes, or raise epsilon)",
        )
    if all(row.note and row.p_value is None for table in tables for row in table.rows):
        is_explained = bool(warnings) and TOO_NOISY_NOTE not in notes
        return Estimate(
            1.0, warnings=(*warnings, *(() if is_explained else TOO_NOISY_ESTIMATE.warnings))
        )
    if noisy_count := notes.count(TOO_NOISY_NOTE):
        warnings = (
            *warnings,
            f"{noisy_count} of {len(notes)} results are too noisy to report (raise epsilon)",
        )
    return Estimate(1.0, converged=True, warnings=tuple(warnings), tables=tuple(tables))
