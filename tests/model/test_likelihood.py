import functools
import os
import re
import subprocess
import sys

import numpy as np
import pytest

from benchmarks.cases.oracle import Problem, Taste
from benchmarks.cases.quadrature import expand_by_quadrature
from benchmarks.cases.surveys import SURVEY_MODELS
from choiceledger.base.transactions import Transaction
from choiceledger.likelihood.kernel import batches
from choiceledger.likelihood.kernel.arrays import create_arena
from choiceledger.likelihood.kernel.simd import HAS_AVX512
from choiceledger.likelihood.kernel_evaluator import LikelihoodEvaluator
from choiceledger.model.data.design import build_design, build_terms
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model
from tests.model.kernel_cases import (
    FIXED,
    LOGNORMAL,
    NORMAL,
    REGIMES,
    create_evaluator,
    score_all,
)

STEP = 0.01


def score_probes(evaluator, candidates):
    return score_all(evaluator, candidates, 16, [0] + [1] * (len(candidates) - 1))


@functools.cache
def prepare_regime(name: str) -> tuple[Problem, np.ndarray, np.ndarray]:
    """Return a problem, mirrored probes along each axis, and the oracle's log-likelihoods."""
    problem = Problem(*REGIMES[name])
    steps = STEP * np.eye(len(problem.truth))
    candidates = problem.truth + np.vstack([0 * steps[0], steps, -steps])
    return problem, candidates, problem.compute_log_likelihoods(candidates)


def expand_all(evaluator, candidates, *arguments):
    rows = np.arange(len(evaluator.trip_counts))
    return evaluator.expand_log_likelihoods(np.asarray(candidates), rows, *arguments)


@pytest.mark.parametrize("name", REGIMES)
def test_scores_without_hessians_equal_those_of_an_expansion(name):
    problem, candidates, _ = prepare_regime(name)
    expected = expand_all(create_evaluator(problem), candidates).scores
    actual = create_evaluator(problem).compute_scores(candidates, np.arange(len(expected)))
    assert expected.any()
    np.testing.assert_allclose(actual, expected, rtol=1e-5, atol=1e-7)


@pytest.mark.parametrize("name", ["typical", "skewed", "small_deviation", "long"])
def test_fewer_hessian_draws_change_neither_the_scores_nor_the_mean_hessian(name):
    problem, candidates, _ = prepare_regime(name)
    candidates = candidates[: 1 + len(problem.truth)]
    evaluator, reference, errors = create_evaluator(problem), create_evaluator(problem), []
    for _ in range(200):
        actual, expected = (
            expand_all(evaluator, candidates, 16, 4),
            expand_all(reference, candidates),
        )
        np.testing.assert_array_equal(actual.scores, expected.scores)
        errors.append((actual.negative_hessians - expected.negative_hessians).mean(axis=0))
    scales = np.sqrt(np.abs(np.einsum("naa->na", expected.negative_hessians)).mean(axis=0))
    errors /= np.outer(scales, scales)
    assert 0 < errors.std(axis=0).max() < 0.5
    assert (np.abs(errors.mean(axis=0)) < 1e-4 + 4 * errors.std(axis=0) / np.sqrt(200)).all()


@pytest.mark.parametrize("alternative_count", [2, 3, 4, 5, 6, 7])
def test_expansion_matches_quadrature_for_each_grouping_of_the_rivals(alternative_count):
    problem = Problem([FIXED, LOGNORMAL, NORMAL], [13, 40, 300], alternative_count)
    actual = expand_all(create_evaluator(problem), problem.truth + np.eye(6, 5, -1), 1024)
    expected = expand_by_quadrature(problem.model, problem.diaries, problem.truth, [141, 141])
    np.testing.assert_allclose(actual.scores, expected.scores, rtol=0.01, atol=0.01)
    np.testing.assert_allclose(actual.negative_hessians, expected.negative_hessians, 0.01, 0.1)


