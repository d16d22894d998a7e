"""Matrices inferred from releases, against the exact unclipped ones."""

import numpy as np
import pytest

from choiceledger.estimation.measurement.basis import WhiteningBasis, create_hessian_block
from choiceledger.estimation.measurement.matrices import compute_triangle_weights, estimate_matrix
from choiceledger.queries.blocks import decode_blocks, factorize_blocks
from choiceledger.queries.records import StepResult

RESIDENT_COUNT, SIZE, NOISE = 20_000, 6, 15.0


def draw_releases(block, values, count=100):
    generator = np.random.default_rng(1)
    sums = np.asarray(factorize_blocks([block], {block.name: values})).sum(axis=0)
    results = (
        StepResult(None, len(values), generator.normal(sums, NOISE), NOISE, 0, 0)
        for _ in range(count)
    )
    return [decode_blocks([block], result)[block.name] for result in results]


def draw_scores():
    generator = np.random.default_rng(0)
    return generator.normal(size=(RESIDENT_COUNT, SIZE))


def estimate_outer_products(rows):
    left, right = np.tril_indices(SIZE)
    block = create_hessian_block(WhiteningBasis(np.eye(SIZE), np.ones(SIZE), SIZE), 1)
    values = rows[:, left] * rows[:, right] * compute_triangle_weights(SIZE)
    return [estimate_matrix(release) for release in draw_releases(block, values, 20)]


def test_matrix_includes_a_direction_that_only_large_residents_have():
    rows = draw_scores()
    rows[:, 0] = 10 * (np.arange(RESIDENT_COUNT) < RESIDENT_COUNT / 100)
    for estimate in estimate_outer_products(rows):
        assert estimate.compose_matrix(estimate.values)[0, 0] == pytest.approx(1, abs=0.35)


def test_only_the_singular_direction_of_a_matrix_is_unresolved():
    rows = draw_scores()
    rows[:, 0] = rows[:, 1]
    for estimate in estimate_outer_products(rows):
        errors = estimate.compute_relative_errors()
        assert errors[0] > 0.4 and errors[1:].max() < 0.1
