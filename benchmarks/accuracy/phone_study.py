"""Run the worked example on fresh populations, and check its choice and its intervals.

python -m benchmarks.accuracy.phone_study --seeds 20

Each seed writes a population, imports it into a local cluster and runs the study. The true values
come from the generating model, without the product's likelihood or analyses. Those of the tables
are from independent populations, and those of the forecasts are for the study's own cohort.
"""

import contextlib
import io
import time
from concurrent.futures import ThreadPoolExecutor

import click
import numpy as np
import pandas as pd

from benchmarks.cluster.local_clusters import time_command
from choiceledger import ChoiceLedgerError, Client
from choiceledger.simulation.local.workspace import open_workspace
from choiceledger.simulation.synthetic.populations import DEMO_PURPOSE, PRESETS, generate_population
from examples.phone_study import study

SPEC = PRESETS["phone"]
MODES = [alternative.name for alternative in SPEC.model.alternatives]
# Each true value has a simulation error of at most a sixth of one population's sampling error.
REPLICATION_COUNT = 36
FIRST_REFERENCE_SEED = 10**6


def compute_table_values(diaries):
    """Return the cells of study.TABLES in order. Counts are per resident."""
    trips = pd.DataFrame(diaries.columns)
    trips["duration_class"] = np.digitize(trips.time_drive, [8, 12, 16, 20])
    trips["weighted_time"] = trips.weight * trips.time_drive

    def compute_shares(column, segments):
        shares = trips.groupby([segments, column]).weight.sum().unstack()
        return shares.div(shares.sum(axis=1), axis=0)

    residents, overall = trips.iloc[diaries.offsets[:-1]], np.zeros(len(trips))
    counts = [table.groupby("income_group").weight.sum() for table in (residents, trips)]
    sums = trips.groupby("choice")[["weighted_time", "weight"]].sum()
    tables = [
        np.transpose(counts) / len(residents),
        compute_shares("choice", overall),
        compute_shares("choice", "purpose"),
        compute_shares("choice", "income_group"),
        sums.weighted_time / sums.weight,
        compute_shares("duration_class", overall),
    ]
    return np.concatenate([np.ravel(table) for table in tables])


def compute_true_forecasts(seed):
    residents, diaries = generate_population(SPEC, seed)
    is_member = [DEMO_PURPOSE in row.purposes and row.epsilon_allowance >= 3 for row in residents]
    trip_counts = np.diff(diaries.offsets)
    weights = diaries.columns["weight"] * np.repeat(is_member, trip_counts)

    weights /= weights.sum()
    fares = study.APPRAISAL["revenue"]

    def simulate_scenario(changes):
        """Return the means by statistic. Every scenario uses the same random numbers."""
        columns = diaries.columns | {
            name: pd.eval(text, resolvers=[diaries.columns]) for name, text in changes.items()
        }
        generator, utility = np.random.default_rng([seed, 99]), 0
        shares = np.zeros((len(MODES), len(weights)))
        for _ in range(REPLICATION_COUNT):
            utilities = SPEC.model.simulate_utilities(generator, trip_counts, columns)
            maxima = utilities.max(axis=0)
            shares += utilities == maxima
            utility += weights @ maxima / REPLICATION_COUNT
        shares = dict(zip(MODES, shares * weights / REPLICATION_COUNT, strict=True))
        amounts = {
            "share": dict.fromkeys(MODES, 1),
            "distance": dict.fromkeys(MODES, columns["distance_drive"]),
            "revenue": {mode: columns[name] for mode, name in fares.items()},
            "surcharge": {mode: columns[key] - diaries.columns[key] for mode, key in fares.items()},
        }
        return {
            name: pd.Series({f".{mode}": np.sum(shares[mode] * values[mode]) for mode in values})
            for name, values in amounts.items()
        } | {"surplus": pd.Series({"": utility / -SPEC.truth["b_cost"]})}

    recorded = simulate_scenario({})
    means = {name: recorded[name] for name in ("share", "revenue", "distance")}
    for name, changes in study.SCENARIOS.items():
        changed = simulate_scenario(changes)
        means[f"scenario_share.{name}"] = changed["share"]
        means[f"change.{name}"] = changed["share"] - recorded["share"]
        for measure in study.APPRAISAL:
            means[f"{measure}_change.{name}"] = changed[measure] - recorded[measure]
        if changed["surcharge"].any():
            means[f"surcharge.{name}"] = changed["surcharge"]
    return {key + mode: value for key, values in means.items() for mode, value in values.items()}


