"""A Box-Cox power that a strong term shares with a term whose coefficient is 0."""

import numpy as np

from benchmarks.accuracy.harness import run_job
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model

RESIDENT_COUNT, DIARY_LENGTH = 20_000, 3
RANGES = {"time": (10, 50), "cost": (0.5, 5), "wait": (1, 15), "z": (1, 15)}
UTILITY = (
    "b_cost * cost_{0} + b_wait * wait_{0}"
    " + b_time * boxcox(time_{0}, power) + b_z * boxcox(z_{0}, power)"
)
EXTRA_TERMS = ["", " + asc_1", " + asc_2 + b_km * km + b_female * female"]
NAMES = ["b_cost", "b_wait", "b_time", "b_z", "asc_1", "asc_2", "b_km", "b_female", "power"]
MODEL = 'choice = "choice"\n' + "".join(
    [f"[parameters.{name}]\n" for name in NAMES]
    + [
        f'[alternatives.mode_{code}]\ncode = {code}\nutility = "{UTILITY.format(code)}{terms}"\n'
        for code, terms in enumerate(EXTRA_TERMS)
    ]
)


def generate_diaries(seed):
    """Return choices with power = 1 and b_z = 0."""
    rng, trip_count = np.random.default_rng(seed), RESIDENT_COUNT * DIARY_LENGTH
    values = {name: rng.uniform(*bounds, (3, trip_count)) for name, bounds in RANGES.items()}
    female = np.repeat(rng.random(RESIDENT_COUNT) < 0.5, DIARY_LENGTH).astype(float)
    km = rng.lognormal(1.5, 0.6, trip_count).clip(0.5, 30)
    utilities = -0.05 * values["time"] - 0.3 * values["cost"] - 0.02 * values["wait"]
    utilities[1] -= 0.3
    utilities[2] -= 0.5 + 0.03 * km + 0.3 * female
    choices = (utilities + rng.gumbel(size=utilities.shape)).argmax(axis=0).astype(float)
    columns = {f"{name}_{code}": rows[code] for name, rows in values.items() for code in range(3)}
    offsets = np.arange(RESIDENT_COUNT + 1) * DIARY_LENGTH
    return Diaries(offsets, columns | {"female": female, "km": km, "choice": choices})


def test_power_shared_with_a_zero_coefficient_converges():
    diaries, index = generate_diaries(3), parse_model(MODEL).parameter_names.index("power")
    for seed in range(6):
        result = run_job(FitTask(MODEL), diaries, 1.0, seed)
        assert result.estimate.converged, result.estimate.warnings
        assert abs(result.parameters[index] - 1) < 4 * result.standard_errors[index]
