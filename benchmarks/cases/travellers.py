"""Generated travellers and a four-mode logit in plain NumPy. It shares no code with the package."""

from dataclasses import dataclass

import numpy as np
from scipy import special

from benchmarks.cases.winsorized_ratios import sum_by_resident

MODES = ("drive", "transit", "bike", "walk")
GENERATING_VALUES = np.array([-0.3, -1.5, 0.3, -0.05, -0.3])
MAX_WEIGHT = 50
MODEL_TEXT = """
choice = "choice"
parameters = { asc_transit = {}, asc_bike = {}, asc_walk = {}, b_time = {}, b_cost = {} }
[alternatives]
drive = { code = 0, available = "has_car", utility = "b_time * time_drive + b_cost * fuel" }
transit = { code = 1, utility = "asc_transit + b_time * time_transit + b_cost * fare" }
bike = { code = 2, utility = "asc_bike + b_time * time_bike" }
walk = { code = 3, utility = "asc_walk + b_time * time_walk" }
"""
# By case, the median and the logarithm's standard deviation of the diaries' lengths.
CASES = {"diaries": (6, 0.9), "one_trip": (1, 0), "weighted": (3, 0.5), "extreme": (6, 0.9)}


@dataclass(frozen=True)
class Travellers:
    offsets: np.ndarray
    columns: dict[str, np.ndarray]

    def resample(self, count, generator):
        rows = generator.integers(len(self.offsets) - 1, size=count)
        lengths = np.diff(self.offsets)[rows]
        offsets = np.cumulative_sum(lengths, include_initial=True)
        trips = np.arange(offsets[-1]) + np.repeat(self.offsets[rows] - offsets[:-1], lengths)
        return Travellers(offsets, {name: values[trips] for name, values in self.columns.items()})

    def get_choices(self):
        return np.eye(len(MODES))[self.columns["choice"].astype(int)]

    def sum_trips(self, values, is_weighted=True):
        weights = self.columns["weight"] ** is_weighted
        return sum_by_resident(self.offsets, (weights * np.transpose(values)).T)

    def compute_features(self, **changes):
        columns = self.columns | changes
        features = np.zeros((self.offsets[-1], len(MODES), len(GENERATING_VALUES)))
        features[:, 1:, :3] = np.eye(3)
        features[..., 3] = np.transpose([columns[f"time_{mode}"] for mode in MODES])
        features[:, :2, 4] = np.c_[columns["fuel"], columns["fare"]]
        return features

    def compute_utilities(self, values, features=None, **changes):
        utilities = (self.compute_features(**changes) if features is None else features) @ values
        utilities[self.columns["has_car"] == 0, 0] = -np.inf
        return utilities

    def predict(self, values, **changes):
        return special.softmax(self.compute_utilities(values, **changes), axis=1)

    def fit_logit(self, mode=None, attribute=None):
        """Return the unweighted optimum, with one more coefficient if mode has attribute."""
        features, values = self.compute_features(), GENERATING_VALUES.copy()
        if mode:
            added = np.outer(attribute, np.equal(MODES, mode))
            features, values = np.dstack([features, added]), np.r_[values, 0]
        for _ in range(6):
            shares = special.softmax(self.compute_utilities(values, features), axis=1)
            centred = features - np.einsum("tj,tjk->tk", shares, features)[:, None]
            hessian = np.tensordot(centred * shares[..., None], centred, ([0, 1], [0, 1]))
            values += np.linalg.solve(hessian, np.tensordot(self.get_choices(), centred, 2))
        return values


def generate_travellers(case, count, generator):
    """Residents with long diaries travel further, and rain deters cyclists beyond the model.

    In the case "extreme", one resident in a thousand has 300 trips, and one trip in 4,000 is a
    journey of hundreds of kilometres.
    """
    median, sigma = CASES[case]
    levels = generator.normal(size=count)
    lengths = np.ceil(median * np.exp(sigma * levels)).astype(int)
    lengths[(generator.random(count) < 0.001) & (case == "extreme")] = 300
    owners, size = np.repeat(np.arange(count), lengths), lengths.sum()
    scales = 0.2 * levels + 0.4 * generator.normal(size=count)
    distances = generator.lognormal(1 + scales[owners], 0.6)
    is_journey = (generator.random(size) < 1 / 4000) & (case == "extreme")
    times = [4, 8, 2, 0] + np.outer(distances, [2, 3, 4, 12]) * generator.uniform(
        0.7, 1.3, (size, 4)
    )
    weights = generator.lognormal(0, 0.8 * (case == "weighted"), count).clip(max=MAX_WEIGHT)
    columns = {f"time_{mode}": times[:, index].copy() for index, mode in enumerate(MODES)} | {
        "km": np.where(is_journey, generator.uniform(100, 1000, size), distances),
        "fuel": generator.uniform(0.2, 4, size) + 0.3 * distances,
        "fare": generator.uniform(0.5, 4, size),
        "rain": 1.0 * (generator.random(size) < 0.3),
        "has_car": 1.0 * (generator.random(count) < 0.8)[owners],
        "weight": weights[owners],
    }
    travellers = Travellers(np.cumulative_sum(lengths, include_initial=True), columns)
    utilities = travellers.compute_utilities(GENERATING_VALUES) + generator.gumbel(size=(size, 4))
    utilities[:, 2] -= 0.15 * columns["rain"]
    columns["choice"] = 1.0 * utilities.argmax(axis=1)
    return travellers
