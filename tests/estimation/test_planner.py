"""The planner's contract with the ledger and with the nodes."""

import math
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from benchmarks.accuracy.harness import InProcessNodes, run_job
from benchmarks.cases.populations import CASES
from choiceledger.estimation.measurement.statistics import decode_statistic
from choiceledger.estimation.task import FitTask
from choiceledger.model.specification import ModelError
from choiceledger.privacy.units import QUANTIZED_NORM
from choiceledger.queries.blocks import decode_blocks
from choiceledger.queries.records import CANDIDATE_COUNT, JobContext, StepResult
from choiceledger.simulation.synthetic.populations import generate_population
from choiceledger.tasks.registry import create_planner, describe_task, forecast_precision
from choiceledger.tasks.resident_vectors import create_vector_source

SPEC = replace(CASES["small"], resident_count=1000, trip_count=6000)
TASK = FitTask(SPEC.model_text)


@pytest.fixture(scope="module")
def diaries():
    return generate_population(SPEC, 0)[1]


@pytest.fixture(scope="module")
def job(diaries):
    return run_job(TASK, diaries, 20.0, 0)


def test_replay_reproduces_every_query_and_the_estimate(job):
    planner = create_planner(TASK, job.context)
    remaining_units = job.context.rho_units
    for step in job.steps:
        assert planner.propose_query(remaining_units) == step.plan
        assert planner.propose_query(remaining_units) == step.plan
        estimate = planner.record_result(step)
        remaining_units = step.remaining_rho_units
    assert estimate == job.estimate


def test_replay_does_not_amplify_rounding(job):
    planner = create_planner(TASK, job.context)
    for step in job.steps:
        estimate = planner.record_result(replace(step, sums=step.sums * (1 + 1e-13)))
    assert estimate.standard_errors == pytest.approx(job.estimate.standard_errors, rel=1e-6)


def test_replay_follows_a_leader_whose_eigenvectors_had_other_signs(job, monkeypatch):
    decompose = np.linalg.eigh

    def decompose_with_other_signs(matrix):
        values, vectors = decompose(matrix)
        return values, vectors * (-1) ** np.arange(len(values))

    monkeypatch.setattr(np.linalg, "eigh", decompose_with_other_signs)
    planner = create_planner(TASK, job.context)
    for step in job.steps:
        estimate = planner.record_result(step)
    assert estimate.standard_errors == pytest.approx(job.estimate.standard_errors, rel=1e-6)


def test_fit_continues_after_a_leader_took_another_branch(job, diaries):
    result = run_job(TASK, diaries, 20.0, 0, earlier_steps=[job.steps[0], *job.steps[2:5]])
    assert result.estimate.converged
    assert np.abs((result.parameters - job.parameters) / job.standard_errors).max() < 2


@pytest.mark.parametrize("block_name", [b"unit_histograms", b"log_likelihoods"])
def test_numerical_error_is_logged_and_reported(job, caplog, block_name):
    """These are the first and the last release that a fit reads."""
    step_index = [block_name in step.plan.statistic for step in job.steps].index(True)
    planner = create_planner(TASK, job.context)
    for step in job.steps[:step_index]:
        assert planner.record_result(step).progress < 1
    step = job.steps[step_index]
    estimate = planner.record_result(replace(step, sums=step.sums * 1e300))
    for step in job.steps[step_index + 1 :]:
        estimate = estimate if estimate.progress == 1 else planner.record_result(step)
    assert estimate.progress == 1 and not estimate.converged
    assert estimate.warnings[0].startswith("stopped by a numerical error")
    assert "FloatingPointError" in caplog.text


@pytest.mark.parametrize("iteration_count", [None, 60])
def test_search_starts_anew_after_steps_of_another_release(job, diaries, iteration_count):
    task = FitTask(TASK.model_text, iteration_count)
    statistic = msgspec.msgpack.encode({"type": "probe/1"})
    old_steps = [
        replace(step, plan=msgspec.structs.replace(step.plan, statistic=statistic))
        for step in job.steps[:4]
    ]
    result = run_job(task, diaries, 20.0, 0, earlier_steps=old_steps)
    incumbent = old_steps[-1].plan.get_candidates()[old_steps[-1].accepted_index]
    assert result.steps[4].plan.get_candidates()[0].tobytes() == incumbent.tobytes()
    assert result.estimate.converged
    assert len(result.steps) == (iteration_count or len(result.steps))
    assert np.abs((result.parameters - job.parameters) / job.standard_errors).max() < 2


