"""Measures what a search of the `metro` model costs, in fits, and checks it against `pooled`.

    python -m benchmarks.accuracy.mixed_searches --variants 200 --diaries 4000 --residents 400000

Each variant omits about half of eight significant terms. With --residents above --diaries, the
diaries are resampled and each is evaluated once: the privacy noise is that of the larger
population, and the simulation error that of the smaller one.
"""

import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import re
import time

import click
import numpy as np

from benchmarks.accuracy.harness import ResampledNodes, run_job
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.estimation.reuse import name_record
from choiceledger.estimation.task import FitTask
from choiceledger.model.specification import parse_model
from choiceledger.privacy.units import QUANTIZED_NORM, RHO_UNIT
from choiceledger.simulation.synthetic.populations import (
    PRESETS,
    generate_population,
    resize_population,
)
from choiceledger.tasks.resident_vectors import warm_up
from choiceledger.tasks.search.catalog import expand_files
from choiceledger.tasks.search.record import SearchTask
from choiceledger.tasks.search.results import decode_results
from choiceledger.tasks.search.variant import create_variant_task

NODE_RESIDENT_COUNT = 200
OPTIONAL_NAMES = (
    *("b_congestion", "b_transfers", "b_hill_bike", "b_hill_walk"),
    *("b_income_transit", "b_rain_bike", "b_rain_walk", "b_income_bike"),
)


def create_catalog_text():
    pattern = rf"(?m)^({'|'.join(OPTIONAL_NAMES)}) = {{}}"
    text, count = re.subn(pattern, r"\1 = { optional = true }", PRESETS["metro"].model_text)
    assert count == len(OPTIONAL_NAMES)
    return text


class NodeSizedBatches(ResampledNodes):
    """Evaluates as many diaries in a call as a node of the mean size does."""

    def sum_vectors(self, plan, cohort, thread_count=1):
        counts, total = np.bincount(self._source_rows[cohort]), np.zeros(plan.word_count)
        rows, batch_size = np.flatnonzero(counts), NODE_RESIDENT_COUNT
        while len(rows):
            batch, rows = rows[:batch_size], rows[batch_size:]
            vectors = self._sources[0].compute_vectors(plan, batch)
            if isinstance(vectors, np.ndarray):
                total += counts[batch] @ vectors
                continue
            # Each block of a factored vector has a norm of at most its part of the clip norm.
            sums = [(counts[batch, None] * x).T @ values for x, values in vectors.parts]
            total += np.concatenate([item.ravel() for item in sums])
            stored_count = sum(values.shape[1] for _, values in vectors.parts)
            batch_size = min(2**18 >> (stored_count.bit_length() - 1), NODE_RESIDENT_COUNT)
        return np.rint(QUANTIZED_NORM * total).astype(np.int64)


def measure_job(task, diaries, rows, epsilon, seed):
    """Return the job, its rho and its CPU seconds."""
    start_seconds = time.process_time()
    job = run_job(task, NodeSizedBatches(task, diaries, rows, seed), epsilon, seed)
    rho = job.spent_fraction * job.context.rho_units * RHO_UNIT
    seconds, word_count = (
        time.process_time() - start_seconds,
        sum(x.plan.word_count for x in job.steps),
    )
    click.echo(
        f"{type(task).__name__}: {len(job.steps)} queries, {word_count:,} words, rho {rho:.3g}, "
        f"{seconds:.1f} CPU seconds ({job.planner_seconds:.1f} in the planner) "
        f"{job.estimate.warnings}"
    )
    return job, rho, seconds


