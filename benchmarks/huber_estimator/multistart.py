"""Tests whether one query of 63 distant candidates finds the global maximum of a bell curve."""

import multiprocessing

import numpy as np

from benchmarks.cases.nonlinear_models import UNMATCHED_CASES
from benchmarks.huber_estimator.cases import convert_epsilon_to_rho
from benchmarks.huber_estimator.consortium import Consortium, Respondents
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.model.specification import parse_model

CASE = UNMATCHED_CASES["bell_curve"]
GRID = [(peak, width) for peak in np.linspace(18, 78, 21) for width in (6, 15, 30)]


def scan_grid(seed):
    """Return, per share of rho, how often the best start, or that of each sign, is in the basin.

    The scan starts from the non-private fit without the curve. Each candidate adds a small curve.
    """
    diaries, names = CASE.generate_diaries(20_000, 5, seed), list(CASE.values)
    fixed = {
        name: f"{{ fixed = {value} }}" for name, value in (("b", 0), ("peak", 50), ("width", 15))
    }
    base = fit_pooled(parse_model(CASE.format_model(**fixed)), diaries, thread_count=1).estimates
    respondents, gains = Respondents(CASE.format_model(), diaries), []
    for peak, width in GRID:
        step = 0.05 * (np.array(names) == "b")
        gains.append(
            respondents.compute_gains(np.r_[base, 0, peak, width], step[None])[:, 0] / 0.05
        )
    gains, results = np.transpose(gains), []
    bound = np.quantile(np.linalg.norm(gains, axis=1), 0.9)
    for share in (0.002, 0.01):
        for index in range(100):
            consortium = Consortium(
                np.ones(20_000, int), convert_epsilon_to_rho(1), 1000 * seed + index
            )
            consortium.start_round()
            slopes = consortium.release_mean(gains, bound, share)[0]
            has_true_basin = abs(GRID[slopes.argmax()][0] - CASE.truth["peak"]) < 10
            results.append((has_true_basin and slopes.max() > -slopes.min(), has_true_basin))
    return np.reshape(results, (2, -1, 2)).mean(1)


if __name__ == "__main__":
    with multiprocessing.Pool(2) as pool:
        print(
            "Rows: 0.2% and 1% of rho. Columns: one start, two starts.\n",
            np.mean(pool.map(scan_grid, range(4)), axis=0),
        )
