"""Cross-nested and latent class models of car, bus, rail and walk, without the package's code.

Probabilities follow the textbook formulas in Train (2009), sections 4.4.2 and 6.2.
"""

from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from benchmarks.cases.families import MODES
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model

_CONSTANTS = {"asc_bus": -0.5, "asc_rail": -0.2, "asc_walk": -0.8}
_CROSS_NESTS = """
[nests.road]
parameter = "theta_road"
alternatives = ["car", "bus"]
allocations = { bus = "alpha" }
[nests.transit]
parameter = "theta_transit"
alternatives = ["bus", "rail"]
"""


@dataclass(frozen=True, eq=False)
class ClassFamily:
    """A parameter named b.x is the coefficient b in class x.

    Attributes:
        class_names: every class but the first has the membership c_NAME, plus g_NAME * age if that
            parameter exists.
        fixed_values: of the parameters that the model file fixes.
    """

    generating_values: dict
    class_names: tuple = ()
    fixed_values: dict = field(default_factory=dict)

    @cached_property
    def values(self):
        discrete_names = {x.split(".")[0] for x in self.generating_values}
        constants = {x: y for x, y in _CONSTANTS.items() if x not in discrete_names}
        return constants | self.generating_values

    @cached_property
    def model_text(self):
        lines = ['choice = "choice"', "[parameters]"]
        for name in dict.fromkeys(x.split(".")[0] for x in self.values):
            keys = [] if name in self.values else ['distribution = "discrete"']
            for key, value in self.fixed_values.items():
                keys += [f"classes.{key.split('.')[1]}.fixed = {value}"] * key.startswith(
                    f"{name}."
                )
            lines.append(f"{name} = {{ {', '.join(keys)} }}")
        for code, mode in enumerate(MODES):
            utility = f"asc_{mode} + " * (code > 0) + f"b_cost * cost_{mode} + b_time * time_{mode}"
            lines += [f"[alternatives.{mode}]", f"code = {code}", f'utility = "{utility}"']
            lines += [f'available = "available_{mode}"']
        for index, name in enumerate(self.class_names):
            membership = f"c_{name}" + f" + g_{name} * age" * (f"g_{name}" in self.values)
            lines += [f"[classes.{name}]", f'membership = "{membership}"' * (index > 0)]
        return "\n".join([*lines, _CROSS_NESTS * ("alpha" in self.values)])

    @property
    def model(self):
        return parse_model(self.model_text)

    @property
    def truth(self):
        return np.array([self.values[name] for name in self.model.parameter_names])

    def compute_class_shares(self, parameters, ages):
        """Return shape (class_count, len(ages))."""
        values = dict(zip(self.model.parameter_names, parameters, strict=True))
        odds = np.exp(
            [
                values.get(f"c_{x}", 0) + values.get(f"g_{x}", 0) * ages
                for x in self.class_names or "_"
            ]
        )
        return odds / odds.sum(axis=0)

    def compute_class_probabilities(self, parameters, columns):
        """Return shape (class_count, 4, trip_count), and the logsums (class_count, trip_count)."""
        named = dict(zip(self.model.parameter_names, parameters, strict=True)) | self.fixed_values
        probabilities, logsums = [], []
        for class_name in self.class_names or "_":
            values = {x.removesuffix(f".{class_name}"): y for x, y in named.items()}
            car, bus, rail, walk = (
                np.where(
                    columns[f"available_{mode}"],
                    np.exp(
                        values.get(f"asc_{mode}", 0)
                        + values["b_cost"] * columns[f"cost_{mode}"]
                        + values["b_time"] * columns[f"time_{mode}"]
                    ),
                    0,
                )
                for mode in MODES
            )
            alpha, terms, total = values.get("alpha", 0.5), np.zeros((4, len(car))), walk
            terms[3] = walk
            for name, indexes, members in (
                ("theta_road", [0, 1], [car, alpha * bus]),
                ("theta_transit", [1, 2], [(1 - alpha) * bus, rail]),
            ):
                theta = values.get(name, 1)
                powers = np.array(members) ** (1 / theta)
                sums = powers.sum(axis=0)
                terms[indexes] += powers * np.where(sums > 0, sums, 1) ** (theta - 1)
                total = total + sums**theta
            probabilities.append(terms / total)
            logsums.append(np.log(total))
        return np.array(probabilities), np.array(logsums)

    def compute_probabilities(self, parameters, columns):
        """Return shape (4, trip_count), averaged over the classes."""
        shares = self.compute_class_shares(parameters, columns["age"])
        return np.einsum(
            "ct,cjt->jt", shares, self.compute_class_probabilities(parameters, columns)[0]
        )

    def generate_diaries(self, trip_counts, seed=0):
        generator, size, columns = np.random.default_rng(seed), int(np.sum(trip_counts)), {}
        for mode in MODES:
            is_available = (generator.random(size) < 0.8) | (mode == "walk")
            missing = np.where(is_available, 0, np.nan)
            columns[f"available_{mode}"] = 1.0 * is_available
            columns[f"cost_{mode}"] = generator.uniform(0, 6, size) + missing
            columns[f"time_{mode}"] = generator.uniform(2, 60, size) + missing
        ages = generator.uniform(18, 80, len(trip_counts))
        shares = self.compute_class_shares(self.truth, ages).cumsum(axis=0)
        classes = np.repeat((shares < generator.random(len(ages))).sum(axis=0), trip_counts)
        probabilities = self.compute_class_probabilities(self.truth, columns)[0]
        thresholds = probabilities[classes, :, np.arange(size)].cumsum(axis=1)
        columns["choice"] = 1.0 * (generator.random(size) > thresholds.T).sum(axis=0)
        columns["age"] = np.repeat(ages, trip_counts)
        return Diaries(np.cumulative_sum(trip_counts, include_initial=True), columns)

    def compute_log_likelihoods(self, diaries, parameters):
        columns, starts = diaries.columns, diaries.offsets[:-1]
        probabilities, _ = self.compute_class_probabilities(parameters, columns)
        chosen = probabilities[:, columns["choice"].astype(int), np.arange(diaries.trip_count)]
        shares = self.compute_class_shares(parameters, columns["age"][starts])
        return np.log(np.sum(shares * np.multiply.reduceat(chosen, starts, axis=1), axis=0))


