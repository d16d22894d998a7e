"""Checks the likelihood ratios behind `job restrict`'s AIC and BIC, on the public surveys.

python -m benchmarks.accuracy.restricted_criteria --epsilon 1 --epsilon 3 canada london_logit

After a private fit of resampled residents, each parameter is set to 0 in turn. The reference refits
the same residents by quadrature. `wald` puts the Wald statistic in place of the likelihood ratio.
"""

import math

import click
import numpy as np
import pandas as pd

from benchmarks.accuracy.harness import ResampledNodes, run_job
from benchmarks.accuracy.surveys import load_specification, select_diaries
from choiceledger.client.derived.restrictions import restrict_estimate
from choiceledger.estimation.measurement.matrices import unpack_triangle
from choiceledger.estimation.task import FitTask
from choiceledger.model.likelihood_ratios import QuadraticModel, estimate_likelihood_ratio
from choiceledger.model.specification import parse_model
from choiceledger.operator.http.documents.job_documents import create_quadratic_details


def maximize_likelihood(reference, counts, dropped_name=None):
    """Return the highest log-likelihood of the respondents, each taken counts times."""
    is_free = np.array(reference.names) != dropped_name
    values, scales = reference.optimum * is_free, reference.scales[is_free]
    while True:
        total, score, hessian = (
            np.tensordot(counts, each, 1) for each in reference.compute_derivatives(values)
        )
        hessian = hessian[np.ix_(is_free, is_free)] * np.outer(scales, scales)
        eigenvalues, vectors = np.linalg.eigh(hessian)
        step = np.zeros(len(values))
        step[is_free] = scales * (vectors @ (score[is_free] * scales @ vectors / abs(eigenvalues)))
        if score @ step < 1e-3:
            return total
        while counts @ reference.compute_derivatives(values + step)[0] < total:
            step /= 2
        values = values + step


def restrict_fits(name, resident_count, epsilons, seed):
    survey, reference = load_specification(name)
    task, count = FitTask(survey.format_model()), reference.respondent_count
    model, diaries = parse_model(task.model_text), select_diaries(name, np.arange(count))
    rows = np.random.default_rng(seed).integers(count, size=resident_count)
    counts = np.bincount(rows, minlength=count)
    maximum = maximize_likelihood(reference, counts)
    expected = {
        x: 2 * (maximum - maximize_likelihood(reference, counts, x)) for x in model.parameter_names
    }
    for epsilon in epsilons:
        result = run_job(task, ResampledNodes(task, diaries, rows, seed), epsilon, seed)
        if not result.estimate.converged:
            continue
        covariance = unpack_triangle(np.frombuffer(result.estimate.covariance, "<f8"))
        details = create_quadratic_details(result.estimate)
        matrices = np.array([details.inverse_hessian, details.noise_covariance])
        quadratic = QuadraticModel(*matrices, details.hessian_error)
        for dropped_name, ratio in expected.items():
            estimate = restrict_estimate(
                model, result.parameters, covariance, [f"{dropped_name}=0"]
            )
            found, penalty = (
                estimate_likelihood_ratio(estimate, quadratic),
                math.log(resident_count),
            )
            is_resolved = not found.lower <= penalty <= found.upper
            yield {
                "name": name,
                "epsilon": epsilon,
                "covers": found.lower <= ratio <= found.upper,
                "BIC resolved": is_resolved,
                "BIC wrong": is_resolved and (found.value > penalty) != (ratio > penalty),
                "wald BIC wrong": (estimate.test.statistic > penalty) != (ratio > penalty),
                "value / reference": found.value / ratio,
                "wald / reference": estimate.test.statistic / ratio,
            }


@click.command(help=__doc__)
@click.argument("names", nargs=-1, required=True)
@click.option("--residents", "resident_count", default=20_000)
@click.option("--epsilon", "epsilons", type=float, multiple=True, required=True)
@click.option("--first-seed", default=0)
@click.option("--seeds", "seed_count", default=5)
def main(names, resident_count, epsilons, first_seed, seed_count):
    table = pd.DataFrame(
        row
        for name in names
        for seed in range(first_seed, first_seed + seed_count)
        for row in restrict_fits(name, resident_count, epsilons, seed)
    )
    statistics = {x: "median" if "/" in x else "mean" for x in table.columns[2:]}
    for keys in (["name", "epsilon"], ["epsilon"]):
        groups = table.groupby(keys)
        click.echo(groups.agg(statistics).assign(count=groups.size()).round(3).to_string())


if __name__ == "__main__":
    main()
