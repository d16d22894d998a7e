"""Each respondent's exact log-likelihood, score and negative Hessian, by quadrature on a grid."""

import numba
import numpy as np
import pandas as pd

from benchmarks.cases.survey_corpus import Survey

GRID_POINT_COUNTS = {0: 1, 1: 561, 2: 101, 3: 41}
GRID_RADIUS = 7.0  # Some respondents' posteriors lie beyond 5 standard deviations.
MAX_REPEATED_WORK = 10**8  # Grid points times trips.
SUFFIXES = {"normal": (".mean", ".sd"), "negative_lognormal": (".mu", ".sigma")}


@numba.njit(cache=True, fastmath=True)
def _compute_derivatives(
    attributes,
    is_available,
    choices,
    offsets,
    parameters,
    random_indices,
    is_lognormal,
    grid,
    log_weights,
):
    resident_count, (_, mode_count, coefficient_count) = len(offsets) - 1, attributes.shape
    size, point_count = len(parameters), len(grid)
    log_likelihoods = np.zeros(resident_count)
    scores, hessians = np.zeros((resident_count, size)), np.zeros((resident_count, size, size))
    columns = np.concatenate((np.arange(coefficient_count), random_indices))
    coefficients, jacobian = np.empty((point_count, coefficient_count)), np.ones(size)
    for point in range(point_count):
        coefficients[point] = parameters[:coefficient_count]
        for q, k in enumerate(random_indices):
            value = parameters[k] + parameters[coefficient_count + q] * grid[point, q]
            coefficients[point, k] = -np.exp(min(value, 30.0)) if is_lognormal[q] else value
    gradient, mean = np.zeros(coefficient_count), np.zeros(coefficient_count)
    information, utilities = np.zeros((coefficient_count, coefficient_count)), np.zeros(mode_count)
    for i in range(resident_count):
        probabilities, logs = (
            np.zeros((point_count, offsets[i + 1] - offsets[i], mode_count)),
            log_weights.copy(),
        )
        for point in range(point_count):
            for t, trip in enumerate(range(offsets[i], offsets[i + 1])):
                for j in range(mode_count):
                    utilities[j] = 0.0 if is_available[trip, j] else -1e100
                    for k in range(coefficient_count):
                        utilities[j] += attributes[trip, j, k] * coefficients[point, k]
                largest, total = utilities.max(), 0.0
                for j in range(mode_count):
                    probabilities[point, t, j] = np.exp(max(utilities[j] - largest, -200.0))
                    total += probabilities[point, t, j]
                for j in range(mode_count):
                    probabilities[point, t, j] /= total
                logs[point] += utilities[choices[trip]] - largest - np.log(total)
        weights = np.exp(np.maximum(logs - logs.max(), -200.0))
        log_likelihoods[i] = logs.max() + np.log(weights.sum())
        weights /= weights.sum()
        for point in np.flatnonzero(weights > 1e-7):
            gradient[:], information[:] = 0, 0
            for t, trip in enumerate(range(offsets[i], offsets[i + 1])):
                for k in range(coefficient_count):
                    mean[k] = 0
                    for j in range(mode_count):
                        mean[k] += probabilities[point, t, j] * attributes[trip, j, k]
                    gradient[k] += attributes[trip, choices[trip], k] - mean[k]
                for j in range(mode_count):
                    for k in range(coefficient_count):
                        factor = probabilities[point, t, j] * (attributes[trip, j, k] - mean[k])
                        for m in range(coefficient_count):
                            information[k, m] += factor * (attributes[trip, j, m] - mean[m])
            for q, k in enumerate(random_indices):
                jacobian[k] = coefficients[point, k] if is_lognormal[q] else 1.0
                jacobian[coefficient_count + q] = jacobian[k] * grid[point, q]
                if is_lognormal[q]:
                    term, z, s = (
                        weights[point] * jacobian[k] * gradient[k],
                        grid[point, q],
                        coefficient_count + q,
                    )
                    hessians[i, k, k] -= term
                    hessians[i, k, s] -= term * z
                    hessians[i, s, k] -= term * z
                    hessians[i, s, s] -= term * z * z
            for a, k in enumerate(columns):
                scores[i, a] += weights[point] * jacobian[a] * gradient[k]
                for b, m in enumerate(columns):
                    hessians[i, a, b] += (
                        weights[point]
                        * jacobian[a]
                        * jacobian[b]
                        * (information[k, m] - gradient[k] * gradient[m])
                    )
        hessians[i] += np.outer(scores[i], scores[i])
    return log_likelihoods, scores, hessians


