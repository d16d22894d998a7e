"""Freezes a region of a local cluster at several stages of a fit, a tabulation and a forecast.

    python -m benchmarks.cluster.outages --residents 60000 --nodes 60

The large region holds the third of the residents whose nodes like transit most, and the small one
the 7% who like it least. No node is frozen otherwise. Each line describes one job.
"""

import contextlib
import json
import time

import numpy as np

from benchmarks.accuracy import absence
from benchmarks.cluster.absence import start_cluster
from choiceledger.api import tasks
from choiceledger.operator.queries.outages import OUTAGE_WAIT_MS
from choiceledger.simulation.local.churn import freeze_region
from choiceledger.simulation.synthetic.absence import REGIONS
from choiceledger.simulation.synthetic.populations import DEMO_PURPOSE

SMALL_REGION, _, LARGE_REGION = REGIONS
SMALL_SHARE, LARGE_SHARE = 0.07, 1 / 3
# By then, the queries that the region answered before it froze have been committed.
SETTLING_SECONDS = 8


def create_population(options):
    population = absence.Population("neighbourhoods", options.seed, options)
    population.frozen_probabilities[:] = 0
    totals = np.add.reduceat(population.diary_rows, population.starts[:-1])
    order = np.argsort(totals / population.sizes)
    sizes = population.sizes[order]
    shares = (sizes.cumsum() - sizes / 2) / sizes.sum()
    population.region_indices[order] = np.digitize(shares, [SMALL_SHARE, 1 - LARGE_SHARE])
    return population


def wait_for_step(client, job_id, step):
    while (job := client.get_job(job_id)).step < step and job.state in ("running", "paused"):
        time.sleep(0.005)
    return job


def run_outage(cluster, client, task, options, step, region=LARGE_REGION, is_permanent=False):
    """Freeze region once the job has made step, and return the job's record."""
    with contextlib.ExitStack() as outage:
        if not step:
            outage.enter_context(freeze_region(cluster, region))
        job_id = client.submit_task(task, purpose=DEMO_PURPOSE, epsilon=options.epsilon).job_id
        if step:
            wait_for_step(client, job_id, step)
            outage.enter_context(freeze_region(cluster, region))
        time.sleep(SETTLING_SECONDS)
        paused = client.get_job(job_id)
        time.sleep(options.outage_seconds - SETTLING_SECONDS)
        job = client.get_job(job_id)
        record = {"step": job.step, "state": job.state, "reason": job.reason}
        record["epsilon_spent_waiting"] = job.epsilon_spent - paused.epsilon_spent
        if not is_permanent:
            outage.close()
            start_time = time.monotonic()
            wait_for_step(client, job_id, job.step + 1)
            record["resume_seconds"] = round(time.monotonic() - start_time, 2)
        elif region == LARGE_REGION:
            client.continue_job(job_id)
        job = client.wait(job_id, timeout_seconds=2 * OUTAGE_WAIT_MS / 1000)
    return record | describe_job(job)


def describe_job(job):
    if job.kind == "fit":
        row = job.parameters["asc_transit.mean"]
        value = row.estimate
    else:
        row = next(row for name, row in job.statistics.items() if "transit" in name)
        value = row.value
    return {
        "kind": job.kind,
        "value": round(value, 4),
        "standard_error": round(row.standard_error, 4),
        "unreachable_share": round(job.coverage.unreachable, 4),
        "seconds": round(job.wall_seconds),
        "warnings": job.warnings,
    }


def main():
    parser = absence.create_population_parser(__doc__)
    parser.add_argument("--seed", type=int, default=0, help="Of the population.")
    parser.add_argument("--outage-seconds", type=float, default=60)
    options = parser.parse_args()
    diaries = absence.generate_diaries(options.seed)
    for name in ("fit", "table"):
        print(json.dumps(absence.compute_reference(absence.TASKS[name], diaries, options)))
    with start_cluster(create_population(options), diaries) as (cluster, client):

        def run_job(task):
            job = client.submit_task(task, purpose=DEMO_PURPOSE, epsilon=options.epsilon)
            job = client.wait(job.job_id)
            print(json.dumps(describe_job(job)), flush=True)
            return job

        fit_task = tasks.FitRequest(absence.MODEL.format_model_text())
        fit = run_job(fit_task)
        cases = [(fit_task, fit.step * quarter // 4) for quarter in range(4)]
        cases.append((fit_task, fit.step - 3))
        for task in tasks.TabulationRequest(("share choice",)), tasks.PredictionRequest(fit.job_id):
            cases += [(task, step) for step in range(run_job(task).step)]
        cases += [
            (fit_task, fit.step // 2, region, True) for region in (LARGE_REGION, SMALL_REGION)
        ]
        for task, *arguments in cases:
            print(json.dumps(run_outage(cluster, client, task, options, *arguments)), flush=True)


if __name__ == "__main__":
    main()
