"""Hard integrals with reference values, and the kernel's errors on them."""

import itertools
import json
from dataclasses import dataclass, replace

import numpy as np
import pandas as pd
import pytest

from benchmarks.cases.oracle import Problem, Taste
from benchmarks.cases.quadrature import create_integrator, expand_by_quadrature
from benchmarks.cases.surveys import DATA_DIRECTORY, SURVEY_OPTIMA
from choiceledger.likelihood.kernel_evaluator import MAX_DRAW_COUNT, Expansion, LikelihoodEvaluator
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.formulas import compute_sandwich_covariance
from choiceledger.model.specification import Model, parse_model
from choiceledger.simulation.synthetic.populations import PRESETS, generate_population

RESIDENT_COUNT = 400_000
# Calls alternate with a centre this many standard errors away, at RESIDENT_COUNT residents.
MOVE_LENGTH = 30
# Whitened lengths of the probes for first and for second differences.
SCORE_STEP, HESSIAN_STEP = 0.002, 0.005


@dataclass(frozen=True)
class Case:
    """point_counts is the quadrature's grid. Without one, the reference is many more draws."""

    model: Model
    diaries: Diaries
    centre: np.ndarray
    point_counts: tuple[int, ...] | None
    reference_call_count: int = 1  # More if the default is already near MAX_DRAW_COUNT.


@dataclass(frozen=True)
class Errors:
    """Errors of the estimate that one Newton step gives. Scalars are the worst parameter's."""

    biases: np.ndarray  # In sampling standard errors at RESIDENT_COUNT residents.
    bias_errors: np.ndarray  # The standard errors of that measurement.
    variance: float  # Simulation variance over sampling variance.
    hessian_error: float  # Of the mean Hessian, relative, in the worst direction.
    hessian_noise: float  # Of one resident's whitened Hessian, relative to the identity's norm.
    standard_error_error: float  # Relative.


def create_synthetic_case(tastes, trip_counts, point_counts) -> Case:
    problem = Problem(tastes, trip_counts)
    return Case(problem.model, problem.diaries, problem.truth, point_counts)


def create_travel_case(distributions, centre, shape, point_counts, no_path_share=0.0) -> Case:
    """shape is (resident count, trips each). Transit is never chosen where it has no path."""
    names = ["b_time", "b_cost", "asc_transit", "asc_walk"]
    tables = {name: f'distribution = "{kind}"' for name, kind in distributions.items()}
    model = parse_model(
        'choice = "choice"\n[parameters]\n'
        + "".join(f"{name} = {{{tables.get(name, '')}}}\n" for name in names)
        + """[alternatives]
        0.utility = "b_time * time0 + b_cost * cost0"
        1.utility = "asc_transit + b_time * time1 + b_cost * cost1"
        2.utility = "asc_walk + b_time * time2"
        """
    )
    generator, size = np.random.default_rng(0), (shape[0] * shape[1], 3)
    times = generator.uniform([5, 10, 10], [40, 50, 80], size)
    costs = generator.uniform([1, 1, 0], [8, 4, 0], size)
    utilities, values = generator.gumbel(size=size), iter(centre)
    for item, attribute in zip(model.coefficients, (times, costs, *np.eye(3)[1:]), strict=True):
        latents = generator.normal(next(values), next(values) if item.distribution else 0, shape[0])
        tastes = item.exponential_sign * np.exp(latents) if item.exponential_sign else latents
        utilities += tastes.repeat(shape[1])[:, None] * attribute
    has_no_path = generator.random(size[0]) < no_path_share
    times[has_no_path, 1], utilities[has_no_path, 1] = 99_999, -np.inf
    columns = {"choice": utilities.argmax(axis=1).astype(float)}
    for j in range(3):
        columns |= {f"time{j}": times[:, j], f"cost{j}": costs[:, j]}
    diaries = Diaries(np.arange(shape[0] + 1) * shape[1], columns)
    return Case(model, diaries, np.array(centre), point_counts)


