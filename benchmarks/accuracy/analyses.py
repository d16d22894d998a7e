"""Measures how often the analyses' 95% intervals cover the quantities that they name.

    python -m benchmarks.accuracy.analyses diaries --seeds 100 --first-seed 1000

Each seed resamples a cohort from a large population, fits a logit to it privately, and runs every
analysis. The truths come from `cases.travellers`, at each result's own cap and without a cap. That
of a table, a validation or a screened term is the population's. That of a forecast or a calibration
is the cohort's, at the population's optimum. That of a comparison is the cohort's, at the two fits.
"""

import argparse
import functools
from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

import numpy as np
from scipy import special, stats

from benchmarks.accuracy.harness import InProcessNodes, run_job
from benchmarks.cases import travellers
from benchmarks.cases.travellers import MODES, Travellers
from benchmarks.cases.winsorized_ratios import compute_winsorized_ratios
from choiceledger.client.reporting.formatting import format_table
from choiceledger.dictionary.tasks import Task
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries
from choiceledger.queries import records
from choiceledger.queries.results import ResultRow, get_prefix
from choiceledger.tasks.calibrate.record import CalibrationTask
from choiceledger.tasks.compare.record import ComparisonTask
from choiceledger.tasks.elasticities.record import ElasticityTask
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.screen.record import ScreeningTask
from choiceledger.tasks.tabulate.record import TabulationTask
from choiceledger.tasks.tabulate.table_syntax import parse_segmentation, parse_table
from choiceledger.tasks.validate.record import ValidationTask

POPULATION_SIZE = 100_000
TABLES = (
    "count by has_car(0.5)",
    "share choice(0.5, 1.5, 2.5) by rain(0.5)",
    "mean km(0, 2000) by has_car(0.5)",
)
TARGETS = np.array([0.3, 0.35, 0.15, 0.2])
TERMS = {"b_rain_bike": ("bike", "rain"), "b_rain_walk": ("walk", "rain")}

# Maps a cap to the exact values of one kind of statistic, in the order of its rows.
Oracle = Callable[[float], np.ndarray]


class Outcome(NamedTuple):
    """named and plain are the truths at the row's cap and without one."""

    job: str
    statistic: str
    row: ResultRow
    named: float
    plain: float


def fit_privately(
    text: str, diaries: Diaries | InProcessNodes, epsilon: float, seed: int
) -> records.FittedModel | None:
    """Return None unless the fit of the model in text converges."""
    result = run_job(FitTask(text), diaries, epsilon, seed)
    values, estimate = tuple(result.parameters.tolist()), result.estimate
    if not estimate.converged:
        return None
    shortfall = estimate.statistics["log_likelihood_shortfall"]
    return records.FittedModel(text, values, shortfall, estimate.covariance)


def create_oracle(people: Travellers, values, segments=None, denominators=None) -> Oracle:
    """values has shape (trip_count, category_count), and segments (trip_count, segment_count)."""
    segments = (np.ones((len(values), 1)) if segments is None else segments)[..., None]
    denominators = np.ones((len(values), 1)) if denominators is None else denominators
    sums = [people.sum_trips(segments * item[:, None]) for item in (values, denominators)]
    return lambda cap: compute_winsorized_ratios(*sums, cap).ravel()


@functools.cache
def create_population(case: str) -> tuple[Travellers, np.ndarray, dict[str, Oracle]]:
    """Return the population, its optimum, and its oracles. Counts are per resident."""
    people = travellers.generate_travellers(case, POPULATION_SIZE, np.random.default_rng(0))
    columns, choices, optimum = people.columns, people.get_choices(), people.fit_logit()
    rain, cars = (np.eye(2)[columns[name].astype(int)] for name in ("rain", "has_car"))
    trips, predicted = people.sum_trips(cars), people.predict(optimum)
    residents = trips / people.sum_trips(cars, is_weighted=False).clip(1)
    oracles = {
        "residents": functools.partial(compute_winsorized_ratios, residents, 1.0),
        "trips": functools.partial(compute_winsorized_ratios, trips, 1.0),
        "share": create_oracle(people, choices, rain),
        "mean": create_oracle(people, columns["km"][:, None], cars),
        "observed": create_oracle(people, choices, rain),
        "predicted": create_oracle(people, predicted, rain),
        "difference": create_oracle(people, choices - predicted, rain),
    }
    for name, (mode, column) in TERMS.items():
        coefficient = people.fit_logit(mode, columns[column])[-1:]
        oracles[name] = lambda _, value=coefficient: value
    return people, optimum, oracles


