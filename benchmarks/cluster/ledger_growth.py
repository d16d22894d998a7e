"""Runs a long fit against scripted nodes, and samples the ledger's size and operators' memory."""

import json
import time

import click

from benchmarks.cluster.local_clusters import (
    create_scripted_cluster,
    find_processes,
    start_scripted_nodes,
    start_servers,
)
from benchmarks.cluster.timed_fit import time_audit
from choiceledger.client.client import Client
from choiceledger.consortium import LEDGER_FILE_NAME
from choiceledger.simulation.local.workspace import open_workspace
from choiceledger.simulation.synthetic.populations import DEMO_PURPOSE, PRESETS

SAMPLE_COUNT = 10


@click.command(help=__doc__)
@click.option("--nodes", "node_count", default=2000)
@click.option("--iterations", "iteration_count", default=10_000)
@click.option("--processes", "process_count", default=16, help="That host the nodes.")
def main(node_count, iteration_count, process_count):
    with open_workspace() as workspace:
        cluster = create_scripted_cluster(workspace, node_count)
        start_servers(workspace, cluster)
        _, enrolment_seconds = start_scripted_nodes(workspace, cluster, process_count)
        click.echo(json.dumps({"enrolment_seconds": enrolment_seconds}))
        operators = find_processes(cluster, "operator")
        ledger_path = cluster.get_data_directory("operator-0") / LEDGER_FILE_NAME
        with Client(cluster.config_path, progress=False) as client:
            job = client.submit_fit(
                PRESETS["metro"].model_text,
                purpose=DEMO_PURPOSE,
                epsilon=1.0,
                iterations=iteration_count,
                proposer="plain",
            )
            start_time = time.monotonic()
            for index in range(SAMPLE_COUNT + 1):
                while job.is_active and job.step < index * iteration_count // SAMPLE_COUNT:
                    time.sleep(0.5)
                    job = client.get_job(job.job_id)
                sample = {
                    "seconds": round(time.monotonic() - start_time),
                    "step": job.step,
                    "commit_index": job.commit_index,
                    "ledger_bytes": ledger_path.stat().st_size,
                    "rss_mib": [each.memory_info().rss >> 20 for each in operators.values()],
                }
                click.echo(json.dumps(sample))
        click.echo(json.dumps({"state": job.state, "audit": time_audit(cluster.config_path)}))


if __name__ == "__main__":
    main()
