"""Synthetic trips and models for the tests of the pooled estimator."""

import numpy as np
import pandas as pd
import tomli_w

from choiceledger.estimation.pooled import fit_pooled
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model

MODES = ["drive", "transit", "walk"]
TIMES, COSTS = ([f"{name}_{mode}" for mode in MODES] for name in ("time", "cost"))
TRUTH = {"asc_transit": -0.4, "asc_walk": 0.5, "b_time": -0.06, "b_cost": -0.3}


def format_model(walk_terms=None, **distributions):
    """walk_terms maps further coefficients to their expressions."""
    walk_terms = walk_terms or {}
    utilities = [f"b_time * time_{mode} + b_cost * cost_{mode}" for mode in MODES]
    utilities[1] += " + asc_transit"
    utilities[2] += " + asc_walk" + "".join(f" + {name} * {x}" for name, x in walk_terms.items())
    parameters = {name: {} for name in [*TRUTH, *walk_terms]}
    parameters |= {name: {"distribution": value} for name, value in distributions.items()}
    alternatives = {mode: {"code": j, "utility": utilities[j]} for j, mode in enumerate(MODES)}
    return tomli_w.dumps(
        {"choice": "choice", "parameters": parameters, "alternatives": alternatives}
    )


def create_trips(trip_counts):
    generator, owners = (
        np.random.default_rng(0),
        np.repeat(np.arange(len(trip_counts)), trip_counts),
    )
    values = generator.uniform([5, 10, 10, 1, 1, 0], [40, 50, 80, 8, 4, 0], (len(owners), 6))
    trips = pd.DataFrame(values.round(2), columns=TIMES + COSTS)
    return trips.assign(resident_id=owners), generator


def draw_choices(trips, generator, offsets=0.0, b_time=TRUTH["b_time"]):
    utilities = b_time * trips[TIMES].to_numpy() + TRUTH["b_cost"] * trips[COSTS].to_numpy()
    utilities += np.add([0, TRUTH["asc_transit"], TRUTH["asc_walk"]], offsets)
    return trips.assign(choice=(utilities + generator.gumbel(size=utilities.shape)).argmax(axis=1))


def fit_trips(model_text, trips, thread_count=1):
    trips = trips.sort_values("resident_id", kind="stable")
    offsets = np.cumsum([0, *trips.groupby("resident_id").size()])
    diaries = Diaries(offsets, {name: trips[name].to_numpy(float) for name in trips})
    return fit_pooled(parse_model(model_text), diaries, thread_count=thread_count)


def assert_recovered(result, expected):
    assert result.converged
    assert not result.warnings
    assert (np.abs(result.estimates - expected) < 3.5 * result.standard_errors).all()
    np.testing.assert_allclose(result.standard_errors, result.hessian_standard_errors, rtol=0.25)


def fit_within_passes(model, diaries, max_pass_count):
    def check_pass_count(description, *_):
        assert not description.startswith(f"Pass {max_pass_count + 1} ")

    return fit_pooled(model, diaries, thread_count=1, report_progress=check_pass_count)
