"""Measures what leaving out the slowest nodes costs in accuracy. The fits run in one process.

The slow nodes hold a tenth of the residents, who differ from the others in one coefficient. They
answer every query (wait), only the estimation queries (quorum), or none (cut_off). In the case
`frozen`, the quorum applies and a random 3% of all nodes miss the whole fit. Distance and coverage
are against the pooled fit of everyone; benchmarks/accuracy/fits.py defines the distance.
"""

import dataclasses
import functools
from concurrent.futures import ProcessPoolExecutor

import click
import numpy as np

from benchmarks.accuracy.fits import INTERVAL_Z
from benchmarks.accuracy.harness import run_job
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.estimation.task import FitTask
from choiceledger.model.specification import parse_model
from choiceledger.simulation.synthetic.populations import (
    PRESETS,
    concatenate_diaries,
    draw_layout,
    generate_node,
    resize_population,
)

POLICIES = ("wait", "quorum", "cut_off", "frozen")
FROZEN_FRACTION = 0.03


def shift_coefficient(spec, name, shift):
    """Return spec with the location of one coefficient moved by shift standard deviations."""
    coefficient = spec.model.coefficients[name]
    location = coefficient.location + shift * coefficient.scale
    shifted = {name: dataclasses.replace(coefficient, location=location)}
    model = dataclasses.replace(spec.model, coefficients={**spec.model.coefficients, **shifted})
    return dataclasses.replace(spec, model=model)


def draw_live_rows(spec, seed):
    """Return the residents of spec's nodes that are not frozen."""
    node_sizes = np.diff(draw_layout(spec, seed)[0])
    is_live = np.random.default_rng([seed, 3]).random(len(node_sizes)) >= FROZEN_FRACTION
    return np.flatnonzero(is_live.repeat(node_sizes))


def run_seed(preset, coefficient_name, shift, seed):
    """Return one row of measurements for each of POLICIES."""
    # Each of ten equal nodes stands for a tenth of the consortium. Node 0 is the slow one.
    spec = resize_population(PRESETS[preset], node_count=10, largest_node_ratio=1)
    specs = [shift_coefficient(spec, coefficient_name, shift), *[spec] * 9]
    parts = [generate_node(each, seed, index)[1] for index, each in enumerate(specs)]
    diaries, model = concatenate_diaries(parts), parse_model(spec.model_text)
    slow_rows, fast_rows = np.split(np.arange(diaries.resident_count), [parts[0].resident_count])
    truth = [spec.truth[name] for name in model.parameter_names]
    pooled = fit_pooled(model, diaries, start=truth, thread_count=1)
    index, rows = model.parameter_names.index(f"{coefficient_name}.mu"), []
    frozen = {"late_rows": slow_rows, "rows": draw_live_rows(PRESETS[preset], seed)}
    for options in ({}, {"late_rows": slow_rows}, {"rows": fast_rows}, frozen):
        result = run_job(FitTask(spec.model_text), diaries, spec.epsilon, seed, **options)
        errors = result.parameters - pooled.estimates
        rows.append(
            {
                "converged": result.estimate.converged,
                "steps": len(result.steps),
                "distance": np.sqrt(np.mean((errors / pooled.standard_errors) ** 2)),
                "coverage": np.mean(np.abs(errors) <= INTERVAL_Z * result.standard_errors),
                "shifted_error": errors[index] / pooled.standard_errors[index],
                "shifted_squared_z": (errors[index] / result.standard_errors[index]) ** 2,
                "standard_error_ratio": np.nanmedian(
                    result.standard_errors / pooled.standard_errors
                ),
            }
        )
    return rows


@click.command(help=__doc__)
@click.option("--preset", type=click.Choice(["town", "city"]), default="town")
@click.option("--coefficient", "coefficient_name", default="b_time", help="A lognormal one.")
@click.option("--shift", default=1.0, help="In standard deviations between residents.")
@click.option("--seeds", "seed_count", type=click.IntRange(2), default=20)
@click.option("--processes", "process_count", default=3)
def main(preset, coefficient_name, shift, seed_count, process_count):
    with ProcessPoolExecutor(process_count) as executor:
        run = functools.partial(run_seed, preset, coefficient_name, shift)
        results = list(executor.map(run, range(seed_count)))
    click.echo("Means over the seeds, with their standard errors")
    for policy, rows in zip(POLICIES, zip(*results, strict=True), strict=True):
        for name in rows[0]:
            values = np.array([row[name] for row in rows], float)
            error = values.std(ddof=1) / np.sqrt(seed_count)
            click.echo(f"{policy:8} {name:21} {values.mean():7.3f} +- {error:.3f}")


if __name__ == "__main__":
    main()
