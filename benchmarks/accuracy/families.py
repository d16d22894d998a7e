"""Measures private fits of nested, nonlinear, correlated and latent class models.

    python -m benchmarks.accuracy.families --residents 50000 --seeds 40 [CASE...]

A synthetic case draws fresh diaries for each seed, and its intervals must cover the generating
values. A London case resamples the survey's households, and its intervals must cover the estimand:
the survey's optimum with the most extreme households capped.
"""

import multiprocessing
import re
import time
from functools import cache

import click
import numpy as np

from benchmarks.accuracy.coverage import summarize_coverage
from benchmarks.accuracy.harness import ResampledNodes, run_job
from benchmarks.accuracy.surveys import select_diaries
from benchmarks.cases import families
from benchmarks.cases.class_families import CLASS_FAMILIES
from benchmarks.cases.survey_corpus import SURVEYS
from choiceledger.estimation.inference.convergence import INTERVAL_Z
from choiceledger.estimation.inference.estimand import count_capped_residents
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.estimation.task import FitTask
from choiceledger.model.specification import parse_model
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units

FAMILIES = families.FAMILIES | CLASS_FAMILIES
LONDON_HOUSEHOLD_COUNT = 5891
# Each edit of a model file is a pattern and its replacement.
_NEST = (
    r"\Z",
    '[parameters.theta]\n[nests.public]\nparameter = "theta"\nalternatives = ["walk", "transit"]\n',
)
_BOX_COX = r"(b_time_(?:walk|cycle|drive)) \* \(([^)]+)\)", r"\1 * boxcox(\2, power)"
_PRODUCTS = r"(b_time_\w+) \* \(([^)]+)\)", r"b_cost * \1 * (\2)"
_ELASTICITY = r"b_cost \* \([^)]+\)", r"\g<0> * (60 * dur_walking) ** power"
_POWER = r"\Z", "[parameters.power]\n"
_LOGNORMAL = "b_time_drive = {", r'\g<0>distribution = "lognormal"'
_CORRELATION = "b_asc_drive = {", r'\g<0>correlation = ["b_asc_pt"], '
LONDON_CASES = {
    "london_nested": ("london_logit", _NEST),
    "london_box_cox": ("london_logit", _BOX_COX, _POWER),
    "london_elasticity": ("london_logit", _ELASTICITY, _POWER),
    "london_willingness_to_pay": ("london_logit", _PRODUCTS),
    "london_lognormal_willingness_to_pay": ("london_logit", _PRODUCTS, _LOGNORMAL),
    "london_nested_mixed": ("london_normal", _NEST),
    "london_correlated": ("london_normal", _CORRELATION),
}


@cache
def load_london_case(name, resident_count, epsilon):
    """Return the model file, the survey's diaries and the estimand."""
    survey_name, *edits = LONDON_CASES[name]
    text = SURVEYS[survey_name]().format_model()
    for pattern, replacement in edits:
        text = re.sub(pattern, replacement, text)
    diaries = select_diaries(survey_name, np.arange(LONDON_HOUSEHOLD_COUNT))
    rho_units = convert_epsilon_to_rho_units(epsilon, DEFAULT_DELTA)
    fraction = count_capped_residents(rho_units, resident_count) / resident_count
    pooled = fit_pooled(parse_model(text), diaries, capped_fraction=fraction, thread_count=4)
    assert pooled.converged, f"the pooled fit of {name} did not converge"
    return text, diaries, pooled.estimates


def run_trial(name, resident_count, trips_per_resident, epsilon, seed):
    """Return the errors and the reported standard errors, or None without convergence."""
    if name in LONDON_CASES:
        text, diaries, truth = load_london_case(name, resident_count, epsilon)
        rows = np.random.default_rng(seed).integers(diaries.resident_count, size=resident_count)
        nodes = ResampledNodes(FitTask(text), diaries, rows, seed)
    else:
        text, truth = FAMILIES[name].model_text, FAMILIES[name].truth
        nodes = FAMILIES[name].generate_diaries([trips_per_resident] * resident_count, seed)
    result = run_job(FitTask(text), nodes, epsilon, seed)
    if not result.estimate.converged:
        click.echo(f"{name}, {seed=}: {result.parameters} {result.estimate.warnings}", err=True)
        return None
    return result.parameters - truth, result.standard_errors


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice([*FAMILIES, *LONDON_CASES]))
@click.option("--residents", default=50_000)
@click.option("--trips", default=4, help="Trips per resident in a synthetic case.")
@click.option("--epsilon", default=2.0)
@click.option("--seeds", default=40)
@click.option("--first-seed", default=0)
@click.option("--processes", default=2)
def main(names, residents, trips, epsilon, seeds, first_seed, processes):
    counts = {}
    for name in names or [*FAMILIES, *LONDON_CASES]:
        start_time, is_london = time.monotonic(), name in LONDON_CASES
        text = (
            load_london_case(name, residents, epsilon)[0]
            if is_london
            else FAMILIES[name].model_text
        )
        trials = [(name, residents, trips, epsilon, first_seed + index) for index in range(seeds)]
        with multiprocessing.get_context("fork").Pool(processes) as pool:
            results = [item for item in pool.starmap(run_trial, trials, 1) if item]
        seconds = time.monotonic() - start_time
        click.echo(f"{name}: {len(results)} of {seeds} converged, in {seconds:.0f} s")
        columns = np.transpose(results) if results else ()
        for parameter, (errors, widths) in zip(
            parse_model(text).parameter_names, columns, strict=False
        ):
            z = errors / widths
            counts[f"{parameter} of {name}"] = covered, _ = np.sum(np.abs(z) < INTERVAL_Z), len(z)
            click.echo(
                f"  {parameter}: covers {covered}, mean z {z.mean():.2f}, largest |z| "
                f"{np.abs(z).max():.1f}, median standard error {np.median(widths):.3g}"
            )
    click.echo(summarize_coverage(counts))


if __name__ == "__main__":
    main()