def create_filtered_case() -> Case:
    """Only 6 of 150 stored trips are usable, so skewed posteriors get a long diary's draws."""
    distributions = dict.fromkeys(("b_time", "asc_transit", "asc_walk"), "normal")
    case = create_travel_case(distributions, [-0.1, 0.06, -0.3, -0.4, 3, 0.5, 4], (300, 150), None)
    case.diaries.columns["choice"].reshape(300, 150)[:, 6:] = np.nan
    return case


def create_preset_case(name, resident_count, mean_trip_count) -> Case:
    trip_count = resident_count * mean_trip_count
    spec = replace(
        PRESETS[name], resident_count=resident_count, node_count=1, trip_count=trip_count
    )
    model = parse_model(spec.model_text)
    centre = np.array([spec.truth[name] for name in model.parameter_names])
    return Case(model, generate_population(spec, seed=1)[1], centre, None)


def load_survey_case(name, point_counts) -> Case:
    survey = SURVEY_OPTIMA[name]
    centre = np.array([values[0] for values in survey.parameters.values()])
    return Case(parse_model(survey.text), survey.read_diaries(), centre, point_counts)


def load_swissmetro_lognormal_case() -> Case:
    survey = SURVEY_OPTIMA["S1"]
    text = survey.text.replace("b_cost = {", 'b_cost = {distribution = "negative_lognormal"')
    text = text.replace("asc_car = {", 'asc_car = {distribution = "normal"')
    centre = np.array([-0.151, -2.754, 0.167, 1.677, -0.326, 2.634])
    return Case(parse_model(text), survey.read_diaries(), centre, (61, 151))


def load_london_case() -> Case:
    directory = DATA_DIRECTORY / "london"
    if not directory.exists():
        pytest.skip(f"{directory} does not exist")
    model = parse_model((directory / "lognormal.toml").read_text())
    optimum = json.loads((directory / "optima.json").read_text())["lognormal"]
    table = pd.read_csv(directory / "trips.csv.gz").sort_values("household_id", kind="stable")
    offsets = np.append(0, table.groupby("household_id").size().cumsum())
    columns = {name: table[name].to_numpy(float) for name in table}
    centre = np.array([optimum[name][0] for name in model.parameter_names])
    return Case(model, Diaries(offsets, columns), centre, None, reference_call_count=8)


_WIDE_CONSTANTS = dict.fromkeys(("asc_transit", "asc_walk"), "normal"), [-0.06, -0.3, -1, 8, 1, 4]
_NORMAL_TIME = {"b_time": "normal"}, [-0.06, 0.03, -0.3, -0.4, 0.5]
_WIDE = (
    {"b_cost": "negative_lognormal", "asc_transit": "normal", "asc_walk": "normal"},
    [-0.06, -1.2, 2.5, -0.4, 1.5, 0.5, 2.0],
)
CASES = {
    "swissmetro_normal": lambda: load_survey_case("S2", (501,)),
    "swissmetro_lognormal": load_swissmetro_lognormal_case,
    "swissmetro_three_normal": lambda: load_survey_case("S3", None),
    "electricity_six_normal": lambda: load_survey_case("E2", None),
    "london_lognormal": load_london_case,
    "wide_constants": lambda: create_travel_case(*_WIDE_CONSTANTS, (1000, 3), (161, 81)),
    "one_trip": lambda: create_travel_case(*_NORMAL_TIME, (3000, 1), (101,)),
    "no_path": lambda: create_travel_case({}, [-0.06, -0.3, -0.4, 0.5], (200, 8), (), 0.2),
    "no_path_normal": lambda: create_travel_case(*_NORMAL_TIME, (100, 8), (20_001,), 0.2),
    "wide_lognormal": lambda: create_travel_case(*_WIDE, (400, 4), (21, 25, 121)),
    "wide_lognormal_long": lambda: create_travel_case(*_WIDE, (200, 150), None),
    "wide_normal_long": lambda: create_travel_case(
        {"b_time": "normal", "b_cost": "normal"},
        [-0.1, 0.12, -0.6, 0.8, -0.4, 0.5],
        (200, 150),
        None,
    ),
    "filtered": create_filtered_case,
    "very_long": lambda: create_synthetic_case(
        [Taste(0.5, 1.5), Taste(-0.7, 0.9, "negative_lognormal")], [3000] * 30, None
    ),
    "town": lambda: create_preset_case("town", 300, 30),
    "metro": lambda: create_preset_case("metro", 300, 150),
}


