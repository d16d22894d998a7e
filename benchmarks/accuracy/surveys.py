"""Measures private fits of populations that are resampled from real surveys.

    python -m benchmarks.accuracy.surveys --residents 20000 --seeds 40 [SPECIFICATION...]

The true parameters are the survey's own optimum, by quadrature. The error ratio is the root mean
square over parameters of (estimate - truth) / sampling standard error, so a non-private fit has
about 1. The width is the reported standard error in the same unit. A gross error is a converged fit
with a parameter more than 5 reported standard errors from the truth. The last line tests every
coefficient's and value of time's coverage of the optimum with the most extreme residents capped.
"""

import os

from choiceledger.estimation.task import FitTask

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import json
import math
import multiprocessing
from dataclasses import asdict
from functools import cache

import click
import numpy as np

from benchmarks.accuracy.coverage import summarize_coverage
from benchmarks.accuracy.harness import ResampledNodes, run_job
from benchmarks.accuracy.survey_fits import fit_on_cluster
from benchmarks.cases.survey_corpus import SURVEYS
from benchmarks.cases.survey_quadrature import Likelihood
from choiceledger.client.derived.ratios import RatioError, compute_ratio
from choiceledger.estimation.inference.convergence import INTERVAL_Z
from choiceledger.estimation.inference.estimand import count_capped_residents
from choiceledger.estimation.measurement.matrices import unpack_triangle
from choiceledger.estimation.tuning import TUNING, Tuning
from choiceledger.likelihood.kernel_evaluator import compile_kernels
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units
from choiceledger.privacy.units import RHO_UNIT
from choiceledger.tasks.registry import forecast_precision

GROSS_ERROR_Z = 5
# Copies of one evaluated resident share their simulation error, which overstates it.
_EVALUATED_RESIDENT_COUNT = 3000


@cache
def load_specification(name):
    survey = SURVEYS[name]()
    return survey, Likelihood(survey)


def select_trips(name, respondents):
    """Return a table with one resident for each index in respondents, and its offsets."""
    survey, reference = load_specification(name)
    lengths, text = np.diff(reference.offsets)[respondents], survey.format_model()
    offsets = np.r_[0, np.cumsum(lengths)]
    rows = np.repeat(reference.offsets[respondents] - offsets[:-1], lengths) + np.arange(
        offsets[-1]
    )
    trips = reference.trips[[column for column in reference.trips if column in text]].iloc[rows]
    return trips.assign(resident_id=np.repeat(np.arange(len(lengths)), lengths)), offsets


def select_diaries(name, respondents):
    trips, offsets = select_trips(name, respondents)
    return Diaries(offsets, {key.casefold(): trips[key].to_numpy(float) for key in trips})


@cache
def compute_estimand(name, resident_count, capped_count):
    """Return the capped optimum minus the plain one, in sampling standard errors."""
    reference = load_specification(name)[1]
    shifts = reference.compute_capped_shift(capped_count / resident_count)
    return shifts * math.sqrt(resident_count) / reference.unit_errors


def compute_value_of_time(name, values, covariance):
    """Return the median's interval, or None if it is undefined. Arrays are in the model's order."""
    model = parse_model(load_specification(name)[0].format_model())
    times = [item.name for item in model.coefficients if item.name.startswith(("b_time", "b_ivt"))]
    try:
        ratio = compute_ratio(model, values, covariance, (times[0], "b_cost"), 1, "median", 0.95)
    except (IndexError, RatioError):
        return None
    return ratio.lower, ratio.upper


def get_shifts(record):
    """Return `compute_estimand` for the record's own count, which follows what the fit spent."""
    return compute_estimand(record["name"], record["resident_count"], record["capped_count"])


def count_covering_ratios(records):
    name, resident_count = records[0]["name"], records[0]["resident_count"]
    survey, reference = load_specification(name)
    order = [
        reference.names.index(key) for key in parse_model(survey.format_model()).parameter_names
    ]

    def is_covered(record):
        shifts = get_shifts(record) * reference.unit_errors / math.sqrt(resident_count)
        target = (reference.optimum + shifts)[order]
        lower, upper = record["value_of_time"]
        return lower <= compute_value_of_time(name, target, np.diag(1e-9 * target) ** 2)[0] <= upper

    flags = [is_covered(item) for item in records if item.get("value_of_time")]
    key = f"the value of time of {name} at {resident_count}"
    return {key: (sum(flags), len(flags))} if flags else {}


def count_covering_fits(records):
    name, resident_count = records[0]["name"], records[0]["resident_count"]
    names = load_specification(name)[1].names
    z = [(x["errors"] - get_shifts(x)) / x["widths"] for x in records if x["converged"]]
    totals = np.sum(np.abs(np.reshape(z, (-1, len(names)))) < INTERVAL_Z, axis=0)
    pairs = zip(names, totals, strict=True)
    return {
        f"{key} of {name} at {resident_count}": (total, len(z)) for key, total in pairs
    } | count_covering_ratios(records)


