"""Time the commands of a study through the command line and through the Python API.

python -m benchmarks.cluster.command_times --preset town --residents 2000 --seed 77

It writes a population, and starts a cluster of four nodes and one operator on it. The interfaces
alternate. The Python client stays open, so only its first call of a method includes imports.
Allowances are raised, and the budgets give the noise that epsilon 1 has with 20,000 residents.
"""

import os
import statistics
import subprocess
import sys
import time

import click
import pandas as pd

from benchmarks.cluster.local_clusters import time_command
from choiceledger import Client
from choiceledger.simulation.local.workspace import open_workspace

ROW_FORMAT = "{:<32}{:<26}{}"
TABLES = ["count by rain", "share choice by rain", "mean time_drive by choice"]
QUANTILES, BETWEEN = "quantiles 0.1, 0.5, 0.9 of time_drive by rain", ("rain == 0", "rain == 1")
TERMS = {"b_high_income": ("bike", "income > 1"), "b_long_wait": ("transit", "wait_transit > 10")}
SCENARIOS = {"fare": "cost_transit", "wait": "wait_transit", "road": "time_drive"}
APPRAISAL = {
    "by": "rain",
    "surplus": "b_cost",
    "revenue": "cost_transit",
    "distance": "distance_km",
}
RATIO = "b_time + b_wait", "b_cost"


def list_operations(client, population, epsilon, directory):
    """Return by title each command's arguments, and a call with the same output, or None.

    The jobs `first` and `second` must be fits of the population's model.
    """
    budget, fit = {"purpose": "planning", "epsilon": epsilon}, "first"
    model_path, config = population / "model.toml", f"--config={directory}/cluster/client.toml"
    job = [*(f"--{name}={value}" for name, value in budget.items()), config]
    names = [name for name in client.get_result(fit).estimates if "." not in name]
    models = [fit, *(f"{fit}: {name} = 0" for name in names[-3:])]
    terms = {name: dict([term]) for name, term in TERMS.items()}
    term_options = [f"--term={name} = {mode}: {text}" for name, (mode, text) in TERMS.items()]
    scenarios = {name: {column: f"0.8 * {column}"} for name, column in SCENARIOS.items()}
    changes = [f"--scenario={name}: {x} = 0.8 * {x}" for name, x in SCENARIOS.items()]
    appraisal = [f"--{name}={value}" for name, value in APPRAISAL.items()]
    diaries = sorted((population / "diaries").iterdir())
    largest = max(diaries, key=lambda path: path.stat().st_size)
    output, report, ledger = (directory / x for x in ("modes.csv", "report.html", "ledger.export"))

    def predict_locally():
        return client.predict_on(fit, pd.read_parquet(largest), scenarios=scenarios)

    def import_package():
        subprocess.run([sys.executable, "-c", "from choiceledger import Client"], check=True)

    return {
        "start-up": (["--version"], import_package),
        "columns": (["columns", config], client.get_columns),
        "plan": (["plan", model_path, *job], lambda: client.plan(model_path, **budget)),
        "tabulate": (["tabulate", *TABLES, *job], lambda: client.tabulate(TABLES, **budget)),
        "tabulate --between": (
            ["tabulate", "share choice", "--between", *BETWEEN, *job],
            lambda: client.tabulate("share choice", between=BETWEEN, **budget),
        ),
        "tabulate quantiles": (
            ["tabulate", QUANTILES, *job],
            lambda: client.tabulate(QUANTILES, **budget),
        ),
        "screen": (
            ["screen", fit, *term_options, *job],
            lambda: client.screen(fit, terms, **budget),
        ),
        "compare": (
            ["compare", fit, "second", *job],
            lambda: client.compare(fit, "second", **budget),
        ),
        "validate": (
            ["validate", fit, "--by=rain", *job],
            lambda: client.validate(fit, "rain", **budget),
        ),
        "calibrate": (["calibrate", fit, *job], lambda: client.calibrate(fit, **budget)),
        "elasticities": (
            ["elasticities", fit, *SCENARIOS.values(), *job],
            lambda: client.estimate_elasticities(fit, [*SCENARIOS.values()], **budget),
        ),
        "predict": (
            ["predict", fit, *changes, *job],
            lambda: client.predict(fit, scenarios=scenarios, **budget),
        ),
        "predict an appraisal": (
            ["predict", fit, *changes, *appraisal, *job],
            lambda: client.predict(fit, scenarios=scenarios, **APPRAISAL, **budget),
        ),
        "predict --on": (["predict", fit, *changes, "--on", largest, config], predict_locally),
        "predict --on --output": (
            ["predict", fit, *changes, "--on", largest, "--output", directory / "p.csv", config],
            lambda: predict_locally().probabilities,
        ),
        "job show": (["job", "show", fit, config], lambda: client.get_result(fit)),
        "job ratio": (
            ["job", "ratio", fit, *RATIO, config],
            lambda: client.get_result(fit).compute_ratio(*RATIO),
        ),
        "job restrict": (
            ["job", "restrict", fit, "--drop", names[-1], config],
            lambda: client.get_result(fit).restrict(drop=names[-1]),
        ),
        "job table": (["job", "table", *models, config], lambda: client.create_table(models)),
        "job export": (
            ["job", "export", fit, output, "--format=activitysim", config],
            lambda: client.get_result(fit).export_activitysim(output),
        ),
        "job report": (
            ["job", "report", fit, report, config],
            lambda: client.write_report(fit, report),
        ),
        "pooled": (["pooled", model_path, *diaries, "--threads=2"], None),
        "audit export": (["audit", "export", ledger, config], None),
        "audit verify": (["audit", "verify", ledger], None),
        "node import": (
            ["node", "import", directory / "cluster/data" / largest.stem, largest, "--replace"],
            None,
        ),
    }


