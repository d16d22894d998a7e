"""Time a plain and a nested mixed logit alternately, on a local cluster of the preset city.

python -m benchmarks.cluster.nested_fit

The choices are drawn from the nested model, and the allowances fund every fit.
"""

import os
import time
from dataclasses import replace

import click

from benchmarks.cluster.local_clusters import time_command
from choiceledger import Client
from choiceledger.simulation.local.workspace import open_workspace
from choiceledger.simulation.synthetic.generating_model import Coefficient
from choiceledger.simulation.synthetic.populations import DEMO_PURPOSE, PRESETS
from choiceledger.simulation.synthetic.synth import write_population

PLAIN = PRESETS["city"]
NESTED_MODEL = replace(
    PLAIN.model,
    coefficients={**PLAIN.model.coefficients, "theta_active": Coefficient(0.7)},
    nests={"active": ("bike", "walk")},
)


@click.command(help=__doc__)
@click.option("--repeats", "repeat_count", default=3, show_default=True)
@click.option("--seed", default=1, show_default=True)
def time_fits(repeat_count, seed):
    with open_workspace() as workspace:
        population, cluster = workspace.directory / "population", workspace.directory / "cluster"
        write_population(replace(PLAIN, model=NESTED_MODEL, epsilon=100.0), seed, population)
        time_command(workspace, "local", "up", cluster, "--population", population)
        with Client(cluster / "client.toml", progress=False) as client:
            for name, model in repeat_count * [("plain", PLAIN.model), ("nested", NESTED_MODEL)]:
                (path := workspace.directory / "model.toml").write_text(model.format_model_text())
                start_time = time.monotonic()
                fit = client.fit(path, purpose=DEMO_PURPOSE, epsilon=PLAIN.epsilon)
                seconds, job = time.monotonic() - start_time, client.get_job(fit.job_id)
                click.echo(
                    f"{name}: {seconds:.1f} s, {job.step} iterations, converged={job.converged}, "
                    f"load average {os.getloadavg()[0]:.0f}"
                )


if __name__ == "__main__":
    time_fits()
