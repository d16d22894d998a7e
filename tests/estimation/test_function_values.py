"""The default fit needs only log-likelihoods, and moves only by the Metropolis rule."""

from dataclasses import replace

import numpy as np
import pytest
from scipy import optimize, special

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.populations import CASES
from choiceledger.estimation.measurement.candidates import derive_candidates, replace_candidates
from choiceledger.estimation.measurement.measurements import measure_move
from choiceledger.estimation.measurement.resident_statistics import (
    FitVectorSource,
    ResidentStatistics,
)
from choiceledger.estimation.measurement.stencils import create_stencil
from choiceledger.estimation.search import optimizer
from choiceledger.estimation.task import FitTask
from choiceledger.likelihood.interface import LogLikelihoods
from choiceledger.model.data.diaries import Diaries
from choiceledger.queries.records import CANDIDATE_COUNT
from choiceledger.simulation.synthetic.populations import generate_population
from choiceledger.tasks.fit import handler as fitting
from tests.estimation.binary_logits import (
    LOGIT_TASK,
    LOGIT_TRUTH,
    TRIP_COUNT,
    fit_pooled_logit,
    generate_binary_diaries,
)


class Probit:
    def __init__(self, diaries):
        columns, count = diaries.columns, diaries.resident_count
        attributes = np.column_stack([columns[name] for name in ("one", "time", "cost")])
        signs = 2 * columns["choice"][:, None] - 1
        self.attributes = (signs * attributes).reshape(count, TRIP_COUNT, 3)
        self.trip_counts, self.weights = np.full(count, TRIP_COUNT), np.ones(count)
        self.skipped_trip_counts = self.filtered_trip_counts = np.zeros(count, int)
        self.null_log_likelihoods = -np.log(2) * self.trip_counts
        self.perturbation = 0

    def score_candidates(
        self, candidates, rows, draw_count=16, anchors=(), needs_second_order=True
    ):
        values = special.log_ndtr(self.attributes[rows] @ candidates.T).sum(axis=1)
        values += self.perturbation
        return LogLikelihoods(values - values[:, :1], values[:, 0])


@pytest.fixture(scope="module")
def probit_job():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(fitting, "create_likelihood", lambda _, diaries, __: Probit(diaries))
        return run_job(LOGIT_TASK, generate_binary_diaries(), 8.0, 0)


def test_probit_is_fitted_from_its_log_likelihood_alone(probit_job):
    attributes = Probit(generate_binary_diaries()).attributes

    def compute_values(parameters):
        return special.log_ndtr(attributes @ parameters).sum(axis=1)

    expected = optimize.minimize(lambda item: -compute_values(item).mean(), np.zeros(3)).x
    scores = optimize.approx_fprime(expected, compute_values)
    errors = np.sqrt(np.diag(np.linalg.inv(scores.T @ scores)))
    assert probit_job.estimate.converged
    assert np.abs((probit_job.parameters - expected) / errors).max() < 0.6
    assert probit_job.standard_errors == pytest.approx(errors, rel=0.15)


def test_every_iteration_has_64_distinct_candidates(probit_job):
    for step in probit_job.steps:
        assert len(np.unique(step.plan.get_candidates(), axis=0)) == CANDIDATE_COUNT


def test_iterations_of_a_joint_query_share_only_the_incumbent():
    spec = replace(CASES["town"], resident_count=1500, node_count=1, trip_count=15_000)
    steps = run_job(FitTask(spec.model_text, 8), generate_population(spec, 0)[1], 8.0, 0).steps
    plans = [step.plan for step in steps if step.plan.iteration_count > 1]
    assert len(plans) > 3
    for plan in plans:
        candidates = derive_candidates(plan)
        assert len(candidates) == 1 + (CANDIDATE_COUNT - 1) * plan.iteration_count
        assert len(np.unique(candidates, axis=0)) == len(candidates)
        assert (candidates[:CANDIDATE_COUNT] == plan.get_candidates()[:CANDIDATE_COUNT]).all()
        bent = candidates + np.eye(plan.parameter_count)[0] * candidates**2
        assert derive_candidates(replace_candidates(plan, bent)) == pytest.approx(bent, 1e-6)


