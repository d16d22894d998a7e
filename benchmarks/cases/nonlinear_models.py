"""Random logits with nonlinear terms and nests, in random units, with default starts.

Their likelihood and its maximum are computed in NumPy, without the package's code.
"""

from dataclasses import dataclass

import numpy as np
from scipy.special import boxcox, log_softmax, logsumexp

from choiceledger.model.data.diaries import Diaries

MODES = ("car", "bus", "rail", "bike")
_TYPICAL_MINUTES, _TYPICAL_INCOME = 15.0, 45_000.0
_NEST = '[nests.transit]\nparameter = "theta"\nalternatives = ["bus", "rail"]\n'
_FUNCTIONS = {"log": np.log, "exp": np.exp, "sqrt": np.sqrt, "boxcox": boxcox}


@dataclass(frozen=True)
class Units:
    """The numbers that the diaries hold for one minute, one dollar and a typical income."""

    minute: float = 1.0
    dollar: float = 1.0
    income: float = _TYPICAL_INCOME


@dataclass(frozen=True)
class NonlinearCase:
    """term is in every utility, with {0} for the mode. bike_term is added to the last one."""

    truth: dict
    term: str
    bike_term: str = "0"
    units: Units = Units()
    distance_stddev: float = 0.6

    @property
    def utilities(self):
        texts = [f"asc_{mode} + " * (mode != "car") + self.term.format(mode) for mode in MODES]
        return [*texts[:-1], f"{texts[-1]} + {self.bike_term}"]

    @property
    def values(self):
        return {"asc_bus": -0.4, "asc_rail": -0.1, "asc_bike": -0.6} | self.truth

    def format_model(self, **tables):
        lines = ['choice = "choice"', "[parameters]"]
        lines += [f"{name} = {tables.get(name, '{}')}" for name in self.values]
        for code, (mode, utility) in enumerate(zip(MODES, self.utilities, strict=True)):
            lines += [f"[alternatives.{mode}]", f"code = {code}", f'utility = "{utility}"']
        return "\n".join([*lines, _NEST * ("theta" in self.truth)])

    def compute_log_probabilities(self, values, columns):
        """Return shape (4, trip_count)."""
        utilities = np.array([eval(text, _FUNCTIONS | columns | values) for text in self.utilities])
        if (theta := values.get("theta")) is not None:
            scaled = utilities[1:3] / theta
            utilities[1:3] = scaled + (theta - 1) * logsumexp(scaled, axis=0)
        return log_softmax(utilities, axis=0)

    def generate_diaries(self, resident_count, diary_length, seed):
        generator, size = np.random.default_rng([seed, 1]), resident_count * diary_length
        distances = generator.lognormal(1.2, 0.6, size).clip(0.3, 25)
        if self.distance_stddev != 0.6:
            distances = np.exp(1.2) * (distances / np.exp(1.2)) ** (self.distance_stddev / 0.6)
        columns = {
            "distance": distances,
            "income": self.units.income * generator.lognormal(0, 0.5, resident_count),
            "age": generator.uniform(18, 80, resident_count),
        }
        columns |= {name: np.repeat(columns[name], diary_length) for name in ("income", "age")}
        for mode, pace, max_cost in zip(MODES, (2, 4, 3, 5), (6, 3, 5, 1), strict=True):
            minutes = 3 + pace * distances * generator.lognormal(0, 0.4, size)
            columns[f"time_{mode}"] = self.units.minute * minutes
            columns[f"cost_{mode}"] = self.units.dollar * generator.uniform(0.5, max_cost, size)
        # A node stores float32.
        columns = {name: item.astype(np.float32).astype(float) for name, item in columns.items()}
        log_probabilities = self.compute_log_probabilities(self.values, columns)
        choices = np.argmax(log_probabilities + generator.gumbel(size=(4, size)), axis=0)
        return Diaries(np.arange(0, size + 1, diary_length), columns | {"choice": 1.0 * choices})

    def maximize_likelihood(self, diaries):
        """Return the estimates and their standard errors, by BHHH steps from the truth."""
        columns, point = dict(diaries.columns), np.array(list(self.values.values()))
        choices, steps = columns["choice"].astype(int), 1e-6 * np.abs(point)

        @np.errstate(all="ignore")
        def compute_values(point):
            values = dict(zip(self.values, point, strict=True))
            trip_values = np.choose(choices, self.compute_log_probabilities(values, columns))
            return np.add.reduceat(trip_values, diaries.offsets[:-1])

        for _ in range(50):
            values = compute_values(point)
            scores = np.array([compute_values(point + x) - values for x in np.diag(steps)])
            covariance = np.linalg.inv(scores @ scores.T)
            step = covariance @ scores.sum(axis=1)
            if step @ scores.sum(axis=1) < 1e-3:
                break
            while not compute_values(point + steps * step).sum() >= values.sum():
                step /= 2
            point = point + steps * step
        return point, steps * np.sqrt(np.diag(covariance))


