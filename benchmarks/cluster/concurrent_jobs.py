"""Measures query throughput on a running cluster with several fits, and so queries, in flight."""

import json
import time
from pathlib import Path

import click

from choiceledger.client.client import Client
from choiceledger.simulation.synthetic.populations import DEMO_PURPOSE, PRESETS

JOB_COUNTS = (1, 2, 4)
# A preset's allowances then fund all the fits, and the one that warms the nodes up.
EPSILON_FACTOR = 0.75


@click.command(help=__doc__)
@click.argument("config_path", type=click.Path(path_type=Path))
@click.option("--preset", type=click.Choice(list(PRESETS)), default="metro")
@click.option("--iterations", "iteration_count", default=100)
def main(config_path, preset, iteration_count):
    spec = PRESETS[preset]
    options = {"purpose": DEMO_PURPOSE, "epsilon": EPSILON_FACTOR * spec.epsilon}

    def measure_throughput(job_count):
        start_time = time.monotonic()
        jobs = [
            client.submit_fit(spec.model_text, iterations=iteration_count, **options)
            for _ in range(job_count)
        ]
        step_count = sum(client.wait(job.job_id).step for job in jobs)
        return round(step_count / (time.monotonic() - start_time), 2)

    with Client(config_path, progress=False) as client:
        measure_throughput(1)
        throughputs = {job_count: measure_throughput(job_count) for job_count in JOB_COUNTS}
    click.echo(json.dumps({"queries_per_second_by_job_count": throughputs}))


if __name__ == "__main__":
    main()
