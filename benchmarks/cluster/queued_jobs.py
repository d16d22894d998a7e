"""Times a small job behind four researchers' 64 fits, on a temporary cluster."""

import contextlib
import json
import time

import click

from benchmarks.cluster.local_clusters import time_command
from choiceledger.api.tasks import TabulationRequest
from choiceledger.client.client import Client
from choiceledger.consortium import Consortium
from choiceledger.simulation.local.workspace import open_workspace
from choiceledger.simulation.synthetic.populations import DEMO_PURPOSE, PRESETS
from choiceledger.transport.identity import Role

# A preset's allowances then fund every job.
EPSILON_FACTOR = 0.25


def connect_researcher(directory, name):
    consortium = Consortium.load(directory / "cluster" / "consortium")
    consortium.issue_credentials(Role.RESEARCHER, name, directory / name, institution=name)
    (config_path := directory / f"{name}.toml").write_text(f'researcher = "{name}"')
    return Client(config_path, progress=False)


@click.command(help=__doc__)
@click.option("--preset", type=click.Choice(list(PRESETS)), default="town")
@click.option("--iterations", "iteration_count", default=100)
def main(preset, iteration_count):
    spec = PRESETS[preset]
    options = {"purpose": DEMO_PURPOSE, "epsilon": EPSILON_FACTOR * spec.epsilon}
    with open_workspace() as workspace, contextlib.ExitStack() as stack:
        directory, population = workspace.directory, workspace.directory / "population"
        time_command(workspace, "synth", "--output", population, "--preset", preset)
        time_command(workspace, "local", "up", directory / "cluster", "--population", population)
        client, *others = (
            stack.enter_context(connect_researcher(directory, f"lab-{index}")) for index in range(5)
        )
        for other in others * 16:
            other.submit_fit(spec.model_text, iterations=iteration_count, **options)
        for _ in range(3):
            start_time, seconds = time.monotonic(), {}
            job = client.submit_task(TabulationRequest(["share choice"]), **options)
            while job.state in ("paused", "running"):
                seconds.setdefault(job.state, round(time.monotonic() - start_time, 2))
                time.sleep(0.02)
                job = client.get_job(job.job_id)
            seconds[job.state] = round(time.monotonic() - start_time, 2)
            click.echo(json.dumps({"seconds_until_state": seconds}))


if __name__ == "__main__":
    main()