def test_every_candidate_affects_a_released_word(probit_job):
    probit, rows = Probit(generate_binary_diaries()), np.arange(40)
    # The ends of a grid matter only to residents with extreme attributes.
    probit.attributes[rows] *= np.geomspace(1e-4, 1, len(rows))[:, None, None]
    source = FitVectorSource(probit, ResidentStatistics)
    for step in probit_job.steps:
        probit.perturbation = 0
        expected = np.asarray(source.compute_vectors(step.plan, rows))
        for probit.perturbation in 1e-3 * np.eye(CANDIDATE_COUNT):
            assert np.abs(source.compute_vectors(step.plan, rows) - expected).max() > 1e-9


def test_every_move_is_decided_by_its_released_gain(probit_job):
    steps = [step for step in probit_job.steps if step.plan.moves]
    assert len(steps) > 5
    probit = Probit(generate_binary_diaries())
    for step in steps:
        (move,) = step.plan.moves
        values = probit.score_candidates(step.plan.get_candidates()[:2].astype(float), slice(None))
        expected_gain = step.cohort_size * values.differences[:, 1].mean()
        error = move.gain_scale * step.sums[move.word_index] - expected_gain
        assert move.gain_scale > 0
        assert abs(error) < 2.5 * step.plan.temperature + abs(expected_gain) / 10


@pytest.mark.parametrize("seed", range(3))
def test_planted_bad_move_is_rejected(monkeypatch, seed):
    offsets = iter([0, 9])

    def measure_planted_move(session, scales, point, *arguments):
        return measure_move(session, scales, point + next(offsets, 0), *arguments)

    monkeypatch.setattr(optimizer, "measure_move", measure_planted_move)
    result = run_job(LOGIT_TASK, generate_binary_diaries(), 3.0, seed)
    (bad_step,) = (
        step for step in result.steps if step.plan.moves and step.plan.get_candidates()[1, 0] > 5
    )
    assert bad_step.accepted_index == 0
    assert result.estimate.converged
    assert result.parameters == pytest.approx(list(LOGIT_TRUTH.values()), abs=0.06)


def test_long_fit_tests_moves_throughout():
    result = run_job(FitTask(LOGIT_TASK.model_text, 400), generate_binary_diaries(), 3.0, 0)
    indices = np.flatnonzero([bool(step.plan.moves) for step in result.steps])
    assert result.estimate.converged
    assert np.diff(indices, prepend=0, append=400).max() <= 20


def test_rho_squared_agrees_with_the_reported_log_likelihoods():
    statistics = run_job(LOGIT_TASK, generate_binary_diaries(), 1.0, 0).estimate.statistics
    ratio = statistics["log_likelihood"][0] / statistics["null_log_likelihood"][0]
    assert statistics["rho_squared"][0] == pytest.approx(1 - ratio)


def test_rho_squared_includes_residents_whose_only_trip_is_badly_predicted():
    generator = np.random.default_rng(0)
    times, costs = generator.normal(size=(2, 25_000))
    choices = 1.0 * (0.3 - 3 * times - costs + generator.logistic(size=len(times)) > 0)
    diaries = Diaries(np.arange(len(times) + 1), {"choice": choices, "time": times, "cost": costs})
    pooled = fit_pooled_logit(diaries)
    results = [run_job(LOGIT_TASK, diaries, 1.0, seed) for seed in range(10)]
    values, noises = np.transpose([item.estimate.statistics["rho_squared"] for item in results])
    errors = values - (1 - pooled.log_likelihood / pooled.null_log_likelihood)
    assert np.sqrt(np.mean(np.square(errors / noises))) < 2
    assert noises.max() < 0.1


@pytest.mark.parametrize("centre_index", [0, 1])
@pytest.mark.parametrize("size", [1, 2, 9, 10, 18, 40, 63, 128])
def test_second_differences_recover_a_quadratic(size, centre_index):
    generator = np.random.default_rng(size)
    gradient, root = generator.normal(size=size), generator.normal(size=(size, size))
    matrix, stencil = root + root.T, create_stencil("second_differences", size, centre_index)
    offsets = stencil.offsets
    assert len(np.unique(offsets, axis=0)) == len(offsets) and offsets.any(axis=1).all()
    assert (centre_index + len(offsets)) % (CANDIDATE_COUNT - 1) == 0
    gains = offsets @ gradient - np.vecdot(offsets @ matrix, offsets) / 2
    [entries] = stencil.compute_second_differences(gains[None])
    assert entries == pytest.approx(matrix[np.tril_indices(size)])
    assert gains @ stencil.first_difference_weights == pytest.approx(gradient)
