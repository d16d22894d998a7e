"""Repeats the fits of `benchmarks.accuracy.absence` on a local cluster, one process per node.

    python -m benchmarks.cluster.absence unreliable --fits 10

A freeze lasts a minute on average, so fits are --interval-seconds apart. Consecutive ones would
share their absent nodes, and count as one trial.
"""

import contextlib
import json
import time

import numpy as np
import pandas as pd

from benchmarks.accuracy import absence
from benchmarks.cluster.local_clusters import time_command
from choiceledger.client.client import Client
from choiceledger.simulation.cluster import Cluster
from choiceledger.simulation.local.workspace import open_workspace
from choiceledger.simulation.synthetic.absence import REGIONS
from choiceledger.simulation.synthetic.populations import DEMO_PURPOSE, format_node_name


def write_population(directory, population, diaries):
    (directory / "diaries").mkdir(parents=True)
    names = np.array([format_node_name(index) for index in range(len(population.sizes))])
    residents = pd.DataFrame({"row": population.diary_rows, "node": names.repeat(population.sizes)})
    residents["resident_id"] = "r" + residents.index.astype(str)
    trips = pd.DataFrame(diaries.columns)
    trips["choice"] = np.array(absence.MODES)[trips.choice.astype(int)]
    trips["row"] = np.arange(diaries.resident_count).repeat(np.diff(diaries.offsets))
    for name, rows in residents.groupby("node"):
        table = rows.merge(trips).drop(columns=["row", "node"])
        table.to_parquet(directory / "diaries" / f"{name}.parquet", index=False)
    residents.drop(columns="row").assign(
        purposes=DEMO_PURPOSE,
        epsilon_allowance=50,
        offline_probability=population.offline_probabilities.round(4),
    ).to_csv(directory / "residents.csv", index=False)
    nodes = {"node": names, "region": np.array(REGIONS)[population.region_indices]}
    nodes["frozen_probability"] = population.frozen_probabilities
    pd.DataFrame(nodes).to_csv(directory / "nodes.csv", index=False)


@contextlib.contextmanager
def start_cluster(population, diaries):
    """Yield a running cluster of one operator, and its researcher's client."""
    with open_workspace() as workspace:
        inputs, directory = workspace.directory / "population", workspace.directory / "cluster"
        write_population(inputs, population, diaries)
        time_command(workspace, "local", "up", directory, "--population", inputs, "--operators", 1)
        cluster = Cluster.load(directory)
        with Client(cluster.config_path, progress=False) as client:
            yield cluster, client


def run_fit(client, reference, epsilon):
    start_time = time.monotonic()
    job = client.submit_fit(
        absence.MODEL.format_model_text(), purpose=DEMO_PURPOSE, epsilon=epsilon
    )
    job = client.wait(job.job_id)
    rows = [job.parameters[name] for name in reference]
    return {
        "converged": job.converged,
        "errors": [
            row.estimate - reference[name] for name, row in zip(reference, rows, strict=True)
        ],
        "standard_errors": [row.standard_error for row in rows],
        "step_count": job.step,
        "seconds": round(time.monotonic() - start_time, 1),
        "unreachable_share": round(job.coverage.unreachable, 4),
        "warnings": job.warnings,
    }


def main():
    parser = absence.create_population_parser(__doc__)
    parser.add_argument(
        "scenario", choices=sorted(absence.SCENARIOS.keys() - absence.OUTAGE_SHIFTS)
    )
    parser.add_argument("--seed", type=int, default=0, help="Of the population.")
    parser.add_argument("--fits", type=int, default=10)
    parser.add_argument("--interval-seconds", type=float, default=60)
    options = parser.parse_args()
    diaries, records = absence.generate_diaries(options.seed), []
    reference = absence.compute_reference(absence.TASKS["fit"], diaries, options)
    population = absence.Population(options.scenario, options.seed, options)
    with start_cluster(population, diaries) as (_, client):
        for index in range(options.fits):
            time.sleep(options.interval_seconds if index else 0)
            records.append(run_fit(client, reference, options.epsilon))
            print(json.dumps(records[-1]), flush=True)
    print(json.dumps({"scenario": options.scenario, **absence.summarize_records(records)}))


if __name__ == "__main__":
    main()
