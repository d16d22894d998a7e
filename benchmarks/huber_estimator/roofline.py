"""Error of an oracle that spends a share of rho on one whitened, clipped score at the optimum.

The oracle solves the clipped estimating equation, so it uses the Jacobian of the clipped score.
With the unclipped Hessian, a clip bound of 0 would return its start, with no error.
Figures are asymptotic, in sampling standard errors. Mixed logits use linearized scores.
"""

import json
import multiprocessing
import sys
from pathlib import Path

import numpy as np
from scipy.stats import foldnorm

from benchmarks.huber_estimator.cases import SURVEY_NAMES, convert_epsilon_to_rho, load_case
from choiceledger.likelihood.kernel_evaluator import LikelihoodEvaluator
from choiceledger.model.specification import parse_model

CLIPPED_FRACTIONS = (0, 0.0003, 0.001, 0.002, 0.003, 0.005, 0.01, 0.02, 0.03, 0.05, 0.1, 0.2, 0.4)
ONLINE_FRACTION, NOISE_INFLATION = 0.97, 1.3


def compute_inverse_root(matrix):
    values, vectors = np.linalg.eigh(matrix)
    return vectors / np.sqrt(values) @ vectors.T


def create_expansion(case):
    """Return a function from an offset, in unit errors, to each respondent's score and Hessian."""
    model = parse_model(case.model_text)
    evaluator = LikelihoodEvaluator(model, case.diaries, np.random.default_rng(0))
    rows, size = np.arange(case.diaries.resident_count), len(case.optimum)

    def expand_exactly(offset):
        points = offset + np.vstack([np.zeros(size), np.eye(size)])
        result = evaluator.expand_log_likelihoods(
            case.optimum + points * case.unit_errors, rows, 128
        )
        return result.scores, result.negative_hessians.astype(float)

    if not any(item.distribution for item in model.coefficients):
        return expand_exactly
    scores, hessians = expand_exactly(np.zeros(size))
    scores -= hessians @ np.linalg.solve(hessians.mean(0), scores.mean(0))
    return lambda offset: (scores - hessians @ offset, hessians)


def trace_clip_bounds(name):
    """Return, per whitening and clip bound, the bias and the two variances of each parameter."""
    case = load_case(name)
    expand, size = create_expansion(case), len(case.optimum)
    scores, hessians = expand(np.zeros(size))
    count, records = len(scores), []
    for metric, matrix in (("hessian", hessians.mean(0)), ("outer", scores.T @ scores / count)):
        whitening, offset = compute_inverse_root(matrix), np.zeros(size)
        initial_norms = np.linalg.norm(scores @ whitening, axis=1)
        for fraction in CLIPPED_FRACTIONS:
            bound = np.quantile(initial_norms, 1 - fraction)
            for _ in range(15):
                vectors, matrices = expand(offset)
                vectors = vectors @ whitening
                norms = np.maximum(np.linalg.norm(vectors, axis=1), bound)
                weights, clipped = bound / norms, vectors * (bound / norms)[:, None]
                index = np.flatnonzero(norms > bound)
                radial = np.einsum("ia,iab->ib", clipped[index] @ whitening, matrices[index])
                jacobian = whitening @ np.tensordot(weights, matrices, 1)
                jacobian -= (clipped[index] * weights[index, None]).T @ radial / bound**2
                inverse = np.linalg.inv(jacobian / count)
                step = inverse @ clipped.mean(0)
                offset = offset + step * min(1, 0.1 / np.abs(step).max())
                if np.abs(step).max() < 1e-4:
                    break
            else:
                break
            records.append(
                {
                    "metric": metric,
                    "fraction": fraction,
                    "bound": bound,
                    "bias": offset.tolist(),
                    "sampling": np.mean((clipped @ inverse.T) ** 2, axis=0).tolist(),
                    "noise": (bound**2 * np.sum(inverse**2, axis=1)).tolist(),
                }
            )
    return records


def evaluate_bound(record, resident_count, rho):
    """Return error and width against the plain optimum, then against the clipped estimand."""
    online_count = ONLINE_FRACTION * resident_count
    noise = 2 * NOISE_INFLATION / rho * np.array(record["noise"]) / online_count
    errors = np.sqrt((record["sampling"] + noise) / ONLINE_FRACTION)
    bias = np.abs(record["bias"]) * np.sqrt(resident_count)
    honest_widths = errors * foldnorm.ppf(0.95, np.minimum(bias / errors, 50)) / 1.96
    return (
        np.sqrt(np.mean(errors**2 + bias**2)),
        np.median(honest_widths),
        np.sqrt(np.mean(errors**2)),
        np.median(errors),
        record["fraction"],
    )


def main(output_path):
    names = ["city", "town", *SURVEY_NAMES]
    with multiprocessing.Pool(6) as pool:
        traces = dict(zip(names, pool.map(trace_clip_bounds, names, 1), strict=True))
    with Path(output_path).open("w") as output_file:
        json.dump(traces, output_file)
    print("error / honest width / own error / own width / clipped fraction; then best own error")
    for resident_count in (20_000, 200_000):
        for share in (1, 0.7):
            rho, rows = share * convert_epsilon_to_rho(1), {}
            for name, records in traces.items():
                results = [evaluate_bound(item, resident_count, rho) for item in records]
                rows[name] = [*min(results), *min(item[2:4] for item in results)]
            rows["median of surveys"] = np.median([rows[name] for name in SURVEY_NAMES], axis=0)
            for name, row in rows.items():
                print(f"{resident_count:7} {share:4} {name:22}", *(f"{x:6.3f}" for x in row))


if __name__ == "__main__":
    main(sys.argv[1])
