"""What a fit does not pay for: replicates twice, and a variance's bias in every parameter."""

import numpy as np

from benchmarks.accuracy.harness import InProcessNodes, run_job
from choiceledger.estimation.measurement.statistics import decode_statistic
from choiceledger.estimation.measurement.tails import estimate_mean
from choiceledger.estimation.task import FitTask
from choiceledger.queries.blocks import Block, decode_blocks, factorize_blocks
from choiceledger.queries.records import NodeImbalance, StepResult
from tests.estimation.binary_logits import LOGIT_TASK, generate_binary_diaries


class ReplicatingNodes(InProcessNodes):
    allows_replicates, imbalance = True, NodeImbalance(replicate_scale=0.1)


def test_further_round_for_a_precision_has_no_replicates():
    task, later_count = FitTask(LOGIT_TASK.model_text, precision=1.5), 0
    for seed in range(8):
        result = run_job(task, ReplicatingNodes(task, [generate_binary_diaries()], 0), 20.0, seed)
        units, flags = [], []
        for step in result.steps:
            blocks = decode_statistic(step.plan.statistic).blocks
            shares = [block.replicate_share * block.cost for block in blocks]
            units.append(step.plan.rho_units * sum(shares) / sum(x.cost for x in blocks))
            flags += [any(shares)] * any(block.name == "score_norm" for block in blocks)
        later_count += not flags[-1]
        assert 0.02 < sum(units) / sum(step.plan.rho_units for step in result.steps) < 0.075
        assert "node_disagreement.b_time" in result.estimate.statistics
    assert later_count


def test_skewed_scores_of_a_variance_do_not_widen_the_other_parameters():
    generator, count, size = np.random.default_rng(0), 200_000, 40
    scores = generator.normal(size=(count, size))
    scores[:, :6] = (scores[:, :6] ** 2 - 1) / 2**0.5
    scores *= generator.lognormal(-0.06, 0.25, (count, 1))
    scores -= scores.mean(axis=0)
    norms = np.linalg.norm(scores, axis=1, keepdims=True)

    def draw_releases(values, noise):
        block = Block("values", values.shape[1], 0.85 * size**0.5, 1.0, 11)
        sums = np.asarray(factorize_blocks([block], {"values": values.copy()})).sum(axis=0)
        results = (
            StepResult(None, count, generator.normal(sums, noise), noise, 0, 0) for _ in range(60)
        )
        return [decode_blocks([block], result)["values"] for result in results]

    pairs = list(zip(draw_releases(scores, 40.0), draw_releases(norms, 120.0), strict=True))
    joint, divided = (
        [estimate_mean(*pair, 0.002, skewed_directions=directions) for pair in pairs]
        for directions in (None, np.eye(size)[:, :6])
    )
    joint_variances, variances = (
        np.array([np.diag(x.covariance) for x in xs]) for xs in (joint, divided)
    )
    assert np.median(variances[:, 6:]) < 0.9 * np.median(joint_variances[:, 6:])
    is_covered = np.square([item.values for item in divided]) < 1.96**2 * variances
    assert is_covered.mean() > 0.93 and is_covered.mean(axis=0).min() > 0.85