@click.command()
@click.option("--variants", "variant_count", default=200)
@click.option("--diaries", "diary_count", default=4000)
@click.option("--residents", "resident_count", default=400_000)
@click.option("--precision", default=1.5)
@click.option("--epsilon", default=1.5, help="The cap.")
@click.option("--checked", "checked_count", default=0, help="The members to fit by `pooled` too.")
@click.option("--seed", default=0)
def main(variant_count, diary_count, resident_count, precision, epsilon, checked_count, seed):
    warm_up()
    spec = resize_population(PRESETS["metro"], diary_count, largest_node_ratio=1)
    diaries, rows = generate_population(spec, seed)[1], np.arange(resident_count) % diary_count
    fit, fit_rho, fit_seconds = measure_job(
        FitTask(spec.model_text, precision=precision), diaries, rows, epsilon, seed
    )

    def fit_variant(title, text, base_text, base):
        values = dict(zip(base.parameter_names, base.parameters.tolist(), strict=True))
        task = FitTask(text, start_values=values, precision=precision)
        task = create_variant_task(task, name_record(base_text, values, base.estimate), True)
        job, rho, seconds = measure_job(task, diaries, rows, epsilon, seed + 1)
        click.echo(
            f"{title}: {rho / fit_rho:.2f} of a fit's rho, {seconds / fit_seconds:.2f} of its "
            f"time, precision {job.estimate.statistics['precision'][0]:.2f}"
        )
        return job

    for name in OPTIONAL_NAMES[::2]:
        text = spec.model_text.replace(f"{name} = {{}}", f"{name} = {{ fixed = 0 }}")
        fit_variant(f"without {name}", text, spec.model_text, fit)
    text = spec.model_text.replace("[parameters]", "[parameters]\nb_null = {}")
    text = text.replace("b_rain_bike * ", "b_null * income * rain + b_rain_bike * ")
    fit_variant("with a term that has no effect", text, spec.model_text, fit)
    text = spec.model_text.replace("b_rain_walk = {}", "b_rain_walk = { fixed = 0 }")
    base, _, _ = measure_job(FitTask(text, precision=precision), diaries, rows, epsilon, seed + 2)
    job = fit_variant("with b_rain_walk, from a fit without it", spec.model_text, text, base)
    deviations = (job.parameters - fit.parameters) / fit.standard_errors
    click.echo(f"  it is at most {np.abs(deviations).max():.1f} standard errors from the first fit")
    if not variant_count:
        return
    variants = expand_files({"metro": create_catalog_text()})
    indices = np.random.default_rng(seed).permutation(len(variants))[:variant_count]
    task = SearchTask(
        {variants[i].name: variants[i].model_text for i in indices}, precision
    ).resolve(None)
    job, rho, seconds = measure_job(task, diaries, rows, epsilon, seed)
    members = list(zip(task.list_members(), decode_results(job.estimate.members), strict=True))
    fit_errors = dict(zip(fit.parameter_names, fit.standard_errors, strict=True))
    ratios = [
        np.median(np.divide(x.estimate.standard_errors, [*map(fit_errors.get, y.parameter_names)]))
        for y, x in members
        if x.estimate.converged
    ]
    click.echo(
        f"{len(ratios)} of {len(members)} converged, for the rho of {rho / fit_rho:.1f} fits and "
        f"the time of {seconds / fit_seconds:.1f}. Their median standard errors are "
        f"{np.median(ratios):.2f} times the fit's (worst {max(ratios):.2f})"
    )
    precisions = [x.estimate.statistics["precision"][0] for _, x in members if x.rank]
    click.echo(
        f"precision {np.median(precisions):.2f} (worst {max(precisions):.2f}); "
        f"the fit's {fit.estimate.statistics['precision'][0]:.2f}"
    )
    scale, first_total = np.sqrt(diary_count / resident_count), None
    for member, result in members[:checked_count]:
        pooled = fit_pooled(parse_model(member.model_text), diaries, start=result.values)
        errors = np.array(result.estimate.standard_errors)
        scores = (result.values - pooled.estimates) / errors
        widths = errors / (scale * np.sqrt(np.diag(pooled.covariance)))
        total = result.rank.difference * diary_count / job.steps[-1].cohort_size
        first_total = first_total or (pooled.log_likelihood, total)
        click.echo(
            f"{member.name}: deviation {np.sqrt(np.mean(scores**2)):.2f} of its standard errors "
            f"(worst {np.abs(scores).max():.2f}); widths {widths.min():.2f} to {widths.max():.2f}; "
            f"log-likelihood from the first {total - first_total[1]:.1f}, "
            f"pooled {pooled.log_likelihood - first_total[0]:.1f}"
        )


if __name__ == "__main__":
    main()
