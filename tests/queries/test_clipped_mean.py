"""The clipped mean of noised releases, against winsorized means of the exact vectors."""

import numpy as np
import pytest

from choiceledger.queries.blocks import Block, decode_blocks, factorize_blocks
from choiceledger.queries.clipped_mean import estimate_clipped_mean
from choiceledger.queries.records import StepResult

RESIDENT_COUNT, NOISE, NORM_NOISE = 20_000, 15.0, 45.0


def draw_vectors(kind, size):
    generator = np.random.default_rng(0)
    vectors = generator.normal(size=(RESIDENT_COUNT, size)) / size**0.5
    if kind == "lognormal":
        vectors[:, 0] += 1
        vectors *= generator.lognormal(-0.8, 0.9, (RESIDENT_COUNT, 1))
    if kind == "pareto":
        vectors[:, 0] = generator.pareto(2.5, RESIDENT_COUNT)
    if kind == "outliers":
        vectors[:200, 0] = 100
    return vectors


def draw_releases(vectors, noise=NOISE, count=100, first_knot=1.0, layer_count=11, knot_ratio=2.0):
    block = Block("vectors", vectors.shape[1], first_knot, 1.0, layer_count, knot_ratio)
    generator = np.random.default_rng(round(noise))
    sums = np.asarray(factorize_blocks([block], {block.name: vectors.copy()})).sum(axis=0)
    results = (
        StepResult(None, len(vectors), generator.normal(sums, noise), noise, 0, 0)
        for _ in range(count)
    )
    return [decode_blocks([block], result)[block.name] for result in results]


def estimate_means(vectors, **options):
    norms = draw_releases(np.linalg.norm(vectors, axis=1, keepdims=True), NORM_NOISE)
    pairs = zip(draw_releases(vectors), norms, strict=True)
    return [estimate_clipped_mean(*pair, **options) for pair in pairs]


def winsorize(vectors, cap):
    return np.mean(vectors * cap / np.linalg.norm(vectors, axis=1, keepdims=True).clip(cap), axis=0)


def assert_calibrated(estimates, expected_means):
    """Every value covers, and the typical standard error is under twice the error."""
    scores = np.array([x.values for x in estimates]) - expected_means
    scores /= [x.error for x in estimates]
    assert np.mean(np.abs(scores) < 1.96, axis=0).min() >= 0.87
    assert 0.5 < np.sqrt(np.mean(scores**2)) < 1.2


@pytest.mark.parametrize("size", [1, 6])
@pytest.mark.parametrize("kind", ["normal", "lognormal", "pareto", "outliers"])
def test_interval_covers_the_mean_at_its_own_cap(kind, size):
    vectors = draw_vectors(kind, size)
    estimates = estimate_means(vectors)
    assert_calibrated(estimates, [winsorize(vectors, item.cap) for item in estimates])


@pytest.mark.parametrize("kind", ["normal", "lognormal", "pareto", "outliers"])
def test_interval_covers_the_mean_with_a_given_share_capped(kind):
    vectors = draw_vectors(kind, 6)
    cap = np.sort(np.linalg.norm(vectors, axis=1))[-61]
    estimates = estimate_means(vectors, capped_share=60 / RESIDENT_COUNT)
    assert_calibrated(estimates, winsorize(vectors, cap))
    assert 1 / 2 < np.median([item.cap for item in estimates]) / cap < 2


def test_bias_along_a_given_direction_shows_a_group_that_no_layer_does():
    vectors = draw_vectors("lognormal", 30)
    vectors[:60] = 16 * np.eye(30)[5]
    estimates = estimate_means(vectors, capped_share=40 / RESIDENT_COUNT, min_cap=2)
    # In this heavy tail, noise alone exceeds that multiple of the threshold 6% of the time.
    is_biased = np.array(
        [x.measure_biases(np.eye(30)) > 1.6 * x.shrinkage_threshold[1] for x in estimates]
    )
    assert is_biased[:, 5].mean() > 0.3 and is_biased[:, 6:].mean() < 0.07


def test_exact_mean_counts_a_hidden_group_for_the_cap():
    vectors = np.ones((RESIDENT_COUNT, 1))
    vectors[:20] = 32
    releases = draw_releases(vectors, count=400, layer_count=6)
    estimates = [estimate_clipped_mean(item, is_exact=True) for item in releases]
    scores = [(x.values - winsorize(vectors, x.cap)) / x.noise for x in estimates]
    assert np.median([item.cap for item in estimates]) < 32
    assert abs(np.mean(scores)) < 0.2 and 0.85 < np.std(scores) < 1.15
    assert not any(item.bias_bound for item in estimates)


def test_light_tail_costs_little_more_than_clipping():
    errors = [item.error for item in estimate_means(draw_vectors("normal", 6), capped_share=0.003)]
    assert np.median(errors) < 1.3 * 2 * NOISE / RESIDENT_COUNT


def test_detectable_residents_beyond_the_cap_are_reported_as_excess():
    vectors = draw_vectors("outliers", 6)
    estimates = estimate_means(vectors, capped_share=0.05)
    scores = [(x.values + x.excess - vectors.mean(axis=0))[0] / x.excess_noise for x in estimates]
    assert np.mean(np.abs(scores) < 3) > 0.9
    assert sum(x.excess.any() for x in estimate_means(draw_vectors("normal", 6))) <= 2


@pytest.mark.parametrize(("deviation_count", "is_excess"), [(5.5, False), (9.0, True)])
def test_excess_in_a_far_layer_needs_stronger_evidence(deviation_count, is_excess):
    """Of 6 values, noise has a norm of 5.5 standard deviations with a probability of 3.5e-5."""
    [release] = draw_releases(draw_vectors("normal", 6), count=1)
    release.layers[3:] = 0
    release.layers[9, 0] = deviation_count * release.sum_layers(10)[1]
    assert estimate_clipped_mean(release, capped_share=0.05).excess.any() == is_excess


@pytest.mark.parametrize(("layer_count", "knot_ratio"), [(24, 4.0), (12, 8.0), (1, 2.0)])
def test_mean_is_plain_without_noise(layer_count, knot_ratio):
    vectors = draw_vectors("lognormal", 3)
    first_knot = 2.0**-20 if layer_count > 1 else 1e3
    [release] = draw_releases(vectors, 1e-6, 1, first_knot, layer_count, knot_ratio)
    assert estimate_clipped_mean(release).values == pytest.approx(vectors.mean(axis=0), abs=1e-6)


def test_release_of_nobody_is_not_detected():
    estimates = map(estimate_clipped_mean, draw_releases(np.zeros((RESIDENT_COUNT, 2))))
    assert sum(item.is_detected for item in estimates) <= 1