def run_seed(seed):
    """Return the study's jobs by ID, and the generating model as derived from the general one."""
    with open_workspace() as workspace:
        population, cluster = workspace.directory / "population", workspace.directory / "cluster"
        time_command(
            workspace, "synth", "--preset", "phone", "--seed", seed, "--output", population
        )
        time_command(workspace, "local", "up", cluster, "--population", population)
        with (
            Client(cluster / "client.toml", progress=False) as client,
            contextlib.redirect_stdout(io.StringIO()),
        ):
            study.run_study(client, workspace.directory / "results")
            equations = study.RESTRICTIONS["rain"], study.RESTRICTIONS["peak"]
            derived = client.get_result("general").restrict(*equations)
            return {job_id: client.get_job(job_id) for job_id in study.EPSILONS}, derived


def list_intervals(jobs, derived, true_table_values, true_forecasts):
    """Yield each interval's group, name, error in standard errors, and whether it covers."""

    def check_interval(group, name, statistic, truth):
        error = (statistic.value - truth) / statistic.standard_error
        return group, name, error, statistic.lower <= truth <= statistic.upper

    eligible_count = jobs["describe"].cohort_size / jobs["describe"].participation
    rows = [row for table in jobs["describe"].tables for row in table.rows]
    for row, truth in zip(rows, true_table_values, strict=True):
        scale = eligible_count if row.name.startswith(("residents", "trips")) else 1
        if row.value is not None:
            yield check_interval("tables", row.name, row, scale * truth)
    for name, truth in true_forecasts.items():
        if statistic := jobs["forecast"].statistics.get(name):
            yield check_interval(f"forecast {name.partition('.')[0]}", name, statistic, truth)
    for name, statistic in jobs["validate"].statistics.items():
        if name.startswith("difference"):
            yield check_interval("validation", name, statistic, 0)
    for name, statistic in jobs["screen"].statistics.items():
        yield check_interval("screening", name, statistic, 0)
    models = {"final fit": jobs["final"], "restricted": derived, "calibrated": jobs["calibrated"]}
    for group, model in models.items():
        for name in SPEC.truth.keys() & model.parameters:
            parameter = model.parameters[name]
            error = (parameter.estimate - SPEC.truth[name]) / parameter.standard_error
            yield group, name, error, abs(error) < 1.96


@click.command(help=__doc__)
@click.option("--seeds", "seed_count", default=20, show_default=True)
@click.option("--first-seed", default=1, show_default=True)
@click.option("--output", "output_path", help="Write every interval to this CSV file.")
def measure_study(seed_count, first_seed, output_path):
    reference_seeds = range(FIRST_REFERENCE_SEED, FIRST_REFERENCE_SEED + REPLICATION_COUNT)
    true_table_values = np.mean(
        [compute_table_values(generate_population(SPEC, seed)[1]) for seed in reference_seeds], 0
    )
    intervals, correct_count = [], 0
    for seed in range(first_seed, first_seed + seed_count):
        start_time = time.monotonic()
        try:
            with ThreadPoolExecutor() as executor:
                true_forecasts = executor.submit(compute_true_forecasts, seed)
                jobs, derived = run_seed(seed)
        except ChoiceLedgerError as error:
            click.echo(f"seed {seed}: FAILED: {error}")
            continue
        is_correct = jobs["final"].parameters.keys() == SPEC.truth.keys()
        correct_count += is_correct
        click.echo(
            f"seed {seed}: {'generating' if is_correct else 'OTHER'} specification, rho "
            f"{sum(job.rho_spent for job in jobs.values()):.4f}, "
            f"{time.monotonic() - start_time:.0f} s"
        )
        rows = list_intervals(jobs, derived, true_table_values, true_forecasts.result())
        intervals += [(seed, *row) for row in rows]
    frame = pd.DataFrame(intervals, columns=["seed", "group", "name", "error", "covers"])
    if output_path:
        frame.to_csv(output_path, index=False)
    click.echo(f"The generating specification was chosen in {correct_count} of {seed_count}.")
    summary = frame.groupby("group").agg(
        count=("covers", "size"),
        coverage=("covers", "mean"),
        rms_error=("error", lambda errors: np.sqrt(np.mean(errors**2))),
    )
    click.echo(summary.round(3))


if __name__ == "__main__":
    measure_study()