def run_trial(name, resident_count, seed, epsilon, use_cluster, overrides, settings):
    """settings are fields of the task."""
    vars(TUNING).update(asdict(Tuning(**overrides)))
    survey, reference = load_specification(name)
    task, count = FitTask(survey.format_model(), **settings), reference.respondent_count
    generator = np.random.default_rng(seed)
    rho_units = convert_epsilon_to_rho_units(epsilon, DEFAULT_DELTA)
    capped_count = count_capped_residents(rho_units, resident_count)
    if use_cluster:
        respondents = generator.integers(count, size=resident_count)
        job = fit_on_cluster(select_trips(name, respondents)[0], task.model_text, epsilon)
        values = {key: (item.estimate, item.standard_error) for key, item in job.parameters.items()}
        record = {"converged": job.converged, "warnings": job.warnings, "step_count": job.step}
    else:
        copy_count = math.ceil(_EVALUATED_RESIDENT_COUNT / count) if survey.distributions else 1
        diaries = select_diaries(name, np.tile(np.arange(count), copy_count))
        rows = generator.integers(count * copy_count, size=resident_count)
        result = run_job(task, ResampledNodes(task, diaries, rows, seed), epsilon, seed)
        pairs = zip(result.parameters, result.standard_errors, strict=True)
        values = dict(zip(result.parameter_names, pairs, strict=True))
        forecast = forecast_precision(task, result.context)
        capped_count = result.estimate.statistics.get("capped_resident_count", [capped_count])[0]
        record = {
            "converged": result.estimate.converged,
            "warnings": result.estimate.warnings,
            "step_count": len(result.steps),
            "spent_fraction": result.spent_fraction,
            "precision": result.estimate.statistics.get("precision", [math.nan])[0],
            "rho": result.spent_fraction * rho_units * RHO_UNIT,
            "forecast": [forecast.standard_error_ratio, forecast.heavy_tail_error_ratio],
            "forecast_warnings": forecast.warnings,
        }
        if result.estimate.converged:
            covariance = unpack_triangle(np.frombuffer(result.estimate.covariance, "<f8"))
            record["value_of_time"] = compute_value_of_time(name, result.parameters, covariance)
    estimates, errors = np.array([values[key] for key in reference.names], float).T
    sampling_errors = reference.unit_errors / math.sqrt(resident_count)
    return record | {
        "name": name,
        "resident_count": resident_count,
        "seed": seed,
        "capped_count": capped_count,
        "errors": ((estimates - reference.optimum) / sampling_errors).tolist(),
        "widths": (errors / sampling_errors).tolist(),
    }


def is_within_forecast(record):
    """Return whether the range of `plan` holds the fit's median width."""
    lower, upper = record.get("forecast", (math.nan, math.nan))
    return lower <= np.median(record["widths"]) <= upper


def summarize_trials(records):
    """Error ratios and widths are medians over the specifications of their own medians."""
    converged = [item for item in records if item["converged"]]

    def compute_median(items, function):
        names = {item["name"] for item in items}
        groups = ([function(item) for item in items if item["name"] == name] for name in names)
        return np.median([np.median(group) for group in groups])

    error_ratio = compute_median(records, lambda item: np.sqrt(np.mean(np.square(item["errors"]))))
    summary = f"converged {len(converged):3}/{len(records)}, error ratio {error_ratio:5.2f}"
    summary += f", steps {np.mean([item['step_count'] for item in records]):.0f}"
    if "rho" in records[0]:
        summary += f", rho {compute_median(records, lambda item: item['rho']):.2g}"
    if converged:
        z = [np.abs(np.divide(item["errors"], item["widths"])) for item in converged]
        summary += f", width {compute_median(converged, lambda item: item['widths']):.2f}"
        summary += f", coverage {np.mean([np.mean(item < INTERVAL_Z) for item in z]):6.1%}"
        summary += f", in forecast {np.mean(list(map(is_within_forecast, converged))):4.0%}"
        summary += f", gross errors {sum(item.max() > GROSS_ERROR_Z for item in z)}"
    return summary + f", warned {sum(bool(item['warnings']) for item in converged)}"


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(list(SURVEYS)))
@click.option("--residents", "resident_counts", multiple=True, default=[6000, 20_000, 200_000])
@click.option("--seeds", "seed_count", default=40)
@click.option("--first-seed", default=0)
@click.option("--epsilon", default=1.0)
@click.option("--precision", type=float, help="Spend what this needs. --epsilon is then a cap.")
@click.option("--proposer", type=click.Choice(["surrogate", "newton"]), default="surrogate")
@click.option("--cluster", "use_cluster", is_flag=True, help="Start a local cluster for each fit.")
@click.option("--processes", "process_count", default=os.cpu_count())
@click.option(
    "--ablate",
    "ablations",
    multiple=True,
    help="NAME=VALUE[,...] of tuning constants. Each repeats the run and prints its totals.",
)
@click.option("--output", "output_file", type=click.File("w"), help="One JSON line per fit.")
def main(
    names,
    resident_counts,
    seed_count,
    first_seed,
    epsilon,
    precision,
    proposer,
    use_cluster,
    process_count,
    ablations,
    output_file,
):
    compile_kernels()
    names, seeds = names or list(SURVEYS), range(first_seed, first_seed + seed_count)
    for name in names:
        load_specification(name)
    counts, task_settings = {}, {"proposer": proposer, "precision": precision}
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        for ablation in ("", *ablations):
            settings = (item.split("=") for item in ablation.split(",") if item)
            overrides = {key: json.loads(value) for key, value in settings}
            for count in resident_counts:
                trials = [
                    (name, count, seed, epsilon, use_cluster, overrides, task_settings)
                    for name in names
                    for seed in seeds
                ]
                records = pool.starmap(run_trial, trials, 1)
                for name in () if ablation else names:
                    selected = [item for item in records if item["name"] == name]
                    click.echo(f"{count:7} {name:32} {summarize_trials(selected)}")
                    counts |= (coverages := count_covering_fits(selected))
                    if shares := [x / total for x, total in coverages.values() if total]:
                        text = f"covers the capped estimate {np.mean(shares):6.1%}"
                        click.echo(f"{'':40} {text}, at worst {min(shares):.0%}")
                click.echo(f"{count:7} {ablation or 'all':32} {summarize_trials(records)}")
                if output_file and not ablation:
                    output_file.writelines(json.dumps(record) + "\n" for record in records)
    click.echo(summarize_coverage(counts))


if __name__ == "__main__":
    main()