_COST, _TIME = "b_cost * cost_{0}", "b_time * time_{0}"
# Terms with two parameters inside their functions, or with one in two roles.
UNMATCHED_CASES = {
    "logistic": NonlinearCase(
        {"b_cost": -0.4, "b": 3.0, "k": 0.15, "midpoint": 20.0},
        _COST + " + b / (1 + exp(k * (time_{0} - midpoint)))",
    ),
    "logistic_in_one_utility": NonlinearCase(
        {"b_cost": -0.4, "b_time": -0.08, "b": 2.5, "k": 1.0, "midpoint": 4.0},
        f"{_COST} + {_TIME}",
        "b / (1 + exp(k * (distance - midpoint)))",
    ),
    "varying_exponent": NonlinearCase(
        {"b_cost": -0.3, "b": -0.6, "p": 0.5, "q": 0.1},
        _COST + " + b * time_{0} ** (p + q * (age > 50))",
    ),
    "varying_elasticity": NonlinearCase(
        {"b_time": -0.08, "b": -80.0, "p": -0.5, "q": 0.03},
        _TIME + " + b * cost_{0} * income ** (p + q * (age > 50))",
    ),
    "generalized_time": NonlinearCase(
        {"b": -0.6, "v": 4.0, "p": 0.6}, "b * (time_{0} + v * cost_{0}) ** p"
    ),
    "generalized_cost": NonlinearCase(
        {"b": -0.16, "v": 25.0, "p": 0.4},
        "b * boxcox(cost_{0} + v * time_{0}, p)",
        units=Units(dollar=100),
    ),
    "product_in_divisor": NonlinearCase(
        {"b": -0.08, "v": 0.001, "p": 0.5}, "b * (time_{0} + cost_{0} / (v * income ** p))"
    ),
    "exponent_as_factor": NonlinearCase(
        {"b_time": -0.05, "b": -0.6, "p": 0.7}, _TIME + " + b * p * cost_{0} ** p"
    ),
    "weibull": NonlinearCase(
        {"b_cost": -0.4, "b": 4.0, "k": 0.01, "p": 1.5}, _COST + " + b * exp(-k * time_{0} ** p)"
    ),
    "hill": NonlinearCase(
        {"b_cost": -0.4, "b": 4.0, "k": 15.0, "p": 2.0}, _COST + " + b / (1 + (time_{0} / k) ** p)"
    ),
    "shifted_power": NonlinearCase(
        {"b_cost": -0.4, "b": 30.0, "k": 8.0, "p": -0.7}, _COST + " + b * (time_{0} + k) ** p"
    ),
    "bell_curve": NonlinearCase(
        {"b_cost": -0.4, "b_time": -0.08, "b": 1.5, "peak": 35.0, "width": 15.0},
        f"{_COST} + {_TIME}",
        "b * exp(-((age - peak) / width) ** 2)",
    ),
}


