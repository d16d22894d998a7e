"""The estimation must not overshoot to a nest parameter near 0, where no basis fits the Hessian."""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.special import logsumexp

from benchmarks.accuracy.harness import run_job
from choiceledger.estimation.measurement.candidates import derive_candidates
from choiceledger.estimation.measurement.resident_statistics import ResidentStatistics
from choiceledger.estimation.measurement.statistics import decode_statistic
from choiceledger.estimation.task import FitTask
from choiceledger.likelihood import create_likelihood
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model

MODEL_TEXT = """
choice = "choice"
parameters = { b_time = {}, b_cost = {}, asc_bus = {}, asc_rail = {}, theta = {} }
nests.transit = { parameter = "theta", alternatives = ["bus", "rail"] }
[alternatives]
drive = { code = 0, utility = "b_time * time_drive + b_cost * cost_drive" }
bus = { code = 1, utility = "b_time * time_bus + b_cost * cost_bus + asc_bus" }
rail = { code = 2, utility = "b_time * time_rail + b_cost * cost_rail + asc_rail" }
"""
TRUTH = [-0.05, -0.3, -0.3, 0, 0.3]


def generate_diaries():
    """Rail is 40 minutes slower for a quarter of the 30,000 residents."""
    generator, size, columns = np.random.default_rng(11), 150_000, {}
    modes, is_rural = ["drive", "bus", "rail"], np.arange(size) < size / 4
    for mode in modes:
        columns[f"time_{mode}"] = generator.uniform(20, 40, size) + 40 * is_rural * (mode == "rail")
        columns[f"cost_{mode}"] = generator.uniform(1, 3, size)
    times, costs = (np.array([columns[f"{name}_{x}"] for x in modes]) for name in ("time", "cost"))
    utilities = -0.05 * times - 0.3 * costs + [[0], [-0.3], [0]]
    scaled = utilities[1:] / 0.3
    utilities[1:] = scaled + (0.3 - 1) * logsumexp(scaled, axis=0)
    choices = np.argmax(utilities + generator.gumbel(size=utilities.shape), axis=0)
    return Diaries(np.arange(0, size + 1, 5), columns | {"choice": 1.0 * choices})


@pytest.mark.parametrize("seed", [1, 2, 6])
def test_strong_nest_converges_after_a_search_that_stops_early(seed):
    result = run_job(FitTask(MODEL_TEXT), generate_diaries(), 8.0, seed, offline_fraction=0)
    assert result.estimate.converged, result.estimate.warnings
    assert (np.abs(result.parameters - TRUTH) < 3 * result.standard_errors).all()


def generate_ridge_diaries():
    """Times differ mostly within the nest, so only a long ridge separates theta from b_time."""
    generator, size = np.random.default_rng(5), 24_000
    common = generator.uniform(25, 35, size)
    differences = generator.normal(0, 12, size)
    times = np.array([common + generator.normal(0, 4, size), common + differences, common])
    costs = generator.uniform(1, 3, (3, size))
    utilities = -0.05 * times - 0.3 * costs + [[0], [-0.3], [0]]
    scaled = utilities[1:] / 0.5
    utilities[1:] = scaled + (0.5 - 1) * logsumexp(scaled, axis=0)
    columns = {"choice": 1.0 * np.argmax(utilities + generator.gumbel(size=(3, size)), axis=0)}
    for mode, time, cost in zip(["drive", "bus", "rail"], times, costs, strict=True):
        columns |= {f"time_{mode}": time, f"cost_{mode}": cost}
    return Diaries(np.arange(0, size + 1, 4), columns)


def test_curved_axes_keep_the_mean_hessian_and_shorten_the_residents():
    diaries = generate_ridge_diaries()
    result = run_job(FitTask(MODEL_TEXT), diaries, 20.0, 0, offline_fraction=0)
    assert result.estimate.converged, result.estimate.warnings
    statistics = [decode_statistic(step.plan.statistic) for step in result.steps]
    index = max(index for index, x in enumerate(statistics) if x.probes and x.probes.nest_bends)
    curved = statistics[index]
    straight = replace(curved, probes=replace(curved.probes, nest_bends=b""))
    likelihood = create_likelihood(parse_model(MODEL_TEXT), diaries, np.random.default_rng(0))
    candidates, rows = derive_candidates(result.steps[index].plan), np.arange(6000)
    hessians = [
        ResidentStatistics(likelihood, item, candidates, rows).hessian
        for item in (curved, straight)
    ]
    assert hessians[0].mean(axis=0) == pytest.approx(hessians[1].mean(axis=0), abs=0.15)
    curved_norm, straight_norm = np.linalg.norm(hessians, axis=2).mean(axis=1)
    assert curved_norm < 0.8 * straight_norm