def create_forecast_oracles(cohort: Travellers, values: np.ndarray) -> dict[str, Oracle]:
    fares, distances = cohort.columns["fare"], cohort.columns["km"][:, None]
    utilities = [cohort.compute_utilities(values, fare=factor * fares) for factor in (1, 0.8)]
    before, after = special.softmax(utilities, axis=2)
    surpluses = np.subtract(*special.logsumexp(utilities, axis=2, keepdims=True)) / values[-1]
    responses = before * (np.equal(MODES, "transit") - before[:, 1:2]) * values[-1] * fares[:, None]
    oracles = {
        "share": before,
        "scenario_share": after,
        "change": after - before,
        "surplus_change": surpluses,
        "revenue": (before[:, 1] * fares)[:, None],
        "revenue_change": ((0.8 * after - before)[:, 1] * fares)[:, None],
        "surcharge": (-0.2 * after[:, 1] * fares)[:, None],
        "distance": before * distances,
        "distance_change": (after - before) * distances,
    }
    oracles = {name: create_oracle(cohort, item) for name, item in oracles.items()}
    return oracles | {"elasticity": create_oracle(cohort, responses, denominators=before)}


def create_calibration_oracles(cohort: Travellers, optimum, fit, estimate) -> dict[str, Oracle]:
    def solve_adjustments(cap: float) -> np.ndarray:
        utilities, shifts = cohort.compute_utilities(optimum), np.zeros(len(MODES))
        for _ in range(25):
            shares = create_oracle(cohort, special.softmax(utilities + shifts, axis=1))(cap)
            shifts += np.log(TARGETS / shares)
        return optimum[:3] + shifts[1:] - shifts[0] - fit.values[:3]

    shares = create_oracle(cohort, cohort.predict(np.array(estimate.parameters)))
    return {"adjustment": solve_adjustments, "gap": lambda cap: shares(cap) - TARGETS}


def list_outcomes(job: str, tables: Iterable, oracles: dict[str, Oracle], size=1) -> list[Outcome]:
    outcomes = []
    for table in tables:
        for prefix, estimand in table.estimands.items():
            rows = [row for row in table.rows if get_prefix(row.name) == prefix]
            factor = size if prefix in ("residents", "trips") else 1
            named, plain = (factor * oracles[prefix](x) for x in (estimand.cap or np.inf, np.inf))
            outcomes += [Outcome(job, prefix, *x) for x in zip(rows, named, plain, strict=True)]
    return outcomes


def compare_fits(cohort: Travellers, fit, run_task) -> Outcome:
    other = np.multiply(fit.values, [1, 1, 1, 0.8, 1])
    fits = fit, records.FittedModel(fit.model_text, tuple(other))
    statistics = run_task(ComparisonTask(fits)).statistics
    first, second = (
        np.vecdot(cohort.predict(x), cohort.get_choices()) for x in (fit.values, other)
    )
    totals = cohort.sum_trips(np.log(second / first), is_weighted=False)
    (value, noise), (cap, _) = statistics["log_likelihood_difference"], statistics["cap"]
    row = ResultRow(
        "difference", (), value, noise, noise, value - 1.96 * noise, value + 1.96 * noise
    )
    return Outcome("compare", "log-likelihood", row, totals.clip(-cap, cap).sum(), totals.sum())


