"""Measures how far annealing drifts when candidates are scored on different cohorts.

    python -m benchmarks.accuracy.drift

Both arms start at the pooled estimate and take the best of 63 random moves, without privacy noise.
In one, all candidates of a step share a cohort. In the other, each candidate has its own 3% of
residents offline and is ranked by its mean log-likelihood.
"""

import click
import numpy as np

from benchmarks.cases.populations import CASES
from choiceledger.estimation.pooled import PooledResult, fit_pooled
from choiceledger.likelihood.kernel_evaluator import LikelihoodEvaluator
from choiceledger.model.specification import parse_model
from choiceledger.queries.records import CANDIDATE_COUNT
from choiceledger.simulation.synthetic.populations import generate_population

_OFFLINE_FRACTION = 0.03


def measure_drift(
    evaluator: LikelihoodEvaluator,
    pooled: PooledResult,
    cohort_count: int,
    step_count: int,
    seed: int,
) -> float:
    """Return the mean distance from the pooled estimate over the second half of the steps."""
    generator = np.random.default_rng(seed)
    rows = np.arange(len(evaluator.trip_counts))
    incumbent, distances = pooled.estimates, []
    for _ in range(step_count):
        candidates = generator.multivariate_normal(
            incumbent, pooled.covariance / 4, CANDIDATE_COUNT
        )
        candidates[0] = incumbent
        scores = evaluator.score_candidates(candidates, rows)
        is_online = generator.random((len(rows), cohort_count)) >= _OFFLINE_FRACTION
        log_likelihoods = scores.log_likelihoods[:, None] + scores.differences
        incumbent = candidates[((log_likelihoods * is_online).sum(0) / is_online.sum(0)).argmax()]
        distances.append(
            np.sqrt(np.mean(((incumbent - pooled.estimates) / pooled.standard_errors) ** 2))
        )
    return float(np.mean(distances[step_count // 2 :]))


@click.command(help=__doc__)
@click.argument("case", default="small", type=click.Choice(list(CASES)))
@click.option("--steps", "step_count", default=100)
@click.option("--seed", default=1)
def main(case: str, step_count: int, seed: int) -> None:
    model = parse_model(CASES[case].model_text)
    diaries = generate_population(CASES[case], seed)[1]
    pooled = fit_pooled(model, diaries, thread_count=1)
    evaluator = LikelihoodEvaluator(model, diaries, np.random.default_rng(seed))
    for label, cohort_count in (("one cohort", 1), ("a cohort per candidate", CANDIDATE_COUNT)):
        distance = measure_drift(evaluator, pooled, cohort_count, step_count, seed)
        click.echo(f"{case}, {label}: distance {distance:.2f}")


if __name__ == "__main__":
    main()
