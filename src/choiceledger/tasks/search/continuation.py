"""Continues a base fit from its record, and allows for changes of the population since that fit.

A member's scores are mostly its base's, so they are as old as that fit. The rules are those of an
ordinary fit (journal/late-changes.md).
"""

import msgspec
import numpy as np

from choiceledger.estimation.inference.population_changes import widen_estimate
from choiceledger.estimation.reuse import get_record_source
from choiceledger.estimation.task import FitTask
from choiceledger.queries.absence import compute_outage_ratios
from choiceledger.queries.records import Estimate
from choiceledger.tasks.search.members import FittedPoint
from choiceledger.tasks.search.session import SearchSession


def continue_task(task: FitTask, record: bytes) -> FitTask:
    """Return task as a continuation of record, which is of the same model. It may be empty."""
    if not record:
        return task
    values = get_record_source(record).values
    return msgspec.structs.replace(
        task, base_record=record, start_values=values, start_covariance=b""
    )


def has_omitted_trips(estimate: Estimate) -> bool:
    return any("trips were left out" in text for text in estimate.warnings)


def is_worth_refitting(session: SearchSession, root: FittedPoint, budget_ratio: float) -> bool:
    """Return whether new measurements would halve a variance that changes have raised.

    budget_ratio is what they may cost, over what root has cost.
    """
    if "precision" not in root.estimate.statistics or budget_ratio <= 0:
        return False
    variance = root.estimate.statistics["precision"][0] ** 2
    expected_variance = 1 + (variance - 1) / min(budget_ratio, 1)
    ratios = compute_outage_ratios(_get_changed_share(session, root), root.active_fractions)
    return bool(variance * (1 + session.eligible_count * ratios.max() ** 2) > 2 * expected_variance)


def widen_for_changes(session: SearchSession, fit: FittedPoint, estimate: Estimate) -> Estimate:
    """Return the estimate of fit as one for the residents and diaries of the latest step."""
    share = _get_changed_share(session, fit)
    widened = widen_estimate(estimate, share, fit.active_fractions, session.eligible_count)
    if not (share and estimate.intervals):
        return widened
    ratios = compute_outage_ratios(share, fit.active_fractions)
    intervals = tuple(
        (_stretch_limit(lower, value, factor), _stretch_limit(upper, value, factor))
        for (lower, upper), value, factor in zip(
            estimate.intervals,
            fit.values.tolist(),
            np.sqrt(1 + session.eligible_count * ratios**2).tolist(),
            strict=True,
        )
    )
    return msgspec.structs.replace(widened, intervals=intervals)


def _stretch_limit(limit: float | None, value: float, factor: float) -> float | None:
    return None if limit is None else value + factor * (limit - value)


def _get_changed_share(session: SearchSession, fit: FittedPoint) -> float:
    return max(session.changed_count - fit.changed_count, 0) / session.eligible_count
