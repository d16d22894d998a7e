"""Times one fit of a preset's model on a running cluster, and checks the result and the audit."""

import json
import tempfile
import time
from pathlib import Path

import click
import numpy as np

from benchmarks.cluster.latencies import summarize_milliseconds
from choiceledger.client.audit import export_ledger
from choiceledger.client.client import Client
from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection
from choiceledger.ledger.audit.verifier import verify_export
from choiceledger.simulation.synthetic.populations import DEMO_PURPOSE, PRESETS
from choiceledger.transport.identity import Role


def time_audit(config_path):
    with (
        tempfile.TemporaryDirectory() as directory,
        Connection.from_config(load_config(config_path), Role.AUDITOR) as connection,
    ):
        path, start_time = Path(directory) / "export", time.monotonic()
        export_ledger(connection, path)
        export_time = time.monotonic()
        with path.open("rb") as file:
            report = verify_export(file, connection.genesis_hash)
        return {
            "export_seconds": round(export_time - start_time, 2),
            "verify_seconds": round(time.monotonic() - export_time, 2),
            "bytes": path.stat().st_size,
            "entry_count": report.entry_count,
            "step_count": report.step_count,
            "abandoned_count": report.effective_entry_counts.get("QueryAbandoned", 0),
        }


def time_fit(config_path, preset, epsilon=None, **options):
    """Return the finished job, its steps and their summary. options go to submit_fit."""
    spec = PRESETS[preset]
    with Client(config_path, progress=False) as client:
        start_time = time.monotonic()
        job = client.submit_fit(
            spec.model_text,
            purpose=DEMO_PURPOSE,
            epsilon=epsilon or spec.epsilon,
            **options,
        )
        job = client.wait(job.job_id)
        wall_seconds = time.monotonic() - start_time
        steps = client.get_steps(job.job_id)
    errors = np.array(
        [
            (parameter.estimate - spec.truth[name]) / (parameter.standard_error or np.nan)
            for name, parameter in job.parameters.items()
        ]
    )
    result = {
        "wall_seconds": round(wall_seconds, 2),
        "first_step_seconds": steps[0].wall_seconds,
        "iterations": summarize_milliseconds(np.diff([step.wall_seconds for step in steps])),
        "converged": job.converged,
        "rms_standardized_error": round(float(np.sqrt(np.mean(errors**2))), 3),
        "epsilon_spent": round(job.epsilon_spent, 3),
        "smallest_cohort": min(step.cohort_size for step in steps),
        "largest_late_count": max(step.late_count for step in steps),
        "step_end_seconds": [step.wall_seconds for step in steps[:50]],
        "largest_cohort": max(step.cohort_size for step in steps),
    }
    return job, steps, result


@click.command(help=__doc__)
@click.argument("config_path", type=click.Path(path_type=Path))
@click.option("--preset", type=click.Choice(list(PRESETS)), default="metro")
@click.option("--epsilon", type=float, help="By default, the preset's.")
@click.option("--iterations", type=int)
@click.option("--proposer", default="surrogate", help="Scripted nodes need plain.")
@click.option("--query-timeout-seconds", default=300.0)
@click.option("--audit/--no-audit", default=True)
@click.option("--estimates", "has_estimates", is_flag=True, help="Print the estimates too.")
def main(config_path, preset, audit, has_estimates, **options):
    job, _, result = time_fit(config_path, preset, **options)
    if audit:
        result["audit"] = time_audit(config_path)
    if has_estimates:
        result["estimates"] = [round(each.estimate, 6) for each in job.parameters.values()]
    click.echo(json.dumps(result))


if __name__ == "__main__":
    main()
