"""Fits resampled populations with the prototype or the product, on the benchmark's seeds."""

import json
import math
import multiprocessing
import time

import click
import numpy as np

from benchmarks.accuracy.harness import ResampledNodes, run_job
from benchmarks.huber_estimator.cases import SURVEY_NAMES, convert_epsilon_to_rho, load_case
from benchmarks.huber_estimator.consortium import Consortium, Respondents
from benchmarks.huber_estimator.estimator import Settings, clip_scores, compute_jacobians, fit_model
from choiceledger.estimation.task import FitTask


def draw_rows(case, resident_count, seed):
    return np.random.default_rng(seed).integers(case.diaries.resident_count, size=resident_count)


def solve_estimand(case, state):
    """Return the population's root of the estimating equation that state defines."""
    respondents, point = Respondents(case.model_text, case.diaries, 1), case.optimum
    for _ in range(8):
        scores, hessians = respondents.compute_derivatives(point, state.basis)
        jacobian = compute_jacobians(scores, hessians, state.score_bound, "clipped").mean(0)
        step = np.linalg.solve(jacobian, clip_scores(scores, state.score_bound)[0].mean(0))
        point = point + state.basis @ step
        if np.linalg.norm(step) < 0.02:
            return point
    raise np.linalg.LinAlgError("Newton's method did not converge in 8 iterations")


def run_prototype(case, resident_count, seed, epsilon, overrides):
    counts = np.bincount(
        draw_rows(case, resident_count, seed), minlength=case.diaries.resident_count
    )
    consortium = Consortium(counts, convert_epsilon_to_rho(epsilon), seed)
    fit = fit_model(
        Respondents(case.model_text, case.diaries, seed), consortium, Settings(**overrides)
    )
    try:
        estimand = solve_estimand(case, fit.state)
    except (np.linalg.LinAlgError, ValueError):
        estimand = case.optimum
    details = {
        "rounds": consortium.round_count,
        "search_share": fit.search_share,
        "failure": fit.failure,
        "bound": fit.state.score_bound,
    }
    return fit.estimates, np.sqrt(np.diag(fit.covariance)), estimand, not fit.failure, details


def run_product(case, resident_count, seed, epsilon, _):
    task = FitTask(case.model_text)
    nodes = ResampledNodes(task, case.diaries, draw_rows(case, resident_count, seed), seed)
    result = run_job(task, nodes, epsilon, seed)
    details = {"rounds": len(result.steps), "spent_fraction": result.spent_fraction}
    return (
        result.parameters,
        result.standard_errors,
        case.optimum,
        result.estimate.converged,
        details,
    )


def run_trial(method, name, resident_count, seed, epsilon, overrides):
    case, start_time = load_case(name), time.perf_counter()
    runner = {"prototype": run_prototype, "product": run_product}[method]
    estimates, errors, estimand, converged, details = runner(
        case, resident_count, seed, epsilon, overrides
    )
    units = case.unit_errors / math.sqrt(resident_count)
    return details | {
        "method": method,
        "name": name,
        "resident_count": resident_count,
        "seed": seed,
        "epsilon": epsilon,
        "overrides": overrides,
        "converged": bool(converged),
        "errors": ((estimates - case.optimum) / units).tolist(),
        "widths": (errors / units).tolist(),
        "shifts": ((estimand - case.optimum) / units).tolist(),
        "seconds": time.perf_counter() - start_time,
    }


HEADER = (
    "converged  error width | own: error coverage worst | plain: coverage worst | rounds search"
)


def summarize_case(records):
    """Errors are medians over all fits, as in the benchmark. The rest is over converged fits."""
    errors, widths, shifts, converged = (
        np.array([item[key] for item in records])
        for key in ("errors", "widths", "shifts", "converged")
    )
    ratios = [np.median(np.sqrt(np.mean(x**2, axis=1))) for x in (errors, errors - shifts)]
    if not converged.any():
        return [0, ratios[0], *[np.nan] * 8]
    own, plain = ((np.abs(x) < 1.96 * widths)[converged].mean(0) for x in (errors - shifts, errors))
    return [
        converged.mean(),
        ratios[0],
        np.median(widths[converged]),
        ratios[1],
        own.mean(),
        own.min(),
        plain.mean(),
        plain.min(),
        np.median([item.get("rounds", np.nan) for item in records]),
        np.median([item.get("search_share", np.nan) for item in records]),
    ]


def print_summary(records, label, prints_cases=True):
    names = dict.fromkeys(item["name"] for item in records)
    rows = {
        name: summarize_case([item for item in records if item["name"] == name]) for name in names
    }
    table = np.array(list(rows.values()))
    total = np.nanmedian(table, axis=0)
    total[[0, 4, 6]] = np.nanmean(table[:, [0, 4, 6]], axis=0)
    for name, row in ((rows if prints_cases else {}) | {f"all {label}": total}).items():
        click.echo(
            " ".join(f"{value:6.3f}" if value < 10 else f"{value:6.1f}" for value in row)
            + f"  {name}"
        )


@click.command(help=__doc__)
@click.argument("names", nargs=-1)
@click.option("--method", type=click.Choice(["prototype", "product"]), default="prototype")
@click.option("--residents", "resident_counts", multiple=True, default=[20_000])
@click.option("--epsilon", "epsilons", multiple=True, default=[1.0])
@click.option("--seeds", "seed_count", default=40)
@click.option("--first-seed", default=410_000)
@click.option("--settings", "variants", multiple=True, default=["{}"], help="JSON overrides.")
@click.option("--totals", "prints_totals_only", is_flag=True)
@click.option("--processes", "process_count", default=10)
@click.option("--output", "output_file", type=click.File("a"))
def main(
    names,
    method,
    resident_counts,
    epsilons,
    seed_count,
    first_seed,
    variants,
    prints_totals_only,
    process_count,
    output_file,
):
    names, seeds = names or SURVEY_NAMES, range(first_seed, first_seed + seed_count)
    for name in names:
        load_case(name)
    click.echo(HEADER)
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        for variant in variants:
            for count in resident_counts:
                for epsilon in epsilons:
                    trials = [
                        (method, name, count, seed, epsilon, json.loads(variant))
                        for name in names
                        for seed in seeds
                    ]
                    records = pool.starmap(run_trial, trials, 1)
                    print_summary(records, f"{count} {epsilon=} {variant}", not prints_totals_only)
                    if output_file:
                        output_file.writelines(json.dumps(item) + "\n" for item in records)
                        output_file.flush()


if __name__ == "__main__":
    main()
