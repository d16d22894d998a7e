"""Means and matrices inferred from releases, against the exact unclipped ones."""

import numpy as np
import pytest

from choiceledger.fit.basis import WhiteningBasis, create_hessian_block, create_score_block
from choiceledger.fit.matrices import compute_triangle_weights, estimate_matrix
from choiceledger.fit.statistics import NORM_BIN_EDGES
from choiceledger.fit.tails import estimate_heavy_tail_probability, estimate_mean
from choiceledger.queries.blocks import Block, decode_blocks, factorize_blocks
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


def draw_scores(kind):
    generator = np.random.default_rng(0)
    scores = generator.normal(size=(RESIDENT_COUNT, SIZE))
    if kind == "outliers":
        scores[:200, 0] = 100
    if kind == "skewed":
        scores[:, 0] += 1
        scores *= generator.lognormal(-0.8, 0.9, (RESIDENT_COUNT, 1))
    return scores


@pytest.mark.parametrize(
    ("kind", "heavy_tail_probability"), [("normal", 0), ("outliers", 0), ("skewed", 1)]
)
def test_error_of_the_mean_matches_its_variance(kind, heavy_tail_probability):
    scores = draw_scores(kind)
    releases = draw_releases(create_score_block(SIZE, 1), scores)
    estimates = [estimate_mean(release, heavy_tail_probability) for release in releases]
    squares = [(item.values - scores.mean(axis=0)) ** 2 / item.variance for item in estimates]
    assert 0.5 < np.sqrt(np.mean(squares)) < 1.2


def test_light_tail_costs_little_more_than_clipping():
    releases = draw_releases(create_score_block(SIZE, 1), draw_scores("normal"))
    stddev = np.median([estimate_mean(release, 0).variance for release in releases]) ** 0.5
    assert stddev < 1.3 * 2 * SIZE**0.5 * NOISE / RESIDENT_COUNT


@pytest.mark.parametrize(("kind", "expected"), [("normal", 0), ("skewed", 1)])
def test_histogram_tells_heavy_tails_from_light_ones(kind, expected):
    bins = np.digitize(np.linalg.norm(draw_scores(kind), axis=1) / SIZE**0.5, NORM_BIN_EDGES)
    (release,) = draw_releases(Block("histogram", 5, 1.0), np.eye(5)[bins], 1)
    assert estimate_heavy_tail_probability(release, SIZE) == pytest.approx(expected, abs=0.01)


def estimate_outer_products(rows):
    left, right = np.tril_indices(SIZE)
    block = create_hessian_block(WhiteningBasis(np.eye(SIZE), np.ones(SIZE), SIZE), 1)
    values = rows[:, left] * rows[:, right] * compute_triangle_weights(SIZE)
    return [estimate_matrix(release) for release in draw_releases(block, values, 20)]


def test_matrix_includes_a_direction_that_only_large_residents_have():
    rows = draw_scores("normal")
    rows[:, 0] = 10 * (np.arange(RESIDENT_COUNT) < RESIDENT_COUNT / 100)
    for estimate in estimate_outer_products(rows):
        assert estimate.compose_matrix(estimate.values)[0, 0] == pytest.approx(1, abs=0.35)


def test_only_the_singular_direction_of_a_matrix_is_unresolved():
    rows = draw_scores("normal")
    rows[:, 0] = rows[:, 1]
    for estimate in estimate_outer_products(rows):
        errors = estimate.compute_relative_errors()
        assert errors[0] > 0.4 and errors[1:].max() < 0.1
