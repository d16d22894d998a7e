"""Random choice problems, and their likelihood in plain float64, as a reference."""

from dataclasses import dataclass

import numpy as np
from scipy.special import logsumexp, ndtri
from scipy.stats import qmc

from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import Model, parse_model

_SIGNS = {"normal": 0, "lognormal": 1, "negative_lognormal": -1}


@dataclass(frozen=True)
class Taste:
    """A coefficient's generating values. Its attribute is normal with mean `attribute_mean`."""

    location: float
    standard_deviation: float | None = None
    distribution: str = "normal"
    attribute_mean: float = 0.0
    is_resident_level: bool = False


class Problem:
    """Simulated diaries. Every alternative but the first two is sometimes unavailable."""

    def __init__(
        self, tastes: list[Taste], trip_counts: list[int], alternative_count: int = 3, seed: int = 0
    ) -> None:
        generator = np.random.default_rng(seed)
        self.tastes = tastes
        self.random_count = sum(taste.standard_deviation is not None for taste in tastes)
        self.truth = np.array(
            [
                value
                for taste in tastes
                for value in (taste.location, taste.standard_deviation)
                if value is not None
            ]
        )
        self.offsets = np.cumsum([0, *trip_counts])
        rows = np.repeat(np.arange(len(trip_counts)), trip_counts)
        self.attributes = generator.standard_normal((len(rows), alternative_count, len(tastes)))
        for index, taste in enumerate(tastes):
            if taste.is_resident_level:
                self.attributes[..., index] = 0
                self.attributes[:, 1, index] = generator.standard_normal(len(trip_counts))[rows]
            self.attributes[:, 1, index] += taste.attribute_mean
        self.available = generator.random((len(rows), alternative_count)) < 0.8
        self.available[:, :2] = True
        points = generator.standard_normal((len(trip_counts), self.random_count))
        coefficients = self._compute_coefficients(self.truth, points)[rows]
        utilities = np.einsum("tjc,tc->tj", self.attributes, coefficients)
        utilities += generator.gumbel(size=utilities.shape)
        self.chosen = np.where(self.available, utilities, -np.inf).argmax(axis=1)

    @property
    def model_text(self) -> str:
        lines = ['choice = "choice"', "[parameters]"]
        for index, taste in enumerate(self.tastes):
            table = (
                "" if taste.standard_deviation is None else f'distribution = "{taste.distribution}"'
            )
            lines.append(f"b{index} = {{{table}}}")
        for j in range(self.available.shape[1]):
            utility = " + ".join(f"b{index} * x{index}_{j}" for index in range(len(self.tastes)))
            lines += [f"[alternatives.mode{j}]", f"code = {j}", f'available = "available_{j}"']
            lines.append(f'utility = "{utility}"')
        return "\n".join(lines)

    @property
    def model(self) -> Model:
        return parse_model(self.model_text)

    @property
    def diaries(self) -> Diaries:
        columns = {"choice": self.chosen.astype(float)}
        for j, is_available in enumerate(self.available.T):
            columns[f"available_{j}"] = is_available.astype(float)
            for index, values in enumerate(self.attributes[:, j].T):
                columns[f"x{index}_{j}"] = np.where(is_available, values, np.nan)
        return Diaries(self.offsets, columns)

    def compute_log_likelihoods(self, candidates: np.ndarray) -> np.ndarray:
        """Return shape (resident_count, candidate_count), for candidates near the first."""
        results = []
        for start, stop in zip(self.offsets[:-1], self.offsets[1:], strict=True):
            points, log_weights = self._create_rule(stop - start)
            integrand = log_weights + self.evaluate_points(candidates[0], points, start, stop)
            is_kept = integrand > integrand.max() - 25
            points, log_weights = points[is_kept], log_weights[is_kept]
            results.append(
                [
                    logsumexp(log_weights + self.evaluate_points(candidate, points, start, stop))
                    for candidate in candidates
                ]
            )
        return np.array(results)

    def _create_rule(self, trip_count: int) -> tuple[np.ndarray, np.ndarray]:
        """Return standard normal points and log-weights: a dense grid, or else quasi-random."""
        if self.random_count > 2:
            points = ndtri(qmc.Sobol(self.random_count, seed=0).random(2**14))
            return np.vstack([points, -points]), np.full(2**15, -np.log(2**15))
        if self.random_count == 0:
            return np.zeros((1, 0)), np.zeros(1)
        axis = np.linspace(
            -6.5, 6.5, 1001 if self.random_count == 1 else 41 + 4 * int(trip_count**0.5)
        )
        points = np.stack(np.meshgrid(*[axis] * self.random_count), -1).reshape(
            -1, self.random_count
        )
        log_weights = -0.5 * np.square(points).sum(axis=1)
        return points, log_weights - logsumexp(log_weights)

    def _compute_coefficients(self, parameters: np.ndarray, points: np.ndarray) -> np.ndarray:
        values, point_columns, columns = iter(parameters), iter(points.T), []
        for taste in self.tastes:
            column = np.full(len(points), next(values))
            if taste.standard_deviation is not None:
                column += next(values) * next(point_columns)
                if sign := _SIGNS[taste.distribution]:
                    column = sign * np.exp(column)
            columns.append(column)
        return np.column_stack(columns)

    def evaluate_points(
        self, parameters: np.ndarray, points: np.ndarray, start: int, stop: int
    ) -> np.ndarray:
        utilities = self.attributes[start:stop] @ self._compute_coefficients(parameters, points).T
        utilities[~self.available[start:stop]] = -np.inf
        utilities -= utilities.max(axis=1, keepdims=True)
        chosen = utilities[np.arange(stop - start), self.chosen[start:stop]]
        return (chosen - np.log(np.exp(utilities).sum(axis=1))).sum(axis=0)
