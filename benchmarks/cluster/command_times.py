"""Time the commands of a study through the command line and through the Python API.

python -m benchmarks.cluster.command_times CLUSTER/client.toml POPULATION/model.toml

The cluster holds the preset town, city or metro. The interfaces alternate. The Python client stays
open, so only its first call of a method includes imports. The fit spends rho 0.02, and each
repeat 0.025. The second `predict` is an appraisal by segment.
"""

import os
import statistics
import time
from pathlib import Path

import click

from benchmarks.cluster.local_clusters import time_command
from choiceledger import Client
from choiceledger.simulation.local.workspace import open_workspace

ROW_FORMAT = "{:<14}{:<24}{:<24}{}"
BUDGET = {"purpose": "planning", "epsilon": 0.3}
BUDGET_ARGUMENTS = [f"--{name}={value}" for name, value in BUDGET.items()]
TABLES = ["count by rain", "share choice by rain", "mean time_drive by choice"]
TERMS = {"b_high_income": ("bike", "income > 1"), "b_long_wait": ("transit", "wait_transit > 10")}
SCENARIOS = {"fare": "cost_transit", "wait": "wait_transit", "road": "time_drive"}
APPRAISAL = {
    "by": "rain",
    "surplus": "b_cost",
    "revenue": "cost_transit",
    "distance": "distance_km",
}
RATIO = "b_time + b_wait", "b_cost"


def list_operations(client, model_path, fit, directory):
    """Return each operation as its command's arguments and as a call that gives the same output."""
    names = [name for name in client.get_result(fit).estimates if "." not in name]
    models = [fit, *(f"{fit}: {name} = 0" for name in names[-3:])]
    terms = {name: dict([term]) for name, term in TERMS.items()}
    term_options = [f"--term={name} = {mode}: {text}" for name, (mode, text) in TERMS.items()]
    scenarios = {name: {column: f"0.8 * {column}"} for name, column in SCENARIOS.items()}
    scenario_options = [
        f"--scenario={name}: {column} = 0.8 * {column}" for name, column in SCENARIOS.items()
    ]
    appraisal_options = [f"--{name}={value}" for name, value in APPRAISAL.items()]
    export_path, report_path = directory / "coefficients.csv", directory / "report.html"
    return [
        (["columns"], client.get_columns),
        (["plan", model_path, *BUDGET_ARGUMENTS], lambda: client.plan(model_path, **BUDGET)),
        (["tabulate", *TABLES, *BUDGET_ARGUMENTS], lambda: client.tabulate(TABLES, **BUDGET)),
        (
            ["screen", fit, *term_options, *BUDGET_ARGUMENTS],
            lambda: client.screen(fit, terms, **BUDGET),
        ),
        (
            ["validate", fit, "--by=rain", *BUDGET_ARGUMENTS],
            lambda: client.validate(fit, "rain", **BUDGET),
        ),
        (
            ["predict", fit, *scenario_options, *BUDGET_ARGUMENTS],
            lambda: client.predict(fit, scenarios=scenarios, **BUDGET),
        ),
        (
            ["predict", fit, *scenario_options, *appraisal_options, *BUDGET_ARGUMENTS],
            lambda: client.predict(fit, scenarios=scenarios, **APPRAISAL, **BUDGET),
        ),
        (["calibrate", fit, *BUDGET_ARGUMENTS], lambda: client.calibrate(fit, **BUDGET)),
        (["job", "ratio", fit, *RATIO], lambda: client.get_result(fit).compute_ratio(*RATIO)),
        (
            ["job", "restrict", fit, "--drop", names[-1]],
            lambda: client.get_result(fit).restrict(drop=names[-1]),
        ),
        (["job", "table", *models], lambda: client.create_table(models)),
        (
            ["job", "export", fit, export_path],
            lambda: client.get_result(fit).export_coefficients(export_path),
        ),
        (["job", "report", fit, report_path], lambda: client.write_report(fit, report_path)),
    ]


def format_seconds(values):
    return f"{statistics.median(values):.2f} ({min(values):.2f} to {max(values):.2f})"


@click.command(help=__doc__)
@click.argument("config_path", type=click.Path(exists=True, path_type=Path))
@click.argument("model_path", type=click.Path(exists=True, path_type=Path))
@click.option("--fit", metavar="JOB", help="A converged fit of the model; by default a new one.")
@click.option("--repeats", "repeat_count", default=3, show_default=True)
@click.option("--command", "names", multiple=True, help="Time only this command. Repeatable.")
def time_operations(config_path, model_path, fit, repeat_count, names):
    click.echo(ROW_FORMAT.format("Command", "Command line, s", "Python, s", "Gap of medians, s"))
    with Client(config_path, progress=False) as client, open_workspace() as workspace:
        fit = fit or client.fit(model_path, purpose="planning", epsilon=1).job_id
        for arguments, call_method in list_operations(client, model_path, fit, workspace.directory):
            name = " ".join(arguments[: 2 if arguments[0] == "job" else 1])
            if names and name not in names:
                continue
            command_seconds, method_seconds = [], []
            for _ in range(repeat_count):
                command_seconds.append(time_command(workspace, *arguments, "--config", config_path))
                start_time = time.monotonic()
                repr(call_method())
                method_seconds.append(time.monotonic() - start_time)
            gap = statistics.median(command_seconds) - statistics.median(method_seconds)
            cells = map(format_seconds, (command_seconds, method_seconds))
            click.echo(ROW_FORMAT.format(name, *cells, f"{gap:.2f}"))
    click.echo(f"Load average {os.getloadavg()[0]:.1f} on {os.cpu_count()} cores")


if __name__ == "__main__":
    time_operations()
