"""Maximizes the exact likelihoods of the survey models S3 and E2, without the package's code.

    python benchmarks/accuracy/survey_optima.py DATA_DIRECTORY S3 --refinement 1.3
    python benchmarks/accuracy/survey_optima.py DATA_DIRECTORY E2 --draws 262144 --seed 1

Both integrate over the coefficients themselves, so the means and standard deviations enter through
the normal density alone. S3 uses the trapezoid rule, whose error falls exponentially with the
refinement. E2 uses scrambled Sobol draws from a Student t around each person's posterior mode.
Parameters are ordered as means, standard deviations, and then S3's cost coefficient.
"""

import argparse
import itertools
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import numba
import numpy as np
import pandas as pd
from numpy.typing import NDArray
from scipy import optimize, special, stats

Array = NDArray[np.float64]
# One person's likelihood, with its gradient and its matrix of second derivatives.
Integral = tuple[float, Array, Array]

PUBLISHED = {
    "S3": {
        "asc_train.mean": -0.43766,
        "b_time.mean": -6.0594,
        "asc_car.mean": 0.34212,
        "asc_train.sd": 2.6567,
        "b_time.sd": 3.5958,
        "asc_car.sd": 4.1261,
        "b_cost": -3.5311,
    },
    "E2": {
        "pf.mean": -1.0112,
        "cl.mean": -0.22838,
        "loc.mean": 2.3287,
        "wk.mean": 1.6819,
        "tod.mean": -9.7061,
        "seas.mean": -9.8776,
        "pf.sd": 0.22456,
        "cl.sd": 0.41294,
        "loc.sd": 1.8745,
        "wk.sd": 1.2315,
        "tod.sd": 2.4893,
        "seas.sd": 1.5959,
    },
}
_GRID_STEPS = (0.7, 0.2, 0.7)
_GRID_RADIUS = 6.0
_DEGREES_OF_FREEDOM = 6


@numba.njit(fastmath=True, nogil=True)
def compute_grid_likelihoods(
    odds: Array, costs: Array, train_factors: Array, car_factors: Array
) -> Array:
    """Return the likelihood and two derivatives by b_cost, shape (3, train, time, car).

    odds, shape (time, trip, 3), omit the constants. They and costs are relative to the choice.
    """
    values = np.empty((3, len(train_factors), len(odds), len(car_factors)))
    for train, time in np.ndindex(values.shape[1:3]):
        value = np.ones(len(car_factors))
        gradient, second_derivative = np.zeros(len(car_factors)), np.zeros(len(car_factors))
        for trip, (train_cost, metro_cost, car_cost) in enumerate(costs):
            train_odds, metro_odds = odds[time, trip, 0] * train_factors[train], odds[time, trip, 1]
            base_car_odds = odds[time, trip, 2]
            for car in range(len(car_factors)):
                car_odds = base_car_odds * car_factors[car]
                inverse = 1 / (train_odds + metro_odds + car_odds)
                first = train_odds * train_cost + metro_odds * metro_cost + car_odds * car_cost
                second = train_odds * train_cost**2 + metro_odds * metro_cost**2
                value[car] *= inverse
                gradient[car] -= first * inverse
                second_derivative[car] -= (
                    second + car_odds * car_cost**2 - first**2 * inverse
                ) * inverse
        values[0, train, time] = value
        values[1, train, time] = value * gradient
        values[2, train, time] = value * (gradient**2 + second_derivative)
    return values


def differentiate_density(normals: Array, deviations: Array) -> dict[tuple[int, int], Array]:
    """Return the normal density's derivatives over the density, by (mean order, sd order)."""
    return {
        (0, 0): np.ones_like(normals),
        (1, 0): normals / deviations,
        (0, 1): (normals**2 - 1) / deviations,
        (2, 0): (normals**2 - 1) / deviations**2,
        (1, 1): (normals**3 - 3 * normals) / deviations**2,
        (0, 2): (normals**4 - 5 * normals**2 + 2) / deviations**2,
    }


def integrate_swissmetro(table: pd.DataFrame, refinement: float, at: Array) -> Iterator[Integral]:
    grids, bases = [], []
    for mean, deviation, step in zip(at[:3], at[3:6], _GRID_STEPS, strict=True):
        spacing = step / refinement / deviation
        normals = np.arange(-_GRID_RADIUS, _GRID_RADIUS, spacing)
        ratios = differentiate_density(normals, deviation)
        grids.append(mean + deviation * normals)
        bases.append(np.array(list(ratios.values())) * stats.norm.pdf(normals) * spacing)
    positions = {orders: index for index, orders in enumerate(ratios)}

    def select_derivative(moments: Array, *parameters: int) -> float:
        orders = np.bincount(np.array(parameters, int), minlength=7)
        return moments[orders[6], *(positions[orders[axis], orders[axis + 3]] for axis in range(3))]

    for _, person in table.groupby("ID"):
        times, costs, available = (
            person[[f"{mode}_{suffix}" for mode in ("TRAIN", "SM", "CAR")]].to_numpy(float, True)
            for suffix in ("TT", "CO", "AV")
        )
        costs[person["GA"] != 0, :2] = 0
        chosen = person[["CHOICE"]].to_numpy() - 1
        times, costs = (
            (item - np.take_along_axis(item, chosen, 1)) / 100 for item in (times, costs)
        )
        odds = available * np.exp(np.minimum(grids[1][:, None, None] * times + at[6] * costs, 200))
        values = compute_grid_likelihoods(odds, costs, np.exp(grids[0]), np.exp(grids[2]))
        train, car = (bases[axis] * np.exp(grids[axis] * np.sum(chosen == axis)) for axis in (0, 2))
        moments = np.einsum("datk,ia,jt->dijk", values @ car.T, train, bases[1], optimize=True)
        select = partial(select_derivative, moments)
        pairs = itertools.product(range(7), repeat=2)
        second = np.reshape([select(*pair) for pair in pairs], (7, 7))
        yield select(), np.array([select(index) for index in range(7)]), second