_CROSSED = {"theta_road": 0.5, "theta_transit": 0.4, "alpha": 0.4}
_TWO_CLASSES = {"b_time.a": -0.1, "b_time.b": -0.03, "b_cost.a": -0.2, "b_cost.b": -0.7}
CLASS_FAMILIES = {
    "cross_nested": ClassFamily({"b_cost": -0.4, "b_time": -0.05} | _CROSSED),
    "two_classes": ClassFamily(_TWO_CLASSES | {"c_b": 0.5}, ("a", "b")),
    "classes_by_age": ClassFamily(_TWO_CLASSES | {"c_b": -1.5, "g_b": 0.04}, ("a", "b")),
    "three_classes": ClassFamily(
        {"b_time.a": -0.14, "b_time.b": -0.06, "b_time.c": -0.01}
        | {"b_cost.a": -0.2, "b_cost.b": -1.0, "b_cost.c": -0.3}
        | {"asc_rail.a": 0.5, "asc_rail.b": -0.2, "asc_rail.c": -1.2, "c_b": 0.3, "c_c": -0.3},
        ("a", "b", "c"),
    ),
    "class_without_time": ClassFamily(
        {"b_time.b": -0.08, "b_cost": -0.4, "c_b": 1.0}, ("a", "b"), {"b_time.a": 0}
    ),
    "cross_nested_classes": ClassFamily(_TWO_CLASSES | {"c_b": 0.5} | _CROSSED, ("a", "b")),
}
