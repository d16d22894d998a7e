"""Measures the analyses' coverage on populations that are resampled from real surveys.

    python -m benchmarks.accuracy.analysis_surveys --residents 20000 --seeds 40

Each seed tabulates a population, fits a logit to it privately, and applies that fit. The truth of
every result is its exact value on the survey itself, at the survey's own optimum and without a cap.
The package computes it without noise, so this checks the noise and the caps, not the formulas.
"""

from concurrent.futures import ProcessPoolExecutor
from functools import partial

import msgspec
import numpy as np

from benchmarks.accuracy.analyses import Outcome, create_parser, fit_privately, format_coverage
from benchmarks.accuracy.harness import ResampledNodes, run_job
from benchmarks.accuracy.surveys import load_specification
from choiceledger.dictionary.tasks import Task
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model
from choiceledger.queries import records
from choiceledger.queries.results import ResultRow, get_prefix
from choiceledger.tasks.elasticities.record import ElasticityTask
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.screen.record import ScreeningTask
from choiceledger.tasks.tabulate.record import TabulationTask
from choiceledger.tasks.tabulate.table_syntax import parse_segmentation, parse_table
from choiceledger.tasks.validate.record import ValidationTask

# By survey: the segments, a cost column, a column with a long tail, and candidate terms.
SETTINGS = {
    "swissmetro": (
        "MALE(0.5)",
        "SM_CO",
        "TRAIN_CO",
        [("car", "MALE"), ("train", "GA"), ("sm", "log(SM_TT)"), ("train", "TRAIN_HE")],
    ),
    "optima": (
        "UrbRur(1.5)",
        "MarginalCostPT",
        "distance_km",
        [("pt", "NbTransf"), ("car", "LangCode == 1"), ("pt", "WaitingTimePT")],
    ),
    "canada": ("income(50)", "cost_train", "dist", [("air", "income"), ("train", "log(dist)")]),
    "mtc_small": (
        "hhinc(50)",
        "totcost_drive_alone",
        "dist",
        [("transit", "wkccbd"), ("drive_alone", "vehbywrk"), ("transit", "ovtt_transit")],
    ),
}
WEIGHTS = {"optima": records.Weight("Weight", 0.02)}
COPY_COUNT = 20
NOISELESS_EPSILON = 1e9


def compute_rows(
    task: Task, nodes: ResampledNodes, epsilon: float, seed: int
) -> dict[str, ResultRow]:
    tables = run_job(task, nodes, epsilon, seed, offline_fraction=0).estimate.tables
    return {row.name: row for table in tables for row in table.rows}


def create_tasks(name: str, fit: records.FittedModel | None) -> dict[str, Task]:
    segments, cost, column, terms = SETTINGS[name]
    texts = f"share choice(0.5, 1.5) by {segments}", f"mean {column}(0, 10000) by {segments}"
    tables = tuple(map(parse_table, (*texts, f"count by {segments}")))
    tasks = {"tabulate": TabulationTask(tables)}
    if name in WEIGHTS:
        tasks["weighted"] = TabulationTask(tables, weight=WEIGHTS[name])
    if fit is None:
        return tasks
    candidates = {f"b_{index}": {mode: text} for index, (mode, text) in enumerate(terms)}
    return tasks | {
        "predict": PredictionTask((fit,), {cost: f"0.8 * {cost}"}),
        "elasticities": ElasticityTask((fit,), (cost,)),
        "validate": ValidationTask((fit,), (parse_segmentation(segments),)),
        "screen": ScreeningTask((fit,), candidates),
    }


def create_nodes(name: str, task: Task, respondents: np.ndarray) -> ResampledNodes:
    _, reference = load_specification(name)
    trips = reference.trips.select_dtypes(["number", "bool"])
    diaries = Diaries(reference.offsets, {key: trips[key].to_numpy(float) for key in trips})
    return ResampledNodes(task, diaries, respondents, 0)


def compute_truths(name: str) -> dict[str, dict[str, float]]:
    survey, reference = load_specification(name)
    # Several copies of each respondent lift every cell above the minimum count.
    text, respondents = (
        survey.format_model(),
        np.repeat(np.arange(reference.respondent_count), COPY_COUNT),
    )
    fit = fit_privately(text, create_nodes(name, FitTask(text), respondents), 1e3, 0)
    optimum = dict(zip(reference.names, reference.optimum.tolist(), strict=True))
    values = tuple(optimum[key] for key in parse_model(text).parameter_names)
    truths = {}
    for kind, task in create_tasks(name, msgspec.structs.replace(fit, values=values)).items():
        rows = compute_rows(task, create_nodes(name, task, respondents), NOISELESS_EPSILON, 0)
        truths[kind] = {key: row.value for key, row in rows.items() if row.value is not None}
    return truths


def run_study(
    name: str, truths: dict, resident_count: int, epsilon: float, seed: int
) -> list[Outcome]:
    survey, reference = load_specification(name)
    generator, text = np.random.default_rng(seed), survey.format_model()
    sample, holdout = generator.integers(reference.respondent_count, size=(2, resident_count))
    fit = fit_privately(text, create_nodes(name, FitTask(text), sample), epsilon, seed)
    outcomes, scale = [], resident_count / (COPY_COUNT * reference.respondent_count)
    for kind, task in create_tasks(name, fit).items():
        nodes = create_nodes(name, task, holdout if kind == "validate" else sample)
        rows = compute_rows(task, nodes, epsilon, int(generator.integers(2**31)))
        for key, truth in truths[kind].items():
            statistic = "term" if kind == "screen" else get_prefix(key)
            truth *= scale if statistic in ("residents", "trips") else 1
            row = rows.get(key, ResultRow(key, (), None))
            row = msgspec.structs.replace(row, name=f"{name} {key}")
            outcomes.append(Outcome(kind, statistic, row, truth, truth))
    return outcomes


def main() -> None:
    arguments, all_outcomes = create_parser(__doc__).parse_args(), []
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    with ProcessPoolExecutor(arguments.processes) as executor:
        for name in SETTINGS:
            settings = compute_truths(name), arguments.residents, arguments.epsilon
            studies = executor.map(partial(run_study, name, *settings), seeds)
            outcomes = [item for study in studies for item in study]
            print(f"{name}\n{format_coverage(outcomes)}\n", flush=True)
            all_outcomes += outcomes
    print(f"all surveys\n{format_coverage(all_outcomes)}")


if __name__ == "__main__":
    main()
