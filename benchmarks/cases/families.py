"""Synthetic diaries for each model family, and their likelihood without the package's code.

All are special cases of one model of car, bus, rail and walk, in willingness-to-pay space.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from scipy.special import boxcox, logsumexp
from scipy.stats import norm

from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model

MODES = ("car", "bus", "rail", "walk")
_COMMON_TRUTH = {"asc_bus": -0.5, "asc_rail": -0.2, "asc_walk": -0.8}
_LINEAR = "b_cost * cost_{0} + b_time * time_{0}"
_WILLINGNESS_TO_PAY = "b_cost * (cost_{0} + b_time * time_{0})"
_NORMAL = '{ distribution = "normal" }'
_TRANSIT_NEST = '[nests.transit]\nparameter = "theta"\nalternatives = ["bus", "rail"]\n'


@dataclass(frozen=True, eq=False)
class Family:
    """tables holds the settings of the parameters that have any."""

    generating_values: dict
    tables: dict
    utility: str = _LINEAR
    nests: str = ""

    @cached_property
    def model_text(self):
        names = dict.fromkeys(x.split(".")[0] for x in _COMMON_TRUTH | self.generating_values)
        lines = ['choice = "choice"', "[parameters]"]
        lines += [f"{name} = {self.tables.get(name, '{}')}" for name in names]
        for code, mode in enumerate(MODES):
            utility = f"asc_{mode} + " * (code > 0) + self.utility.format(mode)
            lines += [f"[alternatives.{mode}]", f"code = {code}", f'utility = "{utility}"']
            lines += [f'available = "available_{mode}"']
        return "\n".join([*lines, self.nests])

    @property
    def model(self):
        return parse_model(self.model_text)

    @property
    def truth(self):
        values = _COMMON_TRUTH | self.generating_values
        return np.array([values[name] for name in self.model.parameter_names])

    def compute_probabilities(self, parameters, columns, first, second):
        """Return shape (4, ...) and the logsums, given two independent standard normals."""
        values = dict(zip(self.model.parameter_names, parameters, strict=True))
        correlation = values.get("b_time.correlation.b_cost", 0)
        second = correlation * first + np.sqrt(1 - correlation**2) * second
        if (b_cost := values.get("b_cost")) is None:
            b_cost = -np.exp(values["b_cost.mu"] + values["b_cost.sigma"] * first)
        if "b_time.mu" in values:
            b_time = np.exp(values["b_time.mu"] + values["b_time.sigma"] * second)
        elif (b_time := values.get("b_time")) is None:
            b_time = values["b_time.mean"] + values["b_time.sd"] * second
        if self.utility.startswith("b_cost * ("):
            b_time = b_time * b_cost
        utilities = [
            np.where(
                columns[f"available_{mode}"],
                values.get(f"asc_{mode}", 0)
                + b_cost * columns[f"cost_{mode}"]
                + b_time * boxcox(columns[f"time_{mode}"], values.get("power", 1))
                + b_time * ("power" not in values),
                -1e9,
            )
            for mode in MODES
        ]
        car, bus, rail, walk = np.broadcast_arrays(*utilities, first)[:4]
        outer = values.get("theta_outer", 1)
        inner = outer * values.get("theta", 1)
        transit = inner * np.logaddexp(bus / inner, rail / inner)
        motorized = outer * np.logaddexp(car / outer, transit / outer)
        logsum = np.logaddexp(motorized, walk)
        log_transit = (transit - motorized) / outer + motorized
        logarithms = [
            (car - motorized) / outer + motorized,
            (bus - transit) / inner + log_transit,
            (rail - transit) / inner + log_transit,
            walk,
        ]
        return np.exp(logarithms - logsum), logsum

    def generate_diaries(self, trip_counts, seed=0):
        generator, size, columns = np.random.default_rng(seed), int(np.sum(trip_counts)), {}
        for mode in MODES:
            is_available = (generator.random(size) < 0.8) | (mode == "walk")
            missing = np.where(is_available, 0, np.nan)
            columns[f"available_{mode}"] = 1.0 * is_available
            columns[f"cost_{mode}"] = generator.uniform(0, 6, size) + missing
            columns[f"time_{mode}"] = generator.uniform(2, 60, size) + missing
        normals = np.repeat(generator.normal(size=(2, len(trip_counts))), trip_counts, axis=1)
        shares = self.compute_probabilities(self.truth, columns, *normals)[0].cumsum(axis=0)
        columns["choice"] = 1.0 * (shares < generator.random(size)).sum(axis=0)
        return Diaries(np.cumulative_sum(trip_counts, include_initial=True), columns)

    def compute_log_likelihoods(self, diaries, parameters):
        """Return one value per resident, by the trapezoid rule."""
        axis = np.linspace(-6, 6, 121 if self.model.random_coefficients else 1)
        first, second = (item.reshape(-1, 1) for item in np.meshgrid(axis, axis))
        log_priors = norm.logpdf(first) + norm.logpdf(second)
        probabilities, _ = self.compute_probabilities(parameters, diaries.columns, first, second)
        chosen = np.choose(diaries.columns["choice"].astype(int), probabilities)
        totals = np.add.reduceat(np.log(chosen + 1e-300), diaries.offsets[:-1], axis=1)
        return logsumexp(totals + log_priors, axis=0) - logsumexp(log_priors)


_FIXED = {"b_cost": -0.4, "b_time": -0.05}
_RANDOM_COST = {"b_cost.mu": -1.0, "b_cost.sigma": 0.6}
_RANDOM_TIME = {"b_time.mean": -0.05, "b_time.sd": 0.03}
_TABLES = {"b_cost": '{ distribution = "negative_lognormal" }', "b_time": _NORMAL}
FAMILIES = {
    "nested": Family(_FIXED | {"theta": 0.5}, {}, nests=_TRANSIT_NEST),
    "two_level_nested": Family(
        _FIXED | {"theta": 0.6, "theta_outer": 0.7},
        {},
        nests=_TRANSIT_NEST
        + '[nests.motorized]\nparameter = "theta_outer"\n'
        + 'alternatives = ["car"]\nnests = ["transit"]\n',
    ),
    "nested_mixed": Family(
        {"b_cost": -0.4, "theta": 0.5} | _RANDOM_TIME, {"b_time": _NORMAL}, nests=_TRANSIT_NEST
    ),
    "box_cox": Family(
        {"b_cost": -0.4, "b_time": -0.3, "power": 0.4},
        {},
        "b_cost * cost_{0} + b_time * boxcox(time_{0}, power)",
    ),
    "willingness_to_pay": Family({"b_cost": -0.4, "b_time": 0.15}, {}, _WILLINGNESS_TO_PAY),
    "bounded_willingness_to_pay": Family(
        {"b_cost": -0.04, "b_time": 1.5},
        {"b_time": "{ lower = 0, upper = 10 }"},
        _WILLINGNESS_TO_PAY,
    ),
    "lognormal_willingness_to_pay": Family(
        {"b_cost": -0.04, "b_time.mu": 0.4, "b_time.sigma": 0.6},
        {"b_time": '{ distribution = "lognormal" }'},
        _WILLINGNESS_TO_PAY,
    ),
    "mixed_willingness_to_pay": Family(
        _RANDOM_COST | {"b_time.mean": 0.15, "b_time.sd": 0.08}, _TABLES, _WILLINGNESS_TO_PAY
    ),
    "correlated": Family(
        _RANDOM_COST | _RANDOM_TIME | {"b_time.correlation.b_cost": -0.5},
        _TABLES | {"b_time": '{ distribution = "normal", correlation = ["b_cost"] }'},
    ),
}