def _draw_time_term(generator, units, form):
    """Return a term whose slope at a typical time is near -0.08 a minute, and its parameters."""
    time = _TYPICAL_MINUTES * units.minute
    slope, ratio = -generator.uniform(0.06, 0.12) / units.minute, generator.uniform(0.5, 1.5)
    power = generator.uniform(0.3, 1.4) if generator.random() < 0.75 else -generator.uniform(0.3, 1)
    b_power = slope * time ** (1 - power)
    return {
        "linear": ("b_time * time_{0}", {"b_time": slope}),
        "power": ("b_time * time_{0} ** power", {"b_time": b_power / power, "power": power}),
        "box_cox": ("b_time * boxcox(time_{0}, power)", {"b_time": b_power, "power": power}),
        "decay": (
            "b_time * exp(-rate * time_{0})",
            {"b_time": -slope * time / ratio * np.exp(ratio), "rate": ratio / time},
        ),
        "logarithm": (
            "b_time * log(1 + rate * time_{0})",
            {"b_time": slope * time * (1 + ratio) / ratio, "rate": ratio / time},
        ),
        "saturation": (
            "b_time * time_{0} / (half_time + time_{0})",
            {"b_time": slope * time * (1 + ratio) ** 2 / ratio, "half_time": ratio * time},
        ),
    }[form]


def _draw_cost_term(generator, units, form):
    slope, ratio = -generator.uniform(0.3, 0.6) / units.dollar, generator.uniform(0.3, 1)
    return {
        "linear": ("b_cost * cost_{0}", {"b_cost": slope}),
        "elasticity": (
            "b_cost * cost_{0} * income ** elasticity",
            {"b_cost": slope * units.income**ratio, "elasticity": -ratio},
        ),
        "divisor": (
            "b_cost * cost_{0} / (1 + k * income)",
            {"b_cost": slope * (1 + ratio), "k": ratio / units.income},
        ),
        "exponential": (
            "b_cost * cost_{0} * exp(k * income)",
            {"b_cost": slope * np.exp(ratio / 2), "k": -ratio / 2 / units.income},
        ),
    }[form]


TIME_FORMS = ("power", "box_cox", "decay", "logarithm", "saturation")
COST_FORMS = ("elasticity", "divisor", "exponential")
FORMS = (*TIME_FORMS, *COST_FORMS, "willingness_to_pay", "peak", "distance_power", "nest")


def create_case(forms, units, seed):
    """forms may have one of TIME_FORMS, one of COST_FORMS, and any of the others."""
    generator = np.random.default_rng([seed, 0])
    time_form, cost_form = (
        next((x for x in forms if x in group), "linear") for group in (TIME_FORMS, COST_FORMS)
    )
    time_term, truth = _draw_time_term(generator, units, time_form)
    cost_term, cost_truth = _draw_cost_term(generator, units, cost_form)
    truth, term, bike_terms = truth | cost_truth, f"{cost_term} + {time_term}", []
    if "willingness_to_pay" in forms:
        term = f"b_cost * ({term.removeprefix('b_cost * ')})"
        truth["b_time"] /= truth["b_cost"]
    if "peak" in forms:
        bike_terms.append("b_age * (age - peak) ** 2")
        truth |= {"b_age": -generator.uniform(5e-4, 2e-3), "peak": generator.uniform(25, 55)}
    if "distance_power" in forms:
        bike_terms.append("b_distance * distance ** distance_power")
        power = generator.uniform(0.6, 1.4)
        truth |= {"b_distance": -(3.3 ** (1 - power)) * 0.4 / power, "distance_power": power}
        truth["asc_bike"] = 0.8 / power
    if "nest" in forms:
        truth["theta"] = generator.uniform(0.3, 0.9)
    return NonlinearCase(truth, term, " + ".join(bike_terms) or "0", units)


def draw_settings(seed):
    """Return the forms, the units, the diary length and epsilon."""
    generator = np.random.default_rng([seed, 2])
    forms = [FORMS[seed % len(FORMS)], *generator.choice(FORMS, generator.integers(2)).tolist()]
    units = Units(
        generator.choice([1 / 60, 1, 1, 60]),
        generator.choice([1, 1, 100, 4000]),
        generator.choice([1, 45, _TYPICAL_INCOME]),
    )
    return forms, units, int(generator.integers(3, 9)), float(generator.choice([1, 2, 4]))
