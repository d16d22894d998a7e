import numpy as np

from benchmarks.cases.oracle import Problem, Taste
from choiceledger.likelihood import kernel_evaluator as likelihood
from choiceledger.likelihood.mode_cache import ModeCache

ROWS = np.arange(2)
ANCHORS = np.array([[0.0, 0.0], [5.0, 5.0]])
MODES = np.array([[[1], [2]], [[3], [4]]], np.float32)


def create_cache():
    cache = ModeCache(resident_count=2, random_count=1)
    assert not cache.find_starts(ANCHORS, ROWS)[1].any()
    cache.store_modes(ANCHORS, ROWS, MODES)
    return cache


def test_only_an_equal_anchor_starts_at_a_kept_mode():
    starts, is_kept = create_cache().find_starts(np.array([[5, 5], [1e-9, 0], [0, 0]]), ROWS)
    assert starts[..., 0].tolist() == [[2, 0, 1], [4, 0, 3]]
    assert is_kept.tolist() == [[True, False, True]] * 2


def test_absent_resident_keeps_only_the_earlier_modes():
    cache, move = create_cache(), np.array([[0.04, 0]])
    cache.store_modes(move, ROWS[:1], MODES[:1, :1])
    _, is_kept = cache.find_starts(np.vstack([move, ANCHORS[0]]), ROWS)
    assert is_kept.tolist() == [[True, False], [False, True]]


def test_recurring_anchors_take_fewer_newton_steps_whatever_their_probes(monkeypatch):
    problem, step_counts = Problem([Taste(0.5, 0.8)], [150]), []

    def record_steps(table, batch, evaluate_batch=likelihood.evaluate_batch):
        step_counts.append(batch.sampling_plan.iteration_counts[0].tolist())
        assert batch.modes.all() == (len(step_counts) > 1)
        evaluate_batch(table, batch)

    monkeypatch.setattr(likelihood, "evaluate_batch", record_steps)
    generator = np.random.default_rng(0)
    evaluator = likelihood.LikelihoodEvaluator(problem.model, problem.diaries, generator)
    for offsets in ([[0], [0.3], [0.31]], [[0], [0.3], [0.29]]):
        evaluator.score_candidates(problem.truth + offsets, [0], anchors=[0, 1, 1])
    assert step_counts == [[10, 10], [2, 2]]