class Likelihood:
    """A survey's likelihood, its optimum, and the clustered standard errors for one respondent."""

    def __init__(self, survey: Survey) -> None:
        self.trips = survey.trips.sort_values("resident_id", kind="stable")
        columns = {name: self.trips[name].to_numpy() for name in self.trips}
        coefficient_names = survey.get_coefficient_names()
        attributes = np.zeros((len(self.trips), len(survey.utilities), len(coefficient_names)))
        is_available = np.ones(attributes.shape[:2], bool)
        for j, (mode, terms) in enumerate(survey.utilities.items()):
            is_available[:, j] = columns.get(f"available_{mode}", 1)
            for name, expression in terms.items():
                attributes[:, j, coefficient_names.index(name)] = eval(
                    expression, {"log": np.log, "max": np.maximum}, columns
                )
        self.offsets = np.r_[0, np.cumsum(np.bincount(pd.factorize(self.trips.resident_id)[0]))]
        self.respondent_count, self.coefficient_count = (
            len(self.offsets) - 1,
            len(coefficient_names),
        )
        random_indices = np.array(
            [coefficient_names.index(name) for name in survey.distributions], np.int64
        )
        is_lognormal = np.array([kind != "normal" for kind in survey.distributions.values()], bool)
        self.names = [
            name + SUFFIXES.get(survey.distributions.get(name), [""])[0]
            for name in coefficient_names
        ]
        self.names += [name + SUFFIXES[kind][1] for name, kind in survey.distributions.items()]
        self._data = (attributes, is_available, columns["choice"].astype(np.int64), self.offsets)
        self._mixing = (random_indices, is_lognormal, *create_grid(len(random_indices)))

        # Each attribute's median nonzero deviation within a trip.
        deviations = np.nanstd(np.where(is_available[..., None], attributes, np.nan), axis=1)
        units = np.array([np.median(column[column > 1e-12]) for column in deviations.T])
        self.scales = 1 / np.r_[units, units[random_indices]]
        self.start = np.r_[np.zeros(len(units)), 0.5 / units[random_indices]]
        for q in np.flatnonzero(is_lognormal):
            indices = [random_indices[q], len(units) + q]
            self.start[indices], self.scales[indices] = (np.log(0.3 / units[indices[0]]), 0.5), 1

        if survey.optimum:
            self.optimum, errors = np.array([survey.optimum[name] for name in self.names]).T
            self.unit_errors = errors * np.sqrt(self.respondent_count)
            return
        self.optimum = self._maximize()
        _, scores, hessians = self.compute_derivatives(self.optimum)
        self.unit_errors = np.sqrt(
            np.mean(np.linalg.solve(hessians.mean(0), scores.T) ** 2, axis=1)
        )

    def compute_derivatives(
        self, parameters: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        return _compute_derivatives(*self._data, parameters, *self._mixing)

    def compute_capped_shift(self, capped_fraction: float) -> np.ndarray:
        """Return the capped optimum, as docs/estimation.md defines it, minus the plain one.

        Each quadrature is followed by reweighted steps on its linearized scores. London's mixed
        logits take minutes for one, and capping moves them little, so they get only one.
        """
        quantiles = 1 - capped_fraction * (1 / 2 + (np.arange(1000) + 1 / 2) / 1000)
        is_slow = len(self._mixing[2]) * len(self.trips) > MAX_REPEATED_WORK
        shift, residual = np.zeros(len(self.optimum)), None
        for _ in range(100):
            _, scores, hessians = self.compute_derivatives(self.optimum + shift)
            # A stored optimum comes from a finer grid, so its mean score is not quite zero.
            residual = scores.mean(0) if residual is None else residual
            inverse, step = np.linalg.inv(hessians.mean(0)), np.zeros(len(shift))
            for _ in range(10):
                moved = scores - residual - hessians @ step
                norms = np.sqrt(np.vecdot(moved @ inverse, moved))
                cap = np.mean(np.quantile(norms, quantiles, method="inverted_cdf") ** -3) ** (
                    -1 / 3
                )
                weights = cap / np.maximum(norms, cap)
                step += np.linalg.solve(np.tensordot(weights, hessians, 1), weights @ moved) / 2
            shift += step
            if is_slow or np.abs(step / self.unit_errors).max() < 5e-5:
                return shift
        raise RuntimeError(f"the optimum with {capped_fraction=} did not converge in 100 steps")

    def _maximize(self) -> np.ndarray:
        parameters = self.start.copy()
        for _ in range(100):
            log_likelihoods, scores, hessians = self.compute_derivatives(parameters)
            values, vectors = np.linalg.eigh(hessians.sum(0) * np.outer(self.scales, self.scales))
            step = self.scales * (
                vectors @ (vectors.T @ (scores.sum(0) * self.scales) / np.abs(values))
            )
            if scores.sum(0) @ step < 1e-3:
                parameters += step
                return np.r_[
                    parameters[: self.coefficient_count],
                    np.abs(parameters[self.coefficient_count :]),
                ]
            while self.compute_derivatives(parameters + step)[0].sum() < log_likelihoods.sum():
                step /= 2
            parameters += step
        raise RuntimeError("Newton's method did not converge in 100 iterations")


def create_grid(dimension_count: int) -> tuple[np.ndarray, np.ndarray]:
    """Return standard normal quadrature points and their log weights."""
    axis = np.linspace(-GRID_RADIUS, GRID_RADIUS, GRID_POINT_COUNTS[dimension_count])
    points = np.array(
        [axis[list(indices)] for indices in np.ndindex(*[len(axis)] * dimension_count)]
    )
    points = points[(points**2).sum(1) <= GRID_RADIUS**2]
    weights = np.exp(-(points**2).sum(1) / 2)
    return points, np.log(weights / weights.sum())
