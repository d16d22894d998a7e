"""Runs and checks fits of nonlinear and nested models, whose intervals may be asymmetric."""

import numpy as np

from benchmarks.accuracy.harness import ResampledNodes, run_job
from benchmarks.accuracy.nonlinear_models import compute_intervals, compute_z_scores
from choiceledger.estimation.task import FitTask


def run_fit_on_copies(case, seed, diary_length, copy_count, epsilon=1.0, ranges=(), **tables):
    """Return a fit of copy_count copies of 3,000 diaries, and their independent maximum."""
    diaries = case.generate_diaries(3000, diary_length, seed)
    task = FitTask(case.format_model(**tables), column_ranges=dict(ranges))
    nodes = ResampledNodes(task, diaries, np.tile(np.arange(3000), copy_count), seed)
    return run_job(task, nodes, epsilon, seed), case.maximize_likelihood(diaries)[0]


def assert_no_wrong_parameter(result, expected, max_z_score=3):
    """A result without any standard error fails too, since it would pass for any expected."""
    assert np.isfinite(result.standard_errors).any(), result.estimate.warnings
    z_scores = compute_z_scores(result, expected)
    assert (z_scores < max_z_score).all(), (z_scores, compute_intervals(result), expected)


def assert_within_standard_errors(result, expected):
    """A parameter without a standard error must have expected in its interval."""
    (lower, upper), errors = compute_intervals(result), result.standard_errors
    is_near = np.abs(result.parameters - expected) < 3 * errors
    is_inside = (lower <= expected) & (expected <= upper)
    assert np.where(np.isnan(errors), is_inside, is_near).all(), (lower, upper, expected)
