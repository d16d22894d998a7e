"""Error of cold and warm 40-parameter fits of 400,000 residents.

Arguments: METHOD SEEDS EPSILON...
"""

import math
import multiprocessing
import sys

import numpy as np

from benchmarks.accuracy.harness import ResampledNodes, run_job
from benchmarks.huber_estimator.cases import convert_epsilon_to_rho, load_case
from benchmarks.huber_estimator.compare import draw_rows
from benchmarks.huber_estimator.consortium import Consortium, Respondents
from benchmarks.huber_estimator.estimator import fit_model
from choiceledger.estimation.task import FitTask

RESIDENT_COUNT = 400_000


def run_fit_pair(method, epsilon, seed):
    """Return (error ratio, converged) of a cold fit, and of a fit that starts from its result."""
    case, results = load_case("city"), []
    rows, task, state = draw_rows(case, RESIDENT_COUNT, seed), FitTask(case.model_text), None
    for noise_seed in (seed, seed + 1000):
        if method == "product":
            job = run_job(task, ResampledNodes(task, case.diaries, rows, seed), epsilon, noise_seed)
            estimates, converged = job.parameters, job.estimate.converged
            starts = dict(zip(job.parameter_names, estimates.tolist(), strict=True))
            task = FitTask(
                case.model_text, start_values=starts, start_covariance=job.estimate.covariance
            )
        else:
            consortium = Consortium(np.bincount(rows), convert_epsilon_to_rho(epsilon), noise_seed)
            fit = fit_model(
                Respondents(case.model_text, case.diaries, seed), consortium, state=state
            )
            estimates, converged, state = fit.estimates, not fit.failure, fit.state
        errors = (estimates - case.optimum) / case.unit_errors * math.sqrt(RESIDENT_COUNT)
        results += [np.sqrt(np.mean(errors**2)), converged]
    return results


def main(method, seed_count, *epsilons):
    load_case("city")
    with multiprocessing.get_context("fork").Pool(int(seed_count)) as pool:
        for epsilon in map(float, epsilons):
            results = pool.starmap(
                run_fit_pair, [(method, epsilon, x) for x in range(int(seed_count))]
            )
            fit_count = convert_epsilon_to_rho(3) / convert_epsilon_to_rho(epsilon)
            print(
                f"{method} {epsilon=} rho={convert_epsilon_to_rho(epsilon):.2e} {fit_count=:.0f}",
                "cold error, converged, warm error, converged:",
                np.mean(results, axis=0).round(2),
                flush=True,
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
