"""Coefficients, evaluators and exact values for the tests of the kernel."""

import itertools

import numpy as np

from benchmarks.cases.oracle import Problem, Taste
from choiceledger.likelihood.kernel_evaluator import LikelihoodEvaluator

FIXED = Taste(-0.6, attribute_mean=0.5)
NORMAL = Taste(0.5, 0.8, attribute_mean=1.0)
LOGNORMAL = Taste(-0.7, 0.5, "negative_lognormal")
CONSTANT = Taste(0.4, 1.0, attribute_mean=1.0, is_resident_level=True)
REGIMES = {
    "multinomial": ([FIXED, Taste(0.8)], [1, 9, 17, 150] * 3, 4),
    "typical": ([FIXED, LOGNORMAL, NORMAL], [13, 40, 150] * 4, 4),
    "long": ([CONSTANT, Taste(0.3, attribute_mean=1, is_resident_level=True)], [5000, 2000] * 3, 2),
    "short": ([FIXED, NORMAL, Taste(-0.7, 0.5, "lognormal")], [1, 2, 3, 5, 10] * 6, 3),
    "skewed": ([FIXED, Taste(-3.2, 3.6, attribute_mean=1.0)], [9] * 30, 3),
    "small_deviation": ([FIXED, Taste(0.5, 0.03), LOGNORMAL], [60] * 10, 3),
    "sixteen_alternatives": ([FIXED, NORMAL], [7, 50] * 5, 16),
    "twelve_random": ([Taste(0.2, 0.2)] * 10 + [Taste(-1.5, 0.4, "lognormal")] * 2, [14] * 8, 2),
}


def create_evaluator(problem: Problem, seed: int = 0) -> LikelihoodEvaluator:
    return LikelihoodEvaluator(problem.model, problem.diaries, np.random.default_rng(seed))


def score_all(evaluator, candidates, *arguments):
    rows = np.arange(len(evaluator.trip_counts))
    return evaluator.score_candidates(np.asarray(candidates), rows, *arguments)


def measure_relative_error(actual, expected):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)


def compute_exactly(problem, candidates):
    """Return the oracle's values for candidates whose standard deviations are all 0."""
    origin = np.zeros((1, problem.random_count))
    return np.array(
        [
            [problem.evaluate_points(candidate, origin, start, stop)[0] for candidate in candidates]
            for start, stop in itertools.pairwise(problem.offsets)
        ]
    )