def integrate_electricity(
    table: pd.DataFrame, draw_count: int, seed: int, at: Array
) -> Iterator[Integral]:
    means, deviations = np.split(at, 2)
    generator = np.random.default_rng(seed)
    quantiles = stats.qmc.Sobol(7, seed=generator).random(draw_count).clip(1e-12, 1 - 1e-12)
    radii = np.sqrt(_DEGREES_OF_FREEDOM / stats.chi2.ppf(quantiles[:, :1], _DEGREES_OF_FREEDOM))
    draws = special.ndtri(quantiles[:, 1:]) * radii
    log_proposals = stats.multivariate_t(np.zeros(6), df=_DEGREES_OF_FREEDOM).logpdf(draws)

    def compute_log_density(attributes: Array, normals: Array) -> Array:
        utilities = np.minimum(attributes @ (means + deviations * normals).T, 600)
        log_prior = -0.5 * np.square(normals).sum(axis=-1) - 3 * np.log(2 * np.pi)
        return log_prior - np.log(np.exp(utilities).sum(axis=1)).sum(axis=0)

    for _, person in table.groupby("id"):
        attributes = person[["pf", "cl", "loc", "wk", "tod", "seas"]].to_numpy(float)
        attributes = attributes.reshape(-1, 4, 6) - attributes[person["choice"] == 1, None]
        density = partial(compute_log_density, attributes)
        mode = optimize.minimize(lambda point, f=density: -f(point), np.zeros(6)).x
        shares = special.softmax(attributes @ (means + deviations * mode), axis=1)[..., None]
        centered = (attributes - (shares * attributes).sum(axis=1, keepdims=True)) * deviations
        precision = np.eye(6) + np.einsum("tai,taj->ij", shares * centered, centered)
        factor = np.linalg.cholesky(np.linalg.inv(precision))
        # A rotation makes the errors of different people independent.
        normals = mode + draws @ (factor @ stats.ortho_group.rvs(6, random_state=generator)).T
        log_densities = np.concatenate([density(part) for part in np.split(normals, 64)])
        weights = np.exp(log_densities - log_proposals) * np.linalg.det(factor) / draw_count
        ratios = differentiate_density(normals, deviations)
        scores = np.hstack([ratios[1, 0], ratios[0, 1]])
        second = (weights * scores.T) @ scores
        for (row, column), orders in {(0, 0): (2, 0), (0, 6): (1, 1), (6, 6): (0, 2)}.items():
            indexes = row + np.arange(6), column + np.arange(6)
            second[indexes] = second[indexes[::-1]] = weights @ ratios[orders]
        yield weights.sum(), weights @ scores, second


def maximize_likelihood(integrate: Callable[[Array], Iterator[Integral]], model: str) -> None:
    """Take Newton steps from the published values, and print the first and the last point."""
    estimates = np.array(list(PUBLISHED[model].values()))
    for step_count in range(12):
        values, gradients, seconds = map(np.array, zip(*integrate(estimates), strict=True))
        scores = gradients / values[:, None]
        products = scores.T @ scores
        inverse = np.linalg.inv(products - (seconds / values[:, None, None]).sum(axis=0))
        errors = np.sqrt([np.diag(inverse), np.diag(inverse @ products @ inverse)])
        step = inverse @ scores.sum(axis=0)
        length = np.abs(step / errors[0]).max()
        print(f"log-likelihood {np.log(values).sum():.4f}, next step {length:.4f} s.e.", flush=True)
        if step_count == 0 or length < 0.003:
            columns = ["estimate", "Hessian s.e.", "clustered s.e."]
            print(pd.DataFrame(np.c_[estimates, errors.T], list(PUBLISHED[model]), columns))
        if length < 0.003:
            return
        estimates += step


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("model", choices=PUBLISHED)
    parser.add_argument("--refinement", type=float, default=1.0)
    parser.add_argument("--draws", type=int, default=65536, help="a power of 2, at least 64")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    if arguments.model == "S3":
        table = pd.read_csv(arguments.data_directory / "swissmetro.dat", sep="\t")
        table = table[table["PURPOSE"].isin([1, 3]) & (table["CHOICE"] != 0)]
        maximize_likelihood(partial(integrate_swissmetro, table, arguments.refinement), "S3")
    else:
        table = pd.read_csv(arguments.data_directory / "electricity_long.csv")
        integrate = partial(integrate_electricity, table, arguments.draws, arguments.seed)
        maximize_likelihood(integrate, "E2")


if __name__ == "__main__":
    main()