def test_queries_meet_the_ledgers_rules(job):
    incumbent = job.steps[0].plan.get_candidates()[0]
    is_stddev = [name.endswith((".sd", ".sigma")) for name in job.parameter_names]
    for step in job.steps:
        candidates = step.plan.get_candidates()
        assert len(candidates) <= CANDIDATE_COUNT
        assert candidates[0].tobytes() == incumbent.tobytes()
        assert candidates[: 1 + len(step.plan.moves), is_stddev].min() >= 0
        incumbent = candidates[step.accepted_index]


def test_vectors_need_no_further_clipping(job, diaries):
    source = create_vector_source(TASK, diaries, np.random.default_rng(0))
    for step in job.steps:
        vectors = source.compute_vectors(step.plan, np.arange(200))
        assert vectors.shape == (200, step.plan.word_count)
        assert np.linalg.norm(vectors, axis=1).max() <= step.plan.clip_norm * (1 + 1e-9)
        assert source.compute_vectors(step.plan, np.arange(0)).shape == (0, step.plan.word_count)


def test_outer_products_and_hessians_agree_for_a_correct_model(job, diaries):
    """The information identity checks the two matrices against each other."""
    steps = 2 * [next(item for item in job.steps if not item.plan.is_search)]
    nodes, diagonals = InProcessNodes(TASK, [diaries], 0), []
    for step, name in zip(steps, ("score_outer_product", "hessian"), strict=True):
        sums = nodes.sum_vectors(step.plan, np.arange(step.cohort_size)) / QUANTIZED_NORM
        blocks = decode_statistic(step.plan.statistic).blocks
        release = decode_blocks(blocks, replace(step, sums=sums))[name]
        entries = release.sum_layers()[0]
        diagonals.append(entries[np.equal(*np.tril_indices(len(job.parameters)))])
    scales = decode_statistic(steps[0].plan.statistic).score_scales
    assert np.mean(diagonals[0] * np.square(scales)) == pytest.approx(diagonals[1].mean(), abs=0.2)


@pytest.mark.parametrize("seed", range(24))
def test_arbitrary_sums_and_voided_queries_end_the_job_within_its_budget(seed):
    generator = np.random.default_rng(seed)
    remaining_units, cohort_size = int(10 ** generator.uniform(0, 17)), 5000
    planner = create_planner(TASK, JobContext(seed, remaining_units, seed % 2 * cohort_size, 1.3))
    progress = 0.0
    for _ in range(200):
        plan = planner.propose_query(remaining_units)
        assert 0 < plan.rho_units <= remaining_units
        assert np.isfinite(plan.get_candidates()).all()
        assert 0 <= plan.temperature < math.inf
        remaining_units -= plan.rho_units
        if remaining_units and generator.random() < 0.1:
            continue
        sums = generator.normal(seed % 3 - 1, 1, plan.word_count)
        sums *= cohort_size * generator.random() ** (seed % 5) / np.linalg.norm(sums)
        accepted_index = generator.integers(1 + len(plan.moves))
        result = StepResult(plan, cohort_size, sums, 1.0, accepted_index, remaining_units)
        estimate = planner.record_result(result)
        assert estimate.progress >= progress
        assert all(error is None or math.isfinite(error) for error in estimate.standard_errors)
        progress = estimate.progress
        if progress == 1:
            break
    assert progress == 1
    assert not estimate.converged


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"iteration_count": 0}, "iterations=0"),
        ({"iteration_count": 10_001}, "iterations=10001"),
        ({"start_values": {"b_cost": math.nan}}, "'b_cost'"),
        ({"start_values": {"b_cost": 1.0}, "start_covariance": bytes(7)}, "7 bytes"),
    ],
)
def test_invalid_task_is_refused(fields, message):
    with pytest.raises(ModelError, match=message):
        describe_task(msgspec.structs.replace(TASK, **fields))


def test_forecast_improves_with_residents_and_budget():
    ratios = [
        forecast_precision(TASK, JobContext(0, rho_units, resident_count, 1.3)).noise_ratio
        for rho_units, resident_count in [(0, 0), (10**8, 6000), (10**8, 60_000), (10**9, 60_000)]
    ]
    assert ratios == sorted(ratios, reverse=True)
    assert math.isfinite(ratios[0])
