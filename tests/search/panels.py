"""A panel of three modes with heterogeneity that its logits omit, and a runner for searches."""

import functools

import numpy as np
import pandas as pd

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.catalogs import Catalog, convert_to_diaries
from benchmarks.cases.survey_corpus import Survey
from choiceledger.tasks.search.record import SearchTask
from choiceledger.tasks.search.results import decode_results

NOISELESS_EPSILON = 1e6
UTILITIES = {
    "drive": {"b_time_drive": "time_drive", "b_cost": "cost_drive"},
    "bus": {"asc_bus": "1", "b_time_bus": "time_bus", "b_cost": "cost_bus", "b_income": "income"},
    "walk": {"asc_walk": "1", "b_rain": "rain"},
}
_LOG_COSTS = {mode: {"b_log_cost": f"log(1 + cost_{mode})"} for mode in ("drive", "bus")}
_TIMES = {mode: {"b_time": f"time_{mode}"} for mode in ("drive", "bus")}
OPTIONS = {
    "rain": {"with": ((), {}), "without": (("b_rain",), {})},
    "income": {"with": ((), {}), "without": (("b_income",), {})},
    "cost": {"linear": ((), {}), "log": (("b_cost",), _LOG_COSTS)},
    "time": {"split": ((), {}), "merged": (("b_time_drive", "b_time_bus"), _TIMES)},
}


@functools.cache
def generate_trips(resident_count=3000, seed=0, income_effect=-0.5):
    generator = np.random.default_rng(seed)
    counts = np.ceil(generator.lognormal(2, 0.5, resident_count)).astype(int)
    incomes, tastes = np.repeat(generator.normal(size=(2, resident_count)), counts, axis=1)
    names = "time_drive", "time_bus", "cost_drive", "cost_bus"
    trips = pd.DataFrame({name: generator.uniform(0, 3, len(incomes)) for name in names}).assign(
        resident_id=np.repeat(np.arange(resident_count), counts),
        income=incomes,
        rain=1.0 * (generator.random(len(incomes)) < 0.3),
    )
    utilities = [
        -trips.time_drive - 0.6 * trips.cost_drive,
        0.8 * (tastes - trips.time_bus) - 0.6 * trips.cost_bus + income_effect * incomes,
        -2 - 0.7 * trips.rain,
    ]
    return trips.assign(choice=np.argmax(utilities + generator.gumbel(size=(3, len(trips))), 0))


def create_catalog(trips, options=OPTIONS):
    return Catalog(Survey(trips, UTILITIES), options)


def run_search(files, trips, epsilon=NOISELESS_EPSILON, seed=0, **options):
    """Return the job, and each member with its result."""
    task = SearchTask(files).resolve(None)
    job = run_job(task, convert_to_diaries(trips), epsilon, seed, **options)
    return job, list(zip(task.list_members(), decode_results(job.estimate.members), strict=True))
