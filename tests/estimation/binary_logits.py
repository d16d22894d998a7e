"""A small binary logit and its diaries, for tests of whole fits."""

import functools

import numpy as np

from choiceledger.estimation.pooled import fit_pooled
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model

RESIDENT_COUNT, TRIP_COUNT = 6000, 6
LOGIT_TRUTH = {"asc": 0.3, "b_time": -0.8, "b_cost": -0.5}
AMPLE_EPSILON = 1e7


def create_logit_text(extra_parameters="", extra_terms="", cost_table="{}"):
    return f"""
        choice = "choice"
        [parameters]
        asc = {{}}
        b_time = {{}}
        b_cost = {cost_table}
        {extra_parameters}
        [alternatives]
        0.utility = "0"
        1.utility = "asc + b_time * time + b_cost * cost{extra_terms}"
    """


LOGIT_TASK = FitTask(create_logit_text())


@functools.cache
def generate_binary_diaries(seed=0, taste_deviation=0.0, time_unit=1.0, cost_unit=1.0):
    generator = np.random.default_rng(seed)
    time, cost = generator.normal(size=(2, RESIDENT_COUNT * TRIP_COUNT))
    cost += 0.5 * time + 0.5
    tastes = np.repeat(generator.normal(0, taste_deviation, RESIDENT_COUNT), TRIP_COUNT)
    utility = 0.3 + tastes - 0.8 * time - 0.5 * cost + generator.logistic(size=len(time))
    columns = {
        "choice": (utility > 0).astype(float),
        "time": time * time_unit,
        "cost": cost * cost_unit,
        "cost_copy": 3 * cost,
        "one": np.ones_like(time),
        "zero": np.zeros_like(time),
    }
    return Diaries(TRIP_COUNT * np.arange(RESIDENT_COUNT + 1), columns)


def measure_distance(result, pooled):
    return np.sqrt(np.mean(((result.parameters - pooled.estimates) / pooled.standard_errors) ** 2))


def fit_pooled_logit(diaries):
    return fit_pooled(parse_model(LOGIT_TASK.model_text), diaries, thread_count=1)


def fit_capped_estimate(model_text, diaries, result):
    """Return the pooled fit that result names as the quantity that its intervals cover."""
    count, _ = result.estimate.statistics["capped_resident_count"]
    assert f" {count:.0f} most extreme residents capped" in result.estimate.estimand
    fraction = count / result.context.resident_count
    return fit_pooled(parse_model(model_text), diaries, capped_fraction=fraction, thread_count=1)
