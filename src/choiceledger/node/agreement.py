"""Tests a node's own diaries against each fit's estimate, and tells only its host the result.

The test reads no diary. A fit's last query has its estimate as the centre, and the node has already
summed its residents' scores there. So the work is arithmetic on that one vector, whose duration
follows from the query alone, and every fit logs exactly one line. Nothing here leaves the node.
"""

import logging
from collections.abc import Container
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from choiceledger.estimation.inference.disagreement import compute_tolerances, describe_parameters
from choiceledger.estimation.measurement.statistics import FitStatistic, decode_statistic
from choiceledger.estimation.task import FitTask
from choiceledger.ledger.entries import JobSubmitted, decode_entry
from choiceledger.model.specification import parse_model
from choiceledger.model.structure import Model
from choiceledger.node.scoring.scorer import ScoringTask
from choiceledger.privacy.units import QUANTIZED_NORM
from choiceledger.queries.blocks import decode_blocks
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import QueryPlan, StepResult
from choiceledger.tasks.registry import decode_task

logger = logging.getLogger(__name__)

# A node may lie this many tolerances from the estimate, plus this many of its standard errors.
_TOLERANCE_COUNT = 2.5
_STANDARD_ERROR_COUNT = 3.5
# Larger scores are clipped, so that a few extreme residents raise no alarm.
_LAYER_COUNT = 3
_MIN_RESIDENT_COUNT = 20


class NodeSum(NamedTuple):
    """A node's clipped sum for plan, before its noise."""

    plan: QueryPlan
    words: NDArray[np.int64]
    resident_count: int


@dataclass
class _Fit:
    """node_sum is the latest."""

    job_payload: bytes
    mean_trip_count: float
    node_sum: NodeSum
    has_estimate: bool = False


def find_disagreeing_parameters(
    model: Model, node_sum: NodeSum, mean_trip_count: float
) -> NDArray[np.bool_]:
    """Return whether each parameter's optimum on this node is implausibly far from the centre.

    The negative Hessian along the probes' axes is near the identity, so the step to that optimum is
    the mean score.
    """
    transform, scores = _decode_scores(node_sum)
    deviations = np.linalg.norm(transform, axis=1)
    probes = decode_statistic(node_sum.plan.statistic).probes
    assert probes is not None
    centre = node_sum.plan.get_candidates()[probes.centre_index].astype(np.float64)
    limits = _TOLERANCE_COUNT * compute_tolerances(model, centre, deviations, mean_trip_count)
    limits += _STANDARD_ERROR_COUNT * deviations / np.sqrt(node_sum.resident_count)
    is_far: NDArray[np.bool_] = np.abs(transform @ scores) > limits
    return is_far


def _decode_scores(node_sum: NodeSum) -> tuple[FloatArray, FloatArray]:
    """Return the parameters' change for each unit of the scores, and the mean scores."""
    plan, statistic = node_sum.plan, decode_statistic(node_sum.plan.statistic)
    probes, sums = statistic.probes, node_sum.words / (QUANTIZED_NORM / plan.clip_norm)
    assert probes is not None
    result = StepResult(plan, node_sum.resident_count, sums, 0.0, 0, 0)
    scores, _ = decode_blocks(statistic.blocks, result)["score"].sum_layers(_LAYER_COUNT)
    centre, *points = plan.get_candidates()[probes.centre_index :].astype(np.float64)
    axes = (np.array(points[: len(scores)]) - centre).T / probes.step_length
    return axes * statistic.score_scales, scores


class AgreementMonitor:
    """record_sum may run in the scoring thread, and report_ended_jobs in another."""

    def __init__(self) -> None:
        self._fits: dict[str, _Fit] = {}

    def record_sum(self, task: ScoringTask, words: NDArray[np.int64]) -> None:
        plan, diaries = task.entry.plan, task.store.diaries
        if plan.is_search or len(task.rows) < _MIN_RESIDENT_COUNT:
            return
        statistic = _find_score_statistic(plan)
        if statistic and statistic.probes:
            node_sum = NodeSum(plan, words, len(task.rows))
            new_fit = _Fit(task.job_payload, diaries.trip_count / diaries.resident_count, node_sum)
            fit = self._fits.setdefault(task.entry.job_id, new_fit)
            fit.node_sum = node_sum
            # Only the query that proposes the estimate measures the log-likelihood.
            fit.has_estimate |= any("log_likelihoods" in each.name for each in statistic.blocks)

    def report_ended_jobs(self, active_job_ids: Container[str]) -> None:
        for job_id in [each for each in list(self._fits) if each not in active_job_ids]:
            fit = self._fits.pop(job_id)
            submission = decode_entry(fit.job_payload)
            assert isinstance(submission, JobSubmitted)
            task = decode_task(submission.task)
            if not (fit.has_estimate and isinstance(task, FitTask)):
                continue
            model = parse_model(task.model_text)
            is_far = find_disagreeing_parameters(model, fit.node_sum, fit.mean_trip_count)
            names, columns = describe_parameters(model, is_far)
            text = "This node's diaries agree with the estimate of job %r"
            if names:
                text = (
                    f"This node's diaries disagree with the estimate of job %r in {names}. Check "
                    f"the meaning, sign and unit of {columns} in its files. Only this log says so"
                )
            logger.log(logging.WARNING if names else logging.INFO, text, job_id)


def _find_score_statistic(plan: QueryPlan) -> FitStatistic | None:
    try:
        statistic = decode_statistic(plan.statistic)
    except msgspec.DecodeError:  # It is an analysis's.
        return None
    return statistic if any(block.name == "score" for block in statistic.blocks) else None
