"""Widens a result that was measured before some of the job's residents left or changed."""

import math

import msgspec
import scipy

from choiceledger.queries.absence import compute_outage_ratios
from choiceledger.queries.results import ResultRow
from choiceledger.tasks.common import rows
from choiceledger.tasks.handlers import Answer


def widen_row(
    row: ResultRow, active_fraction: float, answer: Answer, last_answer: Answer
) -> ResultRow:
    """Return a row of answer for the population of last_answer.

    The row's standard error is at least the sampling error of answer's cohort.
    """
    if not (count := last_answer.changed_count - answer.changed_count):
        return row
    error = compute_outage_ratios(count / last_answer.eligible_count, active_fraction)
    factor = math.sqrt(1 + answer.cohort_size * error**2)
    p_value = row.p_value
    if p_value is not None:
        p_value = rows.compute_p_value(scipy.special.ndtri(max(p_value, 1e-300) / 2) / factor)
    if row.value is not None and row.standard_error is not None:
        assert row.lower is not None and row.upper is not None
        row = msgspec.structs.replace(
            row,
            standard_error=factor * row.standard_error,
            lower=row.value - factor * (row.value - row.lower),
            upper=row.value + factor * (row.upper - row.value),
        )
    if row.value is not None and row.all_residents:
        lower, upper = (row.value + factor * (limit - row.value) for limit in row.all_residents)
        row = msgspec.structs.replace(row, all_residents=(lower, upper))
    return msgspec.structs.replace(row, p_value=p_value)
