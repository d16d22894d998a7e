"""A four-mode logit on generated trips, and its exact fit in NumPy."""

import numpy as np
from scipy import special

from choiceledger.model.data.diaries import Diaries
from tests.tasks.support import create_fit

MODES = ("drive", "transit", "bike", "walk")
NAMES = ("asc_transit", "asc_bike", "asc_walk", "b_time")
TRUE_VALUES = (-0.3, -1.0, 0.3, -0.05)


class Travel:
    """Tests add columns, and then draw the choices. A term maps a mode to its attribute."""

    def __init__(self, resident_count=20_000, trip_count=4, seed=0):
        self.generator = generator = np.random.default_rng(seed)
        lengths = np.broadcast_to(trip_count, resident_count)
        self.owners = np.repeat(np.arange(resident_count), lengths)
        self.size = size = len(self.owners)
        distances = generator.lognormal(1, 0.7, size).clip(0.3, 25)
        factors = generator.uniform(0.7, 1.3, (size, 4))
        self.times = [4, 8, 2, 0] + np.outer(distances, [2, 3, 4, 12]) * factors
        self.columns = {f"time_{mode}": self.times[:, j].copy() for j, mode in enumerate(MODES)}
        self.columns |= {"distance": distances, "rain": 1.0 * (generator.random(size) < 0.3)}
        self.diaries = Diaries(np.cumulative_sum(lengths, include_initial=True), self.columns)

    def compute_utilities(self, values=TRUE_VALUES):
        return np.r_[0, values[:3]] + values[3] * self.times

    def draw_choices(self, **offsets):
        utilities = self.compute_utilities() + self.generator.gumbel(size=self.times.shape)
        for mode, values in offsets.items():
            utilities[:, MODES.index(mode)] += values
        self.columns["choice"] = 1.0 * utilities.argmax(axis=1)

    def fit_logit(self, *terms, weights=1.0):
        """Return the estimates and their clustered covariance. Trips with a NaN are left out."""
        features = np.zeros((self.size, 4, 4 + len(terms)))
        features[:, 1:, :3], features[..., 3] = np.eye(3), self.times
        for index, term in enumerate(terms):
            for mode, values in term.items():
                features[:, MODES.index(mode), 4 + index] = values
        weights = weights * np.isfinite(features).all(axis=(1, 2))
        features = np.nan_to_num(features)
        scales = features.std(axis=(0, 1))
        features /= scales
        values = np.pad(TRUE_VALUES, (0, len(terms))) * scales
        for _ in range(6):
            probabilities = special.softmax(features @ values, axis=1)
            centred = features - np.einsum("tj,tjk->tk", probabilities, features)[:, None]
            scores = weights[:, None] * centred[np.arange(self.size), self.get_choices()]
            roots = centred * np.sqrt(weights[:, None] * probabilities)[..., None]
            inverse = np.linalg.inv(np.tensordot(roots, roots, ([0, 1], [0, 1])))
            values += inverse @ scores.sum(axis=0)
        influences = np.add.reduceat(scores, self.diaries.offsets[:-1]) @ inverse / scales
        return values / scales, influences.T @ influences

    def get_choices(self):
        return self.columns["choice"].astype(int)

    def create_fit(self):
        return create_fit(format_model(), *self.fit_logit())


def format_model(names=(), header="", **terms):
    """Return the model with more parameters, and with a text added to some modes' utilities."""
    parameters = ", ".join(x if "=" in x else f"{x} = {{}}" for x in (*NAMES, *names))
    lines = [header, 'choice = "choice"', f"parameters = {{ {parameters} }}"]
    for code, mode in enumerate(MODES):
        parts = [code and f"asc_{mode}", f"b_time * time_{mode}", terms.get(mode)]
        utility = " + ".join(filter(None, parts))
        lines.append(f'alternatives.{mode} = {{ code = {code}, utility = "{utility}" }}')
    return "\n".join(lines)
