"""Fit the public surveys through a local cluster, and compare with their reference estimates.

python -m benchmarks.accuracy.survey_fits DATA_DIRECTORY

DATA_DIRECTORY holds swissmetro.dat and electricity_long.csv. Each fit is compared with the
published table and with the exact optimum, which differ where the table has simulation error. The
exit status is 1 if a fit misses a tolerance around the optimum.
"""

import math
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import click
import pandas as pd

from benchmarks.cases.surveys import SURVEY_MODELS, SURVEY_OPTIMA, SurveyModel
from choiceledger.api.jobs import JobStatus
from choiceledger.client.client import Client
from choiceledger.client.reporting.tables import format_table
from choiceledger.ledger.entries import MINIMUM_COHORT_SIZE
from choiceledger.simulation.local.processes import format_command
from choiceledger.simulation.local.workspace import open_workspace

PURPOSE = "research"
NODE_COUNT = 8
# Model -> tolerances in reference standard errors and in log-likelihood.
TOLERANCES = {"S1": (0.01, 0.01), "S2": (0.25, 1), "S3": (1, 5), "E1": (0.01, 0.01), "E2": (1, 5)}
STANDARD_ERROR_TOLERANCE = 0.15
# Even the largest budget leaves a noise of about 0.1 in a log-likelihood. A multinomial logit's
# tolerance is lower, so its respondents are copied, which divides the noise per copy.
MULTINOMIAL_RESIDENT_COUNT = 40_000


@dataclass(frozen=True)
class Deviations:
    """The largest deviations of one fit from its reference.

    Attributes:
        estimate: in the reference's Hessian standard errors, the smaller kind.
        standard_error: relative to the reference's clustered standard error.
    """

    estimate: float
    standard_error: float
    log_likelihood: float

    def meet_tolerances(self, model_name: str) -> bool:
        estimate_tolerance, log_likelihood_tolerance = TOLERANCES[model_name]
        return (
            self.estimate <= estimate_tolerance
            and self.standard_error <= STANDARD_ERROR_TOLERANCE
            and self.log_likelihood <= log_likelihood_tolerance
        )


def write_survey_population(table: pd.DataFrame, directory: Path, resident_count: int) -> int:
    """Copy each respondent until there are resident_count, and return the copy count."""
    copy_count = math.ceil(resident_count / table.resident_id.nunique())
    trips = pd.concat(
        table.assign(resident_id=table.resident_id * copy_count + i) for i in range(copy_count)
    )
    trips["node"] = "node-" + (trips.resident_id % NODE_COUNT).astype(str)
    (directory / "diaries").mkdir(parents=True)
    for node, diary in trips.groupby("node"):
        diary.drop(columns="node").to_csv(directory / "diaries" / f"{node}.csv", index=False)
    residents = trips[["resident_id", "node"]].drop_duplicates()
    residents = residents.assign(purposes=PURPOSE, epsilon_allowance=1e12)
    residents.to_csv(directory / "residents.csv", index=False)
    return copy_count


def measure_deviations(job: JobStatus, reference: SurveyModel, copy_count: int) -> Deviations:
    estimate_errors, standard_error_errors = [], []
    for name, (estimate, hessian_error, clustered_error) in reference.parameters.items():
        parameter = job.parameters[name]
        estimate_errors.append(abs(parameter.estimate - estimate) / hessian_error)
        standard_error = (parameter.standard_error or math.inf) * math.sqrt(copy_count)
        standard_error_errors.append(abs(standard_error / clustered_error - 1))
    log_likelihood = job.statistics["log_likelihood"].value / copy_count
    return Deviations(
        max(estimate_errors),
        max(standard_error_errors),
        abs(log_likelihood - reference.log_likelihood),
    )


def fit_on_cluster(
    table: pd.DataFrame, model_text: str, epsilon: float, resident_count: int = 1
) -> JobStatus:
    with open_workspace() as workspace:
        population, cluster = workspace.directory / "population", workspace.directory / "cluster"
        write_survey_population(table, population, resident_count)
        command = format_command("choiceledger", "local", "up", cluster, "--population", population)
        subprocess.run(command, env=workspace.environment, stdout=subprocess.DEVNULL, check=True)
        with Client(cluster / "client.toml") as client:
            job = client.submit_fit(model_text, purpose=PURPOSE, epsilon=epsilon)
            return client.wait(job.job_id)


def fit_survey(data_directory: Path, model_name: str, epsilon: float) -> tuple[JobStatus, int]:
    model = SURVEY_MODELS[model_name]
    is_mixed = any(name.endswith(".sd") for name in model.parameters)
    resident_count = MINIMUM_COHORT_SIZE if is_mixed else MULTINOMIAL_RESIDENT_COUNT
    table = model.read_table(data_directory)
    copy_count = math.ceil(resident_count / table.resident_id.nunique())
    return fit_on_cluster(table, model.text, epsilon, resident_count), copy_count


@click.command(help=__doc__)
@click.argument("data_directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option("--epsilon", default=1e7, show_default=True)
@click.option("--model", "model_names", type=click.Choice(list(TOLERANCES)), multiple=True)
def compare_fits(data_directory: Path, epsilon: float, model_names: tuple[str, ...]) -> None:
    rows = [("Model", "Against", "Result", "Steps", "Estimate", "Std. error", "Log-likelihood")]
    for name in model_names or TOLERANCES:
        job, copy_count = fit_survey(data_directory, name, epsilon)
        for kind, references in (("table", SURVEY_MODELS), ("optimum", SURVEY_OPTIMA)):
            deviations = measure_deviations(job, references[name], copy_count)
            rows.append(
                (
                    name,
                    kind,
                    "met" if job.converged and deviations.meet_tolerances(name) else "missed",
                    str(job.step),
                    f"{deviations.estimate:.4f} s.e.",
                    f"{deviations.standard_error:.1%}",
                    f"{deviations.log_likelihood:.3f}",
                )
            )
    click.echo(format_table(rows, text_column_count=3))
    sys.exit(any(row[1:3] == ("optimum", "missed") for row in rows))


if __name__ == "__main__":
    compare_fits()
