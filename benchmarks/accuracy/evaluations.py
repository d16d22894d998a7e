"""Measures the coverage of differences, quantiles and forecasts with given coefficients.

    python -m benchmarks.accuracy.evaluations --seeds 200 --first-seed 900000

Every seed draws other diaries, and other coefficients from their stated covariance. The truths are
plain NumPy on 400,000 further residents, or for a forecast on the cohort itself.
"""

import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import multiprocessing
import time
from functools import cache, partial

import click
import numpy as np
from msgspec.structs import replace
from scipy.special import logsumexp, softmax

from benchmarks.accuracy.coverage import summarize_coverage
from benchmarks.accuracy.harness import run_job
from choiceledger.model.data.diaries import Diaries
from choiceledger.queries.records import Classification, TableDefinition
from choiceledger.tasks.common.given_models import create_fitted_model
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.requests import GivenCoefficients
from choiceledger.tasks.tabulate.record import TabulationTask
from choiceledger.tasks.tabulate.table_syntax import parse_table

MODEL_TEXT = """
choice = "choice"
parameters = { asc = {}, b_time = {} }
alternatives.drive = { code = 0, utility = "b_time * km" }
alternatives.bus = { code = 1, utility = "asc + b_time * time_bus" }
"""
TRUE_VALUES, COVARIANCE = np.array([0.4, -0.2]), np.array([[4e-3, -2e-4], [-2e-4, 1e-4]])
TRAM = {"tram.like": "bus", "tram.time_bus": "0.6 * time_bus", "tram.nest": "0.5"}
# 2027-03-01, in seconds since 1970.
_OPENING = 1_803_859_200
_GROWTH = 1.05
PERIODS = "day < '2027-03-01'", "day >= '2027-03-01'"


def generate_diaries(resident_count, seed):
    """Residents keep their habits in both periods, so pairing matters."""
    generator = np.random.default_rng(seed)
    lengths = 2 + generator.poisson(6, resident_count)
    owners = np.repeat(np.arange(resident_count), lengths)
    habits, size = generator.normal(size=(2, resident_count))[:, owners], len(owners)
    days = _OPENING + generator.uniform(-30, 30, size) * 86_400
    distances = np.exp(1 + 0.7 * habits[0] + 0.3 * generator.normal(size=size)).clip(0, 200)
    utilities = 3 * habits[1] + 0.3 * (days >= _OPENING) + generator.logistic(size=size)
    times = 2 + distances * generator.uniform(1, 3, size)
    columns = {"day": days, "km": distances, "time_bus": times, "choice": 1.0 * (utilities > 0)}
    columns["minutes"] = np.round(2 * times)
    columns["later_km"] = distances * np.where(days >= _OPENING, _GROWTH, 1)
    return Diaries(np.cumulative_sum(lengths, include_initial=True), columns)


def compute_tram_shares(columns, values):
    """Return the shares of drive, bus and tram, the last two in a nest, and the mean logsum."""
    asc, slope = values
    transit = (asc + slope * np.outer([1, 0.6], columns["time_bus"])) / 0.5
    groups = np.array([slope * columns["km"], 0.5 * logsumexp(transit, axis=0)])
    drive, nest = softmax(groups, axis=0)
    shares = np.mean([drive, *(nest * softmax(transit, axis=0))], axis=1)
    return shares, logsumexp(groups, axis=0).mean()


@cache
def compute_table_truths():
    columns = generate_diaries(400_000, 2**40).columns
    is_later, is_bus, distances = columns["day"] >= _OPENING, columns["choice"] == 1, columns["km"]
    speeds = distances / columns["time_bus"]
    return {
        "second_minus_first.share.choice.1": is_bus[is_later].mean() - is_bus[~is_later].mean(),
        "second_minus_first.mean.km": 0.0,
        "first.mean.km": distances.mean(),
        "mean.(km / time_bus)": speeds.mean(),
        **{f"quantile.km.{x}[choice=1]": np.quantile(distances, x) for x in (0.1, 0.5, 0.9)},
        "second_minus_first.quantile.later_km.0.5": (_GROWTH - 1) * np.median(distances),
        **{
            f"quantile.minutes.{x}": np.quantile(columns["minutes"], x, method="inverted_cdf")
            for x in (0.25, 0.5, 0.75)
        },
    }


