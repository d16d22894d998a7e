"""Compares each converged fit with the pooled fit of all its eligible residents.

Consent changes during a fit, so a resident counts as eligible if that held for at least half of the
fit's budget, whether or not the resident was online or reachable. The reference comes from the
`choiceledger pooled` command, without a cap on any resident's influence.

A reported standard error includes the sampling error, which the two fits share. So the z-score,
(estimate - pooled estimate) / reported standard error, has a variance below 1 in a correct fit.
"""

import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd
from scipy.stats import binom, norm

from tests.history.history import History, Violations
from tests.history.observations import read_outage_variances
from tests.history.replay import Job, Replay

POPULATION_DIRECTORY_NAME = "population"
MAX_Z_SCORE = 4.0
_INTERVAL_MISS_RATE = 0.05
_FALSE_ALARM_RATE = 0.001
_CONCURRENT_POOLED_FIT_COUNT = 3


def check_z_scores(z_scores_by_job: dict[str, dict[str, float]], violations: Violations) -> None:
    """No z-score exceeds MAX_Z_SCORE, and no parameter's intervals miss too often."""
    z_scores = pd.DataFrame(z_scores_by_job)
    for name, scores in z_scores.iterrows():
        violations.require(
            (scores.abs() <= MAX_Z_SCORE).all(),
            "P2.estimate",
            f"{name} has z-scores {scores.round(2).to_dict()}, beyond {MAX_Z_SCORE}",
        )
        miss_count = (scores.abs() > norm.isf(_INTERVAL_MISS_RATE / 2)).sum()
        p_value = binom.sf(miss_count - 1, len(scores), _INTERVAL_MISS_RATE)
        violations.require(
            p_value * len(z_scores) >= _FALSE_ALARM_RATE,
            "P2.intervals",
            f"the 95% interval of {name} misses in {miss_count} of {len(scores)} fits",
        )


def compute_z_scores(history: History, replay: Replay) -> dict[str, dict[str, float]]:
    """Return the z-scores of each converged fit, by job and parameter."""

    def compute_job_scores(job_id: str) -> dict[str, float]:
        pooled, step = (
            compute_pooled_estimates(history, replay, job_id),
            replay.jobs[job_id].steps[-1],
        )
        estimate = step.entry.payload.estimate
        variances = np.array(estimate["standard_errors"], float) ** 2
        # The pooled fit includes the residents of an outage.
        errors = np.sqrt(variances + read_outage_variances(estimate, len(variances)))
        scores = np.subtract(step.parameters, list(pooled.values())) / errors
        return dict(zip(pooled, scores.tolist(), strict=True))

    job_ids = [job_id for job_id, job in replay.jobs.items() if _is_converged_fit(job)]
    with ThreadPoolExecutor(_CONCURRENT_POOLED_FIT_COUNT) as pool:
        return dict(zip(job_ids, pool.map(compute_job_scores, job_ids), strict=True))


def compute_pooled_estimates(history: History, replay: Replay, job_id: str) -> dict[str, float]:
    """Return them in the job's order of parameters. They are cached in the history's directory."""
    job, path = replay.jobs[job_id], history.directory / f"pooled-{job_id}.json"
    if not path.exists():
        total_rho_units = sum(step.plan["rho_units"] for step in job.steps)
        resident_ids = np.array(replay.resident_ids)[2 * job.eligible_rho_units >= total_rho_units]
        path.write_text(_fit_pooled(history.directory, set(resident_ids)))
    pooled = json.loads(path.read_text())
    assert pooled["converged"], f"the pooled fit in {path} did not converge"
    return {
        name: pooled["parameters"][name]["estimate"] for name in job.entry.payload.parameter_names
    }


def _is_converged_fit(job: Job) -> bool:
    return (
        job.entry.payload.task[0] == "fit"
        and job.state == "finished"
        and job.steps[-1].entry.payload.estimate.get("converged", False)
    )


def _fit_pooled(history_directory: Path, resident_ids: set[str]) -> str:
    """Return the JSON output of `choiceledger pooled` for the trips of resident_ids."""
    population = history_directory / POPULATION_DIRECTORY_NAME
    command = [sys.executable, "-m", "choiceledger", "pooled", "--json", population / "model.toml"]
    with tempfile.TemporaryDirectory() as directory:
        for path in sorted((population / "diaries").iterdir()):
            trips = pd.read_csv(path) if path.suffix == ".csv" else pd.read_parquet(path)
            command.append(Path(directory) / f"{path.stem}.parquet")
            is_eligible = trips["resident_id"].map(resident_ids.__contains__)
            trips[is_eligible].to_parquet(command[-1], index=False)
        result = subprocess.run(command, capture_output=True, text=True)
    assert result.stdout, f"pooled ended with {result.returncode=}: {result.stderr}"
    return result.stdout
