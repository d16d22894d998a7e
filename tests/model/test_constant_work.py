"""The likelihood's work must not depend on the values in any diary."""

import platform
import re
import sys

import numba
import numpy as np
import pytest

from benchmarks.cases.oracle import Problem, Taste
from choiceledger.likelihood import kernel_evaluator as likelihood
from choiceledger.likelihood.kernel import batches, simd

PROBLEM = Problem([Taste(-0.6), Taste(0.5, 0.8), Taste(-0.7, 0.5, "lognormal")], [3, 20, 300])
CANDIDATES = PROBLEM.truth + np.eye(6, 5, -1)


def evaluate_diaries(model, diaries):
    evaluator = likelihood.LikelihoodEvaluator(model, diaries, np.random.default_rng(0))
    evaluator.expand_log_likelihoods(CANDIDATES, np.arange(3))
    evaluator.score_candidates(CANDIDATES, np.arange(2))
    for candidates in (CANDIDATES, CANDIDATES * [1, 1, 0, 1, 0]):
        evaluator.score_candidates(candidates, np.arange(3), anchors=[0, 1, 1, 1, 1, 1])
    steps = 1e-3 * np.sin(np.arange(35).reshape(7, 5) ** 2)
    stencil = np.vstack([0 * steps[0], steps, *(steps + row for row in steps)])
    evaluator.score_candidates(PROBLEM.truth + stencil, np.arange(3), anchors=[0] * len(stencil))
    evaluator.expand_log_likelihoods(CANDIDATES[::-1], np.arange(3), 16, 4)


def record_work(diaries, monkeypatch):
    """Return the Python lines that an evaluator runs, and its calls of the compiled kernel."""
    lines, calls = [], []

    def record_line(frame, event, argument):
        if "choiceledger" in frame.f_globals.get("__name__", ""):
            lines.append((frame.f_code.co_name, frame.f_lineno))
        return record_line

    def record_call(*arguments, evaluate_packs=batches.evaluate_packs):
        calls.append(arguments)
        evaluate_packs(*arguments)

    model, previous_tracer = PROBLEM.model, sys.gettrace()
    evaluate_diaries(model, PROBLEM.diaries)  # Fills the caches of public values.
    with monkeypatch.context() as patch:
        patch.setattr(batches, "evaluate_packs", record_call)
        sys.settrace(record_line)
        try:
            evaluate_diaries(model, diaries)
        finally:
            sys.settrace(previous_tracer)
    return lines, calls


def remove_floats(value):
    """Reduce the kernel's arguments to what can steer it: integers and shapes."""
    if isinstance(value, tuple):
        return [remove_floats(item) for item in value]
    value = np.asarray(value)
    return value.shape if value.dtype.kind == "f" else value.tolist()


@pytest.mark.parametrize("value", [np.nan, 1e14, 1e-40, 0.0])
@pytest.mark.parametrize("column", ["choice", "available_1", "x0_0", "x2_1"])
def test_python_lines_and_integer_arguments_are_equal_for_any_values(column, value, monkeypatch):
    diaries = PROBLEM.diaries
    diaries.columns[column][2:] = value
    lines, calls = record_work(diaries, monkeypatch)
    expected_lines, expected_calls = record_work(PROBLEM.diaries, monkeypatch)
    assert len(lines) > 100
    assert lines == expected_lines
    for call, expected_call in zip(calls, expected_calls, strict=True):
        assert remove_floats(call[:2]) == remove_floats(expected_call[:2])


def test_no_float_in_the_compiled_kernel_reaches_a_branch_or_an_address(monkeypatch):
    # Code that came from Numba's cache cannot be inspected.
    function = numba.njit(error_model="numpy")(batches.evaluate_packs.py_func)
    function.compile(tuple(map(numba.typeof, record_work(PROBLEM.diaries, monkeypatch)[1][0])))
    code = function.inspect_llvm(function.signatures[0])
    assert f"fcmp ogt <{likelihood.LANE_COUNT} x float>" in code
    # Every way from a float or a vector to a scalar condition, an integer or a library routine.
    assert not re.findall(
        r".*(?:fcmp [a-z ]*(?:float|double) |fpto[su]i|bitcast (?:<[^>]*>|float|double) \S+ to i"
        rf"|extractelement <{likelihood.LANE_COUNT} x i|llvm\.vector\.reduce).*",
        code,
    )


@pytest.mark.skipif(platform.machine().lower() not in ("x86_64", "amd64"), reason="x86 only")
def test_subnormals_are_flushed_inside_the_kernel_only():
    problem = Problem([Taste(0.0)], [20])
    evaluator = likelihood.LikelihoodEvaluator(
        problem.model, problem.diaries, np.random.default_rng(0)
    )
    expansion = evaluator.expand_log_likelihoods(np.array([[0], [1e-21]]), [0])
    assert expansion.scores[0, 0] != 0
    assert expansion.negative_hessians[0, 0, 0] == 0
    assert np.float32(1e-21) ** 2 > 0


def test_float_mode_is_restored_if_the_kernel_raises(monkeypatch):
    def fail_in_kernel(*_):
        numba.njit(lambda: simd.exchange_float_mode(simd.FLUSH_SUBNORMALS))()
        raise MemoryError

    monkeypatch.setattr(batches, "evaluate_packs", fail_in_kernel)
    with pytest.raises(MemoryError):
        evaluate_diaries(PROBLEM.model, PROBLEM.diaries)
    assert np.float32(1e-21) ** 2 > 0