def create_tasks(seed):
    values = np.random.default_rng([seed, 1]).multivariate_normal(TRUE_VALUES, COVARIANCE)
    named = dict(zip(("asc", "b_time"), values.tolist(), strict=True))
    fit = create_fitted_model(GivenCoefficients("paper", MODEL_TEXT, named, COVARIANCE.tolist()))
    choices = Classification("choice", ("0", "1"))
    share = TableDefinition("share", choices)
    mean, speed = map(parse_table, ("mean km(0, 200)", "mean (km / time_bus)(0, 1)"))
    quantiles = replace(
        parse_table("quantiles 0.1, 0.5, 0.9 of km(0, 200)"), segmentation=(choices,)
    )
    return {
        "differences": TabulationTask((share, mean), between=PERIODS),
        "mean of an expression": TabulationTask((speed,)),
        "quantiles": TabulationTask((quantiles,)),
        "tied quantiles": TabulationTask(
            (parse_table("quantiles 0.25, 0.5, 0.75 of minutes(0, 2000)"),)
        ),
        "difference of medians": TabulationTask(
            (parse_table("median later_km(0, 200)"),), between=PERIODS
        ),
        "new mode": PredictionTask((fit,), TRAM),
    }


def run_trial(resident_count, epsilon, seed):
    """Return each statistic's row and truth, and each task's seconds."""
    diaries, rows, seconds = generate_diaries(resident_count, seed), {}, {}
    for name, task in create_tasks(seed).items():
        start_time = time.process_time()
        tables = run_job(task, diaries, epsilon, seed).estimate.tables
        rows |= {row.name: row for table in tables for row in table.rows}
        seconds[name] = time.process_time() - start_time
    shares, _ = compute_tram_shares(diaries.columns, TRUE_VALUES)
    truths = compute_table_truths() | {"scenario_share.tram": shares[2]}
    utilities = TRUE_VALUES[0] + TRUE_VALUES[1] * (
        diaries.columns["time_bus"] - diaries.columns["km"]
    )
    truths["change.drive"] = shares[0] - np.mean(1 / (1 + np.exp(utilities)))
    return {name: (rows[name], truth) for name, truth in truths.items()}, seconds


@click.command(help=__doc__)
@click.option("--residents", "resident_count", default=20_000)
@click.option("--epsilon", default=1.0)
@click.option("--seeds", "seed_count", default=100)
@click.option("--first-seed", default=0)
@click.option("--processes", "process_count", default=os.cpu_count())
def main(resident_count, epsilon, seed_count, first_seed, process_count):
    seeds, counts = range(first_seed, first_seed + seed_count), {}
    compute_table_truths()
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        results, seconds = zip(
            *pool.map(partial(run_trial, resident_count, epsilon), seeds), strict=True
        )
    for name in results[0]:
        pairs = [item[name] for item in results if item[name][0].value is not None]
        counts[name] = sum(row.lower <= truth <= row.upper for row, truth in pairs), len(pairs)
        errors, widths = np.array([(x.value - truth, x.standard_error) for x, truth in pairs]).T
        click.echo(
            f"{name}: covers {counts[name][0]} of {len(pairs)}, largest |z| "
            f"{np.abs(errors / widths).max():.1f}, root mean square error "
            f"{np.sqrt(np.mean(errors**2)):.3g}, median standard error {np.median(widths):.3g}"
        )
    for name in seconds[0]:
        click.echo(f"{name}: {np.median([item[name] for item in seconds]):.2f} s of CPU")
    click.echo(summarize_coverage(counts))


if __name__ == "__main__":
    main()