def time_call(call):
    start_time = time.monotonic()
    repr(call())
    return time.monotonic() - start_time


def format_seconds(values):
    if not values:
        return "-"
    return f"{statistics.median(values):.2f} ({min(values):.2f} to {max(values):.2f})"


def start_cluster(workspace, options):
    """Return the population's directory."""
    population = workspace.directory / "population"
    time_command(workspace, "synth", *options, "--node-count=4", "--output", population)
    residents = pd.read_csv(population / "residents.csv").assign(epsilon_allowance=1e5)
    residents.to_csv(population / "residents.csv", index=False)
    options = "--population", population, "--operators=1"
    time_command(workspace, "local", "up", workspace.directory / "cluster", *options)
    return population


@click.command(help=__doc__)
@click.option("--preset", type=click.Choice(["town", "city"]), default="town", show_default=True)
@click.option("--residents", "resident_count", default=2000, show_default=True)
@click.option("--seed", default=77, show_default=True)
@click.option("--repeats", "repeat_count", default=3, show_default=True)
@click.option("--command", "titles", multiple=True, help="Time only this row. Repeatable.")
def time_operations(preset, resident_count, seed, repeat_count, titles):
    click.echo(ROW_FORMAT.format("Command", "Command line, s", "Python, s"))
    with open_workspace() as workspace:
        options = f"--preset={preset}", f"--residents={resident_count}", f"--seed={seed}"
        population, epsilon = start_cluster(workspace, options), 20_000 / resident_count
        with Client(workspace.directory / "cluster/client.toml", progress=False) as client:
            budget = {"purpose": "planning", "epsilon": 3 * epsilon}
            seconds = [
                time_call(lambda: client.fit(population / "model.toml", job_id="first", **budget)),
                time_call(lambda: client.extend("first", job_id="second", **budget)),
            ]
            for title, value in zip(("fit", "job extend"), seconds, strict=True):
                click.echo(ROW_FORMAT.format(title, "-", format_seconds([value])))
            operations = list_operations(client, population, epsilon, workspace.directory)
            for title in titles or operations:
                (arguments, call), command_seconds, call_seconds = operations[title], [], []
                for _ in range(repeat_count):
                    command_seconds.append(time_command(workspace, *arguments))
                    call_seconds += [time_call(call)] if call else []
                cells = map(format_seconds, (command_seconds, call_seconds))
                click.echo(ROW_FORMAT.format(title, *cells))
    click.echo(f"{len(os.sched_getaffinity(0))} cores; load average {os.getloadavg()[0]:.1f}")


if __name__ == "__main__":
    time_operations()