def run_study(case: str, size: int, epsilon: float, seed: int) -> list[Outcome]:
    (population, optimum, oracles), generator = create_population(case), np.random.default_rng(seed)
    cohort, holdout = (population.resample(size, generator) for _ in range(2))
    weight = records.Weight("weight", travellers.MAX_WEIGHT) if case == "weighted" else None

    def run_task(task: Task, people: Travellers = cohort) -> records.Estimate:
        diaries, job_seed = Diaries(people.offsets, people.columns), int(generator.integers(2**31))
        return run_job(task, diaries, epsilon, job_seed, offline_fraction=0).estimate

    tabulation = TabulationTask(tuple(map(parse_table, TABLES)), None, weight)
    outcomes = list_outcomes("tabulate", run_task(tabulation).tables, oracles, size)
    diaries = Diaries(cohort.offsets, cohort.columns)
    if not (fit := fit_privately(travellers.MODEL_TEXT, diaries, epsilon, seed)):
        return outcomes
    forecasts, fits = create_forecast_oracles(cohort, optimum), (fit,)
    prediction = PredictionTask(
        fits, {"fare": "0.8 * fare"}, {}, weight, (), "b_cost", {"transit": "fare"}, "km"
    )
    outcomes += list_outcomes("predict", run_task(prediction).tables, forecasts)
    tables = run_task(ElasticityTask(fits, ("fare",), weight)).tables[1:]
    outcomes += list_outcomes("elasticities", tables, forecasts)
    validation = ValidationTask(fits, (parse_segmentation("rain(0.5)"),), weight)
    outcomes += list_outcomes("validate", run_task(validation, holdout).tables[1:], oracles)
    terms = {name: {mode: column} for name, (mode, column) in TERMS.items()}
    outcomes += list_outcomes("screen", run_task(ScreeningTask(fits, terms)).tables, oracles)
    targets = dict(zip(MODES, TARGETS.tolist(), strict=True))
    if (estimate := run_task(CalibrationTask(fits, targets, weight))).converged:
        calibration = create_calibration_oracles(cohort, optimum, fit, estimate)
        outcomes += list_outcomes("calibrate", estimate.tables, calibration)
    return [*outcomes, compare_fits(cohort, fit, run_task)]


def format_coverage(outcomes: Iterable[Outcome]) -> str:
    """The last line has the smallest p-value of a row's coverage against 93%, by Holm's method."""
    groups, row_groups = defaultdict(list), defaultdict(list)
    for outcome in outcomes:
        groups[outcome.job, outcome.statistic].append(outcome)
    table = [["Job", "Statistic", "Reported", "Named", "Plain", "Worst z", "Median s.e.", "Noise"]]
    for key, group in groups.items():
        items = [item for item in group if item.row.value is not None]
        named, plain = np.transpose(
            [[x.row.lower <= truth <= x.row.upper for truth in (x.named, x.plain)] for x in items]
        )
        for item, is_covered in zip(items, named, strict=True):
            row_groups[f"{item.job} {item.row.name}"].append(is_covered)
        worst = max(abs(item.row.value - item.named) / item.row.standard_error for item in items)
        errors = np.median([(item.row.standard_error, item.row.noise) for item in items], axis=0)
        cells = f"{len(items)} of {len(group)}", f"{named.mean():.1%}", f"{plain.mean():.1%}"
        table.append([*key, *cells, f"{worst:.1f}", *(f"{error:.3g}" for error in errors)])
    p_values = {name: stats.binom.cdf(sum(x), len(x), 0.93) for name, x in row_groups.items()}
    name = min(p_values, key=p_values.get)
    p_value = min(len(p_values) * p_values[name], 1)
    return (
        f"{format_table(table, text_column_count=2)}\nMean of {len(row_groups)} rows: "
        f"{np.mean([np.mean(item) for item in row_groups.values()]):.1%}. Lowest: {name}, "
        f"{np.mean(row_groups[name]):.1%}, adjusted p = {p_value:.2g}"
    )


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--residents", type=int, default=20_000)
    parser.add_argument("--epsilon", type=float, default=1.0, help="of each job")
    parser.add_argument("--seeds", type=int, default=40)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=4)
    return parser


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("case", choices=travellers.CASES)
    arguments = parser.parse_args()
    run_seed = functools.partial(run_study, arguments.case, arguments.residents, arguments.epsilon)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    with ProcessPoolExecutor(arguments.processes) as executor:
        print(format_coverage(item for study in executor.map(run_seed, seeds) for item in study))


if __name__ == "__main__":
    main()