@pytest.mark.skipif(not HAS_AVX512, reason="the other tests already use the smaller tiles")
def test_expansion_matches_quadrature_without_avx512():
    target = {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": "+avx2,+fma"}
    command = [sys.executable, "-m", "pytest", __file__, "-k", "each_grouping_of_the_rivals"]
    result = subprocess.run(command, env=os.environ | target, capture_output=True, text=True)
    assert "6 passed" in result.stdout, result.stdout


@pytest.mark.parametrize("alternative_count", [2, 16])
@pytest.mark.parametrize("random_count", [0, 1, 12])
@pytest.mark.parametrize("fixed_count", [1, 39])
def test_scratch_memory_suffices_for_extreme_shapes(alternative_count, random_count, fixed_count):
    tastes = [Taste(0.05)] * fixed_count + [Taste(0.1, 0.2)] * random_count
    problem = Problem(tastes, [1, 3000], alternative_count)
    evaluator, size = create_evaluator(problem), len(problem.truth)
    candidates = problem.truth + STEP * np.eye(64, size, -1)
    for row, draw_counts in ((0, (4096, 4096)), (0, (4096, 1)), (0, (1, 1)), (1, (8, 1))):
        for stop in (2, 64):
            result = evaluator.expand_log_likelihoods(candidates[:stop], [row], *draw_counts)
            assert np.isfinite(result.negative_hessians).all()
        for anchors in ((), [0] * 64):
            result = evaluator.score_candidates(candidates, [row], draw_counts[0], anchors)
            assert np.isfinite(result.differences).all()


def test_shifts_do_not_depend_on_the_division_into_batches(monkeypatch):
    problem, candidates, _ = prepare_regime("typical")
    shifts = []
    monkeypatch.setattr(
        "choiceledger.likelihood.kernel_evaluator.evaluate_batch",
        lambda table, batch: (
            shifts.append(batch.shifts.tobytes()),
            batches.evaluate_batch(table, batch),
        ),
    )
    for division in ([[0, 1], [2, 3]], [[0, 2], [1, 3]]):
        evaluator = create_evaluator(problem)
        for transaction in (Transaction(), Transaction()):
            with transaction.collect_updates():
                for rows in division:
                    evaluator.compute_scores(candidates, rows)
            transaction.commit_updates()
    assert shifts == 2 * [shifts[0], shifts[0], shifts[2], shifts[2]]
    assert shifts[0] != shifts[2]


def test_one_residents_absence_changes_no_other_residents_results():
    problem, candidates, _ = prepare_regime("typical")
    results = []
    for first_rows in ([0, 1, 2, 3, 4, 5], [0, 1, 2, 6, 7, 8]):
        evaluator = create_evaluator(problem)
        evaluator.compute_scores(candidates, first_rows, 2)
        results.append(evaluator.compute_scores(candidates, np.arange(6)))
    np.testing.assert_array_equal(results[0][:3], results[1][:3])
    assert not np.array_equal(results[0][3:], results[1][3:])


@pytest.mark.parametrize("name", REGIMES)
def test_results_do_not_depend_on_the_contents_of_scratch_memory(name, monkeypatch):
    problem, candidates, _ = prepare_regime(name)
    results = []
    for byte in (0, 0x41, 0xFF):

        def create_filled_arena(vector_count, byte=byte):
            arena = create_arena(vector_count)
            arena.memory[:] = byte
            return arena

        monkeypatch.setattr(batches, "create_arena", create_filled_arena)
        evaluator = create_evaluator(problem)
        expansion = expand_all(evaluator, candidates, 16, 4)
        results.append(vars(expansion) | vars(score_all(evaluator, candidates[:3], 1)))
        results[-1]["probes"] = score_probes(evaluator, candidates).differences
    np.testing.assert_equal(results[1:], [results[0]] * 2)


@pytest.mark.parametrize("name", REGIMES)
def test_log_likelihoods_match_the_oracle(name):
    problem, candidates, expected = prepare_regime(name)
    result = score_all(create_evaluator(problem), candidates[:1], 4096)
    np.testing.assert_allclose(result.log_likelihoods, expected[:, 0], atol=0.05)


@pytest.mark.parametrize("name", REGIMES)
def test_expansion_matches_the_oracles_finite_differences(name):
    problem, candidates, values = prepare_regime(name)
    forward, backward = np.split(values[:, 1:] - values[:, :1], 2, axis=1)
    expansion = expand_all(create_evaluator(problem), candidates[: 1 + len(problem.truth)], 4096)
    for actual, expected in (
        (expansion.scores, (forward - backward) / 2),
        (np.einsum("naa->na", expansion.negative_hessians), -(forward + backward)),
    ):
        errors = np.abs(actual - expected).mean(axis=0) / np.sqrt(np.mean(expected**2, axis=0))
        # The oracle's own quasi-random rule errs by up to 0.03 in twelve dimensions.
        assert errors.max() < (0.05 if problem.random_count > 2 else 0.01)


@pytest.mark.parametrize("deviation", [0.0, 1e-6, 0.02])
def test_gain_from_a_standard_deviation_near_zero_matches_the_oracle_and_is_even(deviation):
    problem = Problem([FIXED, Taste(0.5, deviation)], [5, 40, 150] * 4)
    candidates = np.array([[-0.6, 0.5, value] for value in (deviation, 0.0, 0.1, -0.1)])
    expected = problem.compute_log_likelihoods(candidates)
    differences = score_all(create_evaluator(problem), candidates, 64).differences
    np.testing.assert_allclose(differences, expected - expected[:, :1], atol=0.01)
    np.testing.assert_array_equal(differences[:, 2], differences[:, 3])


@pytest.mark.parametrize("fixed_value", [-3.0, -40.0, 2000.0])
def test_distant_candidate_does_not_saturate(fixed_value):
    problem = Problem([FIXED, Taste(0.5, 0.0)], [150, 600])
    candidates = np.array([problem.truth, [fixed_value, 0.5, 0.0]])
    for ordered in (candidates, candidates[::-1]):
        expected = problem.compute_log_likelihoods(ordered)
        differences = score_all(create_evaluator(problem), ordered).differences
        np.testing.assert_allclose(differences, expected - expected[:, :1], rtol=1e-5)


def test_candidates_with_a_much_smaller_standard_deviation_match_the_oracle():
    problem = Problem([FIXED, NORMAL], [20, 60, 150] * 2)
    near = problem.truth + STEP * np.vstack([np.zeros(3), np.eye(3)])
    distant = [[-0.4 - 0.05 * index, 0.3, 0.002 * index] for index in range(4)]
    candidates = np.vstack([near[:2], distant, near[2:]])
    # The oracle keeps only the points that matter to its first candidate.
    expected = np.hstack([problem.compute_log_likelihoods(row[np.newaxis]) for row in candidates])
    result = score_all(create_evaluator(problem), candidates, 1024)
    np.testing.assert_allclose(result.log_likelihoods, expected[:, 0], atol=0.005)
    np.testing.assert_allclose(result.differences, expected - expected[:, :1], atol=0.005)


def test_log_likelihoods_follow_a_jump_of_the_incumbent_and_changing_rows():
    problem, candidates, expected = prepare_regime("typical")
    evaluator = create_evaluator(problem)
    evaluator.score_candidates(candidates + 3, [0, 2, 5, 8])
    rows = [8, 1, 2, 11]
    result = evaluator.score_candidates(candidates, rows, 256)
    np.testing.assert_allclose(result.log_likelihoods, expected[rows, 0], atol=0.05)
    np.testing.assert_allclose(result.differences, expected[rows] - expected[rows, :1], atol=1e-3)


@pytest.mark.parametrize("probe_count", [0, 1, 5, 63])
def test_expansion_is_linear_in_dense_probes_of_the_largest_model(probe_count):
    problem = Problem([Taste(0.1, 0.2)] * 12 + [Taste(0.05)] * 104, [3, 300], 16)
    # Coefficients from 20 on remain in one alternative each.
    text = re.sub(
        r" \+ b(\d+) \* x\d+_(\d+)",
        lambda term: term[0] * (int(term[1]) < 20 or int(term[1]) % 16 == int(term[2])),
        problem.model_text,
    )

    def expand(steps):
        evaluator = LikelihoodEvaluator(
            parse_model(text), problem.diaries, np.random.default_rng(0)
        )
        return expand_all(evaluator, np.vstack([problem.truth, problem.truth + steps]))

    mixing, axes = np.random.default_rng(0).normal(size=(probe_count, 63)), np.eye(128)[-125::2]
    actual, expected = expand(mixing @ axes), expand(axes)
    np.testing.assert_allclose(actual.scores, expected.scores @ mixing.T, atol=0.01)
    hessians = mixing @ expected.negative_hessians @ mixing.T
    np.testing.assert_allclose(actual.negative_hessians, hessians, atol=0.1)


@pytest.mark.parametrize("value", [np.nan, np.inf, 1e300, 1e14, -1e9, 0.0])
@pytest.mark.parametrize("column", ["choice", "available_1", "x0_0", "x1_1", "x2_1"])
def test_one_diary_changes_no_other_residents_results(column, value):
    problem, candidates, _ = prepare_regime("typical")
    diaries = problem.diaries
    diaries.columns[column][diaries.offsets[1] : diaries.offsets[2] : 2] = value
    evaluator = LikelihoodEvaluator(problem.model, diaries, np.random.default_rng(0))
    reference = create_evaluator(problem)
    for evaluate in (score_all, expand_all, score_probes, score_all):
        results = (vars(evaluate(item, candidates)).values() for item in (evaluator, reference))
        for actual, expected in zip(*results, strict=True):
            assert np.isfinite(actual).all()
            np.testing.assert_array_equal(np.delete(actual, 1, 0), np.delete(expected, 1, 0))


@pytest.mark.parametrize("trip_count", [0, 14, 41, 149, 200])
@pytest.mark.parametrize("scale", [1, 1e6, 1e20, [1, 1, 1, 1, 3e38]])
def test_one_diarys_length_changes_no_other_residents_results(trip_count, scale):
    problem = Problem([FIXED, LOGNORMAL, NORMAL], [1, 4, 13, 40, 150] * 12 + [3000])
    candidates = scale * (problem.truth + 0.1 * np.eye(6, 5, -1))
    offsets = np.append(problem.offsets[:-1], problem.offsets[-2] + trip_count)
    columns = {name: values[: offsets[-1]] for name, values in problem.diaries.columns.items()}
    shortened = LikelihoodEvaluator(
        problem.model, Diaries(offsets, columns), np.random.default_rng(0)
    )
    reference = create_evaluator(problem)
    for evaluate in (score_all, expand_all, score_probes):
        results = (vars(evaluate(item, candidates)).values() for item in (shortened, reference))
        for actual, expected in zip(*results, strict=True):
            np.testing.assert_array_equal(actual[:-1], expected[:-1])


@pytest.mark.parametrize("offsets", [[0], [0, 0, 0], [0, 0, 4]])
def test_diaries_without_the_models_columns_score_zero(offsets):
    problem, candidates, _ = prepare_regime("typical")
    evaluator = LikelihoodEvaluator(
        problem.model, Diaries(np.array(offsets), {}), np.random.default_rng()
    )
    result = score_all(evaluator, candidates)
    assert result.differences.shape == (len(offsets) - 1, len(candidates))
    expansion = expand_all(evaluator, candidates)
    for values in (*vars(result).values(), *vars(expansion).values(), evaluator.trip_counts):
        assert not values.any()


def test_fixed_parameters_and_offsets_equal_free_parameters_at_those_values():
    problem, candidates, expected = prepare_regime("typical")
    text = problem.model_text.replace("b0 = {}", "").replace("b0 *", "-0.6 *")
    text = text.replace('"normal"', '"normal", fixed = 0.5').replace(
        '"negative_lognormal"', '"negative_lognormal", sigma = { fixed = 0.5 }'
    )
    model = parse_model(text)
    assert model.parameter_names == ("b1.mu", "b2.sd")
    evaluator = LikelihoodEvaluator(model, problem.diaries, np.random.default_rng(0))
    result = score_all(evaluator, candidates[np.ix_([0, 2, 5], [1, 4])], 512)
    np.testing.assert_allclose(result.log_likelihoods, expected[:, 0], atol=0.05)
    np.testing.assert_allclose(
        result.differences, expected[:, [0, 2, 5]] - expected[:, :1], atol=1e-3
    )


def test_null_log_likelihoods_and_attribute_variances():
    problem = Problem([NORMAL, FIXED], [3, 0, 20])
    evaluator = create_evaluator(problem)
    masked = np.where(problem.available[..., None], problem.attributes, np.nan)
    variances = np.nanvar(masked, axis=1)[:, [0, 0, 1]]
    expected = [variances[3:].sum(axis=0), np.zeros(3)]
    terms = build_terms(problem.model)
    actual = build_design(problem.model, problem.diaries).compute_attribute_variances(terms)
    np.testing.assert_allclose(
        actual[[2, 1]][:, terms.parameter_positions % terms.coefficient_count], expected, rtol=1e-5
    )
    null = problem.compute_log_likelihoods(np.zeros((1, 3)))[:, 0]
    np.testing.assert_allclose(evaluator.null_log_likelihoods, null, atol=1e-9)


def test_invalid_arguments_are_refused_before_the_kernel_runs():
    problem = Problem([NORMAL], [3])
    evaluator = create_evaluator(problem)
    for shape in ((0, 2), (4, 3)):
        with pytest.raises(ValueError, match="shape"):
            evaluator.score_candidates(np.zeros(shape), [0])
    with pytest.raises(ValueError, match="draw_count"):
        evaluator.score_candidates(np.zeros((1, 2)), [0], 0)
    with pytest.raises(IndexError):
        evaluator.score_candidates(np.zeros((1, 2)), [1])


def test_swissmetro_log_likelihood_matches_dense_quadrature():
    survey = SURVEY_MODELS["S2"]
    evaluator = LikelihoodEvaluator(
        parse_model(survey.text), survey.read_diaries(), np.random.default_rng(0)
    )
    result = score_all(evaluator, [[-0.5749, -3.2210, 3.6514, -1.6597, 0.2818]], 256)
    assert result.log_likelihoods.sum() == pytest.approx(-4359.4128, abs=0.3)
    assert evaluator.null_log_likelihoods.sum() == pytest.approx(-6964.663, abs=1e-3)


@pytest.mark.parametrize("level", [1e5, -1.8e9])
def test_level_that_all_alternatives_share_does_not_change_the_results(level):
    problem, candidates, _ = prepare_regime("typical")
    model = parse_model(re.sub(r"x\d_\d", rf"(\g<0> + {level})", problem.model_text))
    evaluator = LikelihoodEvaluator(model, problem.diaries, np.random.default_rng(0))
    result, expected = (
        score_all(item, candidates) for item in (evaluator, create_evaluator(problem))
    )
    np.testing.assert_allclose(result.log_likelihoods, expected.log_likelihoods, atol=1e-3)
    np.testing.assert_allclose(result.differences, expected.differences, atol=1e-3)