def compute_reference(case: Case) -> Expansion:
    if case.point_counts is not None:
        return expand_by_quadrature(case.model, case.diaries, case.centre, case.point_counts)
    evaluator = LikelihoodEvaluator(case.model, case.diaries, np.random.default_rng(1))
    candidates = np.vstack([case.centre, case.centre + np.eye(len(case.centre))])
    rows = np.arange(case.diaries.resident_count)
    results = [
        vars(evaluator.expand_log_likelihoods(candidates, rows, MAX_DRAW_COUNT)).values()
        for _ in range(case.reference_call_count)
    ]
    return Expansion(*(np.mean(values, axis=0) for values in zip(*results, strict=True)))


def expand_by_differences(evaluator, centre, axes, rows, draw_count=16) -> Expansion:
    """Expand along the parameter axes, from central differences along the whitened axes' rows."""

    def compute_differences(steps):
        candidates = centre + np.vstack([0 * centre, steps, -steps])
        result = evaluator.score_candidates(candidates, rows, draw_count, [0] * len(candidates))
        return result.log_likelihoods, *np.split(result.differences[:, 1:], 2, axis=1)

    size = len(centre)
    scores, hessians = np.zeros((len(rows), size)), np.zeros((len(rows), size, size))
    for part in np.array_split(np.arange(size), -(-size // 31)):
        log_likelihoods, forward, backward = compute_differences(SCORE_STEP * axes[part])
        scores[:, part] = (forward - backward) / (2 * SCORE_STEP)
    parts = np.array_split(np.arange(size), -(-size // 4))
    for left, right in itertools.combinations_with_replacement(parts, 2):
        steps = np.vstack([axes[left], axes[right], *(axes[left, None] + axes[right])])
        values = sum(compute_differences(HESSIAN_STEP * steps)[1:]) / (2 * HESSIAN_STEP**2)
        first, second, both = np.split(values, [len(left), len(left) + len(right)], axis=1)
        block = first[:, :, None] + second[:, None] - both.reshape(-1, len(left), len(right))
        hessians[:, left[:, None], right] = hessians[:, right, left[:, None]] = block
    inverse = np.linalg.inv(axes)
    return Expansion(log_likelihoods, scores @ inverse.T, inverse @ hessians @ inverse.T)


def measure_errors(
    case: Case,
    repeat_count: int,
    draw_count: int = 16,
    hessian_draw_count: int = MAX_DRAW_COUNT,
    uses_differences: bool = False,
) -> Errors:
    """Measure the first call at the case's centre after each of repeat_count moves."""
    expected, rows = compute_reference(case), np.arange(case.diaries.resident_count)
    hessian = expected.negative_hessians.mean(axis=0, dtype=float)
    whitening = np.linalg.inv(np.linalg.cholesky(hessian))
    candidates = np.vstack([case.centre, case.centre + np.eye(len(hessian))])
    move = whitening.sum(axis=0) * MOVE_LENGTH / np.sqrt(RESIDENT_COUNT * len(hessian))
    evaluator = LikelihoodEvaluator(case.model, case.diaries, np.random.default_rng(0))
    scores, mean_hessian, squared_noise = [], 0, 0
    for _ in range(repeat_count):
        evaluator.score_candidates(candidates[:1] + move, rows, draw_count)
        if uses_differences:
            result = expand_by_differences(evaluator, case.centre, whitening, rows, draw_count)
        else:
            result = evaluator.expand_log_likelihoods(
                candidates, rows, draw_count, hessian_draw_count
            )
        scores.append(result.scores)
        mean_hessian += result.negative_hessians.mean(axis=0, dtype=float) / repeat_count
        noise = whitening @ (result.negative_hessians - expected.negative_hessians) @ whitening.T
        squared_noise += np.mean(noise**2) * len(hessian) / repeat_count

    def compute_standard_errors(hessian, scores):
        products = scores.T @ scores / len(scores)
        return np.sqrt(np.diag(compute_sandwich_covariance(np.linalg.inv(hessian), products)))

    standard_errors = compute_standard_errors(hessian, expected.scores)
    errors = (np.array(scores) - expected.scores) @ np.linalg.inv(hessian) / standard_errors
    # Residents are independent, and their mean errors include the reference's own.
    means = errors.mean(axis=0) * np.sqrt(RESIDENT_COUNT)
    return Errors(
        means.mean(axis=0),
        means.std(axis=0) / np.sqrt(len(rows)),
        np.mean(errors**2, axis=(0, 1)).max(),
        np.linalg.norm(whitening @ (mean_hessian - hessian) @ whitening.T, 2),
        np.sqrt(squared_noise),
        np.abs(
            compute_standard_errors(mean_hessian, np.vstack(scores)) / standard_errors - 1
        ).max(),
    )


def measure_pair_errors(case: Case) -> tuple[float, float]:
    """Compare a Hessian from pairs with that from single probes at the same draws, both whitened.

    Return the error of its mean, and the root mean square of the residents' relative errors.
    """
    hessian = compute_reference(case).negative_hessians.mean(axis=0, dtype=float)
    rotation = np.linalg.qr(np.random.default_rng(0).normal(size=hessian.shape))[0]
    axes = np.tile(rotation, (2, 1))[: max(len(hessian), 6)] if len(hessian) > 2 else rotation
    axes = HESSIAN_STEP * axes @ np.linalg.inv(np.linalg.cholesky(hessian))
    axes *= np.linspace(1, 0.8, len(axes))[:, None]
    left, right = np.tril_indices(len(axes))
    candidates = case.centre + np.vstack([0 * case.centre, axes, axes[left] + axes[right]])
    rows, results = np.arange(case.diaries.resident_count), []
    # With its axes last, a stencil has no pairs.
    for order in (np.arange(len(candidates)), -np.arange(len(candidates))):
        evaluator = LikelihoodEvaluator(case.model, case.diaries, np.random.default_rng(0))
        values = evaluator.score_candidates(candidates[order], rows, 16, [0] * len(order))
        single, both = np.hsplit(values.differences[:, order][:, 1:], [len(axes)])
        results.append((single[:, left] + single[:, right] - both) / HESSIAN_STEP**2)
    errors, norms = results[0] - results[1], np.maximum(np.linalg.norm(results[1], axis=1), 1)
    relative_errors = np.linalg.norm(errors, axis=1) / norms
    return np.abs(errors.mean(axis=0)).max(), np.mean(relative_errors**2) ** 0.5


def measure_probe_errors(case: Case, repeat_count: int, length: float) -> tuple[float, float]:
    """Return the mean error of a difference, and its standard error, both over length.

    Each is the root mean square over 16 random probes of that whitened length.
    """
    hessian = compute_reference(case).negative_hessians.mean(axis=0, dtype=float)
    steps = np.random.default_rng(0).normal(size=(16, len(hessian)))
    steps *= length / np.linalg.norm(steps, axis=1, keepdims=True)
    probes = case.centre + steps @ np.linalg.inv(np.linalg.cholesky(hessian))
    candidates, rows = np.vstack([case.centre, probes]), np.arange(case.diaries.resident_count)
    integrate = create_integrator(case.model, case.diaries, case.centre, case.point_counts)
    expected = np.array([integrate(candidate).mean() for candidate in candidates])
    evaluator = LikelihoodEvaluator(case.model, case.diaries, np.random.default_rng(0))
    means = [
        evaluator.score_candidates(candidates, rows, 16, [0] * 17).differences.mean(axis=0)
        for _ in range(repeat_count)
    ]
    errors = (means - (expected - expected[0]))[:, 1:] / length
    return np.mean(errors.mean(axis=0) ** 2) ** 0.5, np.mean(
        errors.var(axis=0) / repeat_count
    ) ** 0.5
