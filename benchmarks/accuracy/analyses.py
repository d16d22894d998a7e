"""Measures how often the analyses' 95% intervals cover the truth.

    python -m benchmarks.accuracy.analyses town --seeds 40

Each seed draws a population, tabulates it, fits its model privately, and applies that fit. The
validation runs on the next seed's population, as on a hold-out sample. The truth of a table is its
exact mean over the other seeds, and that of a forecast its exact value at the generating
parameters. That of a screened term, and of a validation's difference, is 0. The calibration must
undo shifts of the fit's constants.
"""

import argparse
import re
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np
from msgspec.structs import replace

from benchmarks.accuracy.harness import InProcessNodes, run_job
from benchmarks.cases.populations import CASES
from choiceledger.analysis.table_syntax import parse_segmentation, parse_table
from choiceledger.client.reporting.formatting import format_table
from choiceledger.dictionary.tasks import resolve_task
from choiceledger.model.diaries import Diaries
from choiceledger.model.specification import parse_model
from choiceledger.queries import records
from choiceledger.queries.results import ResultRow
from choiceledger.simulation.dictionaries import create_preset_dictionary
from choiceledger.simulation.populations import generate_population

TABLES = (
    "count by income(0)",
    "share choice(drive, transit, bike, walk) by income(-0.5, 0.5)",
    "histogram distance_km(1, 2, 5, 10)",
    "mean distance_km(0, 100) by choice(drive, transit, bike, walk)",
)
SCENARIOS = {
    "fare_cut": {"cost_transit": "0.8 * cost_transit"},
    "toll": {"cost_drive": "cost_drive + 2"},
    "frequency": {"wait_transit": "wait_transit / 2"},
}
TERMS = {
    "b_rain_transit": {"transit": "rain"},
    "b_income_bike": {"bike": "income"},
    "b_income_walk": {"walk": "income"},
    "b_log_wait": {"transit": "log(1 + wait_transit)"},
    "b_cost_drive": {"drive": "cost_drive"},
    "b_long_bike": {"bike": "distance_km > 5"},
}
CONSTANT_SHIFTS = {"asc_transit": 0.6, "asc_bike": -0.3, "asc_walk": 0.0}
NOISELESS_EPSILON = 1e9

Rows = dict[str, ResultRow]
# By kind of job, the private rows and their true values.
Study = dict[str, tuple[Rows, dict[str, float]]]
Population = Diaries | InProcessNodes


def compute_rows(task: records.Task, diaries: Population, epsilon: float, seed: int) -> Rows:
    tables = run_job(task, diaries, epsilon, seed).estimate.tables
    return {row.name: row for table in tables for row in table.rows}


def fit_privately(
    text: str, diaries: Population, epsilon: float, seed: int
) -> records.FittedModel | None:
    """Return None unless the fit of the model in text converges."""
    result = run_job(records.FitTask(text), diaries, epsilon, seed)
    values, estimate = tuple(result.parameters.tolist()), result.estimate
    if not estimate.converged:
        return None
    shortfall = estimate.statistics["log_likelihood_shortfall"]
    return records.FittedModel(text, values, shortfall, estimate.covariance)


def create_forecasts(fit: records.FittedModel) -> dict[str, records.Task]:
    return {
        "predict": records.PredictionTask((fit,), {}, SCENARIOS),
        "appraisal": records.PredictionTask(
            (fit,),
            SCENARIOS["toll"],
            segmentations=(parse_segmentation("income(-0.5, 0.5)"),),
            surplus="b_cost",
            revenue={"drive": "cost_drive", "transit": "cost_transit"},
            distance="distance_km",
        ),
        "elasticities": records.ElasticityTask((fit,), ("cost_transit", "time_drive")),
    }


def run_study(case: str, epsilon: float, seed: int) -> Study:
    spec, job_seeds = CASES[case], iter(range(100 * seed, 100 * seed + 100))
    diaries, other_diaries = (generate_population(spec, seed + index)[1] for index in (0, 1))

    def run_pair(task: records.Task, exact_task: records.Task) -> tuple[Rows, dict[str, float]]:
        exact_rows = compute_rows(exact_task, diaries, NOISELESS_EPSILON, 0)
        rows = compute_rows(task, diaries, epsilon, next(job_seeds))
        return rows, {name: row.value for name, row in exact_rows.items()}

    tabulation = records.TabulationTask(tuple(map(parse_table, TABLES)))
    results = {"tabulate": run_pair(tabulation, tabulation)}
    if not (fit := fit_privately(spec.model_text, diaries, epsilon, next(job_seeds))):
        return results
    names = parse_model(spec.model_text).parameter_names
    truth = records.FittedModel(spec.model_text, tuple(map(spec.truth.get, names)))
    for kind, task in create_forecasts(fit).items():
        resolved = resolve_task(task, create_preset_dictionary(spec.model))
        results[kind] = run_pair(resolved, create_forecasts(truth)[kind])
    validation = records.ValidationTask((fit,), (parse_segmentation("income(-0.5, 0.5)"),))
    for kind, task, sample, prefix in (
        ("validate", validation, other_diaries, "difference"),
        ("screen", records.ScreeningTask((fit,), TERMS), diaries, "b_"),
    ):
        rows = compute_rows(task, sample, epsilon, next(job_seeds))
        results[kind] = rows, {name: 0.0 for name in rows if name.startswith(prefix)}
    shifted_values = np.add(
        fit.values, [CONSTANT_SHIFTS.get(name.removesuffix(".mean"), 0) for name in names]
    )
    calibration = records.CalibrationTask((replace(fit, values=tuple(shifted_values)),))
    adjustments = {name.replace("asc_", "adjustment."): -x for name, x in CONSTANT_SHIFTS.items()}
    results["calibrate"] = compute_rows(calibration, diaries, epsilon, next(job_seeds)), adjustments
    return results


def format_coverage(studies: list[Study]) -> str:
    groups = defaultdict(list)
    for study in studies:
        for kind, (rows, truths) in study.items():
            for name, truth in truths.items():
                statistic = "term" if kind == "screen" else re.split(r"[.\[]", name)[0]
                groups[kind, statistic].append((rows.get(name), truth))
    table = [["Job", "Statistic", "Reported", "Coverage", "Bias / s.e.", "Median s.e.", "Noise"]]
    for key, pairs in groups.items():
        is_covered, scores, errors, noises = np.transpose(
            [
                (
                    row.lower <= truth <= row.upper,
                    (row.value - truth) / row.standard_error,
                    row.standard_error,
                    row.noise,
                )
                for row, truth in pairs
                if row and row.value is not None
            ]
        )
        cells = [
            f"{len(scores)} of {len(pairs)}",
            f"{is_covered.mean():.1%}",
            f"{scores.mean():.2f}",
        ]
        table.append([*key, *cells, f"{np.median(errors):.3g}", f"{np.median(noises):.3g}"])
    return format_table(table, text_column_count=2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["town", "heavy_travellers", "extreme_diaries"])
    parser.add_argument("--epsilon", type=float, default=1.0, help="of each job")
    parser.add_argument("--seeds", type=int, default=40)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.processes) as executor:
        run_seed = partial(run_study, arguments.case, arguments.epsilon)
        studies = list(executor.map(run_seed, range(arguments.seeds)))
    exact_tables = [study["tabulate"][1] for study in studies]
    for study, own in zip(studies, exact_tables, strict=True):
        others = [table for table in exact_tables if table is not own]
        means = {name: np.mean([table[name] for table in others]) for name in own}
        study["tabulate"] = study["tabulate"][0], means
    print(format_coverage(studies))


if __name__ == "__main__":
    main()
