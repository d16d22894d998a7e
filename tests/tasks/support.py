"""A binary logit on generated diaries, and a runner for analyses in one process."""

import numpy as np

from benchmarks.accuracy.harness import InProcessNodes, run_job
from benchmarks.cases.surveys import SURVEY_MODELS
from benchmarks.cases.winsorized_ratios import compute_winsorized_means
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model
from choiceledger.queries.records import FittedModel
from choiceledger.queries.results import get_prefix

NOISELESS_EPSILON = 1e9
MODEL_TEXT = """
choice = "choice"
parameters = { asc = {}, b_fare = {} }
alternatives.drive = { code = 0, available = "has_car", utility = "0" }
alternatives.bus = { code = 1, utility = "asc + b_fare * fare" }
"""
FIT = FittedModel(MODEL_TEXT, (1.0, -0.5))
# Without an availability, a job takes no count of the residents who have a choice.
UNRESTRICTED_TEXT = MODEL_TEXT.replace('available = "has_car", ', "")
UNRESTRICTED_FIT = FittedModel(UNRESTRICTED_TEXT, FIT.values)


def create_diaries(trip_counts, seed=0):
    """Residents with long diaries pay higher fares, so clipping them shifts the shares."""
    generator = np.random.default_rng(seed)
    lengths = np.repeat(trip_counts, trip_counts)
    columns = {
        "fare": generator.uniform(0, 2, len(lengths)) + np.log(lengths) / 4,
        "has_car": np.ones(len(lengths)),
        "row": 1.0 * np.repeat(np.arange(len(trip_counts)), trip_counts),
    }
    columns["choice"] = 1.0 * (generator.logistic(size=len(lengths)) < 1 - columns["fare"] / 2)
    return Diaries(np.cumulative_sum(trip_counts, include_initial=True), columns)


def create_fit(model_text, values, covariance):
    triangle = np.asarray(covariance, "<f8")[np.tril_indices(len(values))]
    return FittedModel(model_text, tuple(map(float, values)), covariance=triangle.tobytes())


def get_reference_fit(name):
    reference = SURVEY_MODELS[name]
    names = parse_model(reference.text).parameter_names
    return FittedModel(reference.text, tuple(reference.parameters[key][0] for key in names))


def run_analysis(task, diaries, epsilon=NOISELESS_EPSILON, seed=0):
    return run_job(task, diaries, epsilon, seed, offline_fraction=0).estimate


def run_seeds(task, diaries, seed_count=30, epsilon=1.0):
    nodes = InProcessNodes(task, [diaries], 0)
    return [run_analysis(task, nodes, epsilon, seed) for seed in range(seed_count)]


def compute_coverage(estimates, name, expected):
    rows = [index_rows(estimate)[name] for estimate in estimates]
    return np.mean([row.lower <= expected <= row.upper for row in rows])


def get_cap(estimate, name):
    [table] = [item for item in estimate.tables if name in {row.name for row in item.rows}]
    return table.estimands[get_prefix(name)].cap


def compute_estimand_coverage(estimates, name, compute_expected):
    """compute_expected maps a cap to the exact value of the statistic at that cap."""
    return np.mean(
        [compute_coverage([x], name, compute_expected(get_cap(x, name))) for x in estimates]
    )


def create_mean_oracle(diaries, values, weights=1.0):
    """Return a function of the cap: the winsorized mean of values, or of their last column."""
    return lambda cap: compute_winsorized_means(diaries.offsets, values, cap, weights).ravel()[-1]


def covers_all_residents(row, expected):
    lower, upper = row.all_residents
    return lower < expected < upper


def has_warning(estimate, text):
    return text in " ".join(estimate.warnings)


def index_rows(estimate):
    return {row.name: row for table in estimate.tables for row in table.rows}


def compute_rows(task, diaries, epsilon=NOISELESS_EPSILON, seed=0):
    return index_rows(run_analysis(task, diaries, epsilon, seed))
