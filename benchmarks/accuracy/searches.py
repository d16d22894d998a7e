"""Measures specification searches on real surveys, against an independent fit of each variant.

    python -m benchmarks.accuracy.searches london_drops --epsilon 4 --seeds 40
    python -m benchmarks.accuracy.searches london_options --residents 20000 --epsilon 2

Without --residents the population is the survey itself. With it, residents are resampled, so that
the survey's optimum is the true value. The intervals must cover it with the most extreme
residents capped. Errors and widths are in sampling standard errors.
"""

import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import functools
import multiprocessing
import time
from collections import defaultdict

import click
import numpy as np

from benchmarks.accuracy.coverage import summarize_coverage
from benchmarks.accuracy.harness import ResampledNodes, run_job
from benchmarks.cases.catalogs import CATALOGS, convert_to_diaries, fit_logit
from choiceledger.queries.intervals import INTERVAL_Z
from choiceledger.tasks.search.catalog import expand_files
from choiceledger.tasks.search.record import SearchTask
from choiceledger.tasks.search.results import decode_results

RANKED_DIFFERENCE_PER_TRIP = 0.02
_EVALUATED_RESIDENT_COUNT = 4000


@functools.cache
def load_case(name, variant_count):
    """Return the task, the diaries, and the oracle's fit of each member."""
    catalog = CATALOGS[name]()
    variants = expand_files({name: catalog.format_text()})
    indices = np.sort(np.random.default_rng(0).permutation(len(variants))[:variant_count])
    variants = [variants[index] for index in indices]
    task = SearchTask({item.name: item.model_text for item in variants}).resolve(None)
    fits = [fit_logit(catalog.select_variant(item.options)) for item in variants]
    return task, convert_to_diaries(catalog.survey.trips), fits


@functools.cache
def compute_capped_shift(name, variant_count, index, capped_fraction):
    """Return a member's capped optimum, which its intervals are for, minus its plain one."""
    likelihood = load_case(name, variant_count)[2][index].likelihood
    shifts = likelihood.compute_capped_shift(capped_fraction)
    return dict(zip(likelihood.names, shifts, strict=True))


def run_trial(name, variant_count, resident_count, epsilon, seed):
    task, diaries, fits = load_case(name, variant_count)
    rows = np.arange(diaries.resident_count)
    if resident_count:
        rows = np.random.default_rng([seed, 7]).choice(rows, resident_count)
    # A simulated likelihood is evaluated for several copies, so that its errors average out.
    count, is_mixed = diaries.resident_count, "distribution" in task.unions[0].model_text
    copy_count = max(min(_EVALUATED_RESIDENT_COUNT, len(rows)) // count, 1) if is_mixed else 1
    copies = diaries.select_residents(np.tile(np.arange(count), copy_count))
    nodes = ResampledNodes(task, copies, rows + count * (np.arange(len(rows)) % copy_count), seed)
    start_seconds = time.process_time()
    job = run_job(task, nodes, epsilon, seed)
    seconds, results = time.process_time() - start_seconds, decode_results(job.estimate.members)
    scale, coefficients = np.sqrt(diaries.resident_count / len(rows)), {}
    for index, (member, result, fit) in enumerate(
        zip(task.list_members(), results, fits, strict=True)
    ):
        if result.estimate.converged:
            # Rounding lets the seeds share the oracle's fits.
            capped_count = 4 * round(result.estimate.statistics["capped_resident_count"][0] / 4)
            shift = compute_capped_shift(name, variant_count, index, capped_count / len(rows))
            items = member.parameter_names, result.values, result.estimate.standard_errors
            for parameter, value, error in zip(*items, strict=True):
                unit = scale * fit.standard_errors[parameter]
                deviation = value - fit.estimates[parameter] - shift[parameter]
                coefficients[member.name, parameter] = deviation / unit, error / unit
    ranked = sorted((x.rank.rank, index) for index, x in enumerate(results) if x.rank)
    exact = np.array([fits[index].resident_log_likelihoods[rows].sum() for _, index in ranked])
    exact *= job.steps[-1].cohort_size / len(rows)
    released = np.array([results[index].rank.difference for _, index in ranked])
    errors = [np.frombuffer(results[index].rank.difference_errors, "<f4") for _, index in ranked]
    higher, lower = np.triu_indices(len(ranked), 1)
    gaps = exact[higher] - exact[lower]
    deviations = released[higher] - released[lower] - gaps
    pair_errors = np.reshape(errors, (len(ranked),) * 2)[higher, lower]
    trip_count = np.diff(diaries.offsets)[rows].sum()
    return {
        "coefficients": coefficients,
        "converged": np.mean([result.estimate.converged for result in results]),
        "warnings": {x[:60] for result in results for x in result.estimate.warnings},
        "pair_count": int(np.sum(np.abs(gaps) > RANKED_DIFFERENCE_PER_TRIP * trip_count)),
        "reversed_gap": np.max(-gaps, initial=0) / trip_count,
        "pair_coverage": np.abs(deviations) < INTERVAL_Z * pair_errors,
        "pair_error": pair_errors / trip_count,
        "step_count": len(job.steps),
        "spent_fraction": job.spent_fraction,
        "seconds": seconds,
    }


def summarize_trials(trials):
    counts, errors, widths = defaultdict(lambda: [0, 0]), [], []
    for trial in (trial for trial in trials if trial["coefficients"]):
        for key, (deviation, error) in trial["coefficients"].items():
            counts[" ".join(key)][0] += abs(deviation) < INTERVAL_Z * error
            counts[" ".join(key)][1] += 1
        deviations, trial_widths = np.transpose([*trial["coefficients"].values()])
        errors.append(np.sqrt(np.mean(deviations**2)))
        widths.append(np.median(trial_widths))

    def collect(key):
        return np.hstack([trial[key] for trial in trials])

    covered, total = np.sum([*counts.values()], axis=0)
    return "\n  ".join(
        [
            f"converged {collect('converged').mean():.1%} of the members; "
            f"{np.median(collect('step_count')):.0f} queries, "
            f"{np.median(collect('spent_fraction')):.0%} spent, "
            f"{np.median(collect('seconds')):.1f} CPU seconds",
            f"error {np.median(errors):.2f} (worst {max(errors):.2f}), "
            f"width {np.median(widths):.2f} (worst {max(widths):.2f})",
            f"coverage {covered / total:.1%}; {summarize_coverage(counts)}",
            f"{collect('pair_count').sum()} pairs differ by over {RANKED_DIFFERENCE_PER_TRIP} a "
            f"trip; the largest reversed gap is {collect('reversed_gap').max():.4f} a trip",
            f"differences cover {collect('pair_coverage').mean():.1%}, with a median standard "
            f"error of {np.median(collect('pair_error')):.5f} a trip",
            *sorted({text for trial in trials for text in trial["warnings"]})[:6],
        ]
    )


@click.command()
@click.argument("names", nargs=-1, type=click.Choice(list(CATALOGS)))
@click.option("--variants", "variant_count", default=30)
@click.option("--residents", "resident_count", default=0)
@click.option("--epsilon", default=4.0)
@click.option("--seeds", "seed_count", default=8)
@click.option("--first-seed", default=0)
def main(names, variant_count, resident_count, epsilon, seed_count, first_seed):
    for name in names or CATALOGS:
        load_case(name, variant_count)
        trial = functools.partial(run_trial, name, variant_count, resident_count, epsilon)
        with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0))) as pool:
            trials = pool.map(trial, range(first_seed, first_seed + seed_count), 1)
        click.echo(f"{name}: {summarize_trials(trials)}")


if __name__ == "__main__":
    main()
