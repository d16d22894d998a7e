"""Times one node's share of a query on one core, beside the multiply-add limit and xlogit.

    python benchmarks/kernel.py [--xlogit-python PYTHON] [--avx2]

PYTHON is an interpreter that has xlogit installed. Each timing of the kernel alternates with one of
the limit, so that both see the same clock rate and neighbours. Times are thread CPU time.
"""

import argparse
import dataclasses
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numba
import numpy as np

from choiceledger.model.design import build_design, build_terms
from choiceledger.model.diaries import Diaries
from choiceledger.model.kernel.simd import (
    HAS_AVX512,
    LANE_COUNT,
    get_pointers,
    load_tile,
    store_tile,
)
from choiceledger.model.kernel.workspace import (
    WIDTH,
    Workspace,
    allocate_workspace,
    build_layout,
)
from choiceledger.model.likelihood import LikelihoodEvaluator
from choiceledger.model.specification import Model, parse_model
from choiceledger.simulation.populations import PRESETS, generate_population

RESIDENT_COUNT = 200
TRIP_COUNT = 30_000
XLOGIT_DRAW_COUNT = 500
CHAIN_LENGTH = 100_000
# Independent chains: enough to cover the latency, and few enough to stay in registers.
CHAIN_COUNT = 16 if HAS_AVX512 else 6
# The range reduction takes 2, the polynomial 5 and the scaling 1.
EXP_OPERATION_COUNT = 8
EXP2_OPERATION_COUNT = 5


class Case(NamedTuple):
    candidate_count: int = WIDTH
    draw_count: int = 16
    # The standard deviation of each parameter of the incumbent, from query to query. The default
    # is as in the last queries of a fit.
    incumbent_scatter: float = 0.0015
    exact: bool = False


CASES = (
    Case(),
    Case(candidate_count=42),
    Case(incumbent_scatter=0.05),
    Case(draw_count=64),
    Case(draw_count=256),
    Case(exact=True),
)

# xlogit's lognormal coefficients are positive, so the caller negates their attributes.
XLOGIT_PROGRAM = """
import sys, time, numpy as np, xlogit
data, draw_count = np.load(sys.argv[1]), int(sys.argv[2])
trip_count, alternative_count, coefficient_count = data["attributes"].shape
names = [str(index) for index in range(coefficient_count)]
durations = []

class TimedModel(xlogit.MixedLogit):
    def _loglik_gradient(self, *arguments, **options):
        for _ in range(3):
            started = time.thread_time()
            super()._loglik_gradient(*arguments[:9], return_gradient=False)
            durations.append(time.thread_time() - started)
        print(min(durations))
        sys.exit()

TimedModel().fit(
    data["attributes"].reshape(-1, coefficient_count),
    (data["chosen"][:, None] == np.arange(alternative_count)).ravel(),
    names,
    np.tile(np.arange(alternative_count), trip_count),
    np.repeat(np.arange(trip_count), alternative_count),
    {names[index]: "ln" if sign else "n" for index, sign in enumerate(data["signs"])},
    avail=data["available"].ravel(),
    panels=np.repeat(data["rows"], alternative_count),
    n_draws=draw_count,
    mnl_init=False,
    verbose=0,
)
"""


@numba.njit
def run_multiply_add_chains(work: Workspace) -> None:
    values = get_pointers(work).products
    chains, factor = load_tile(values, CHAIN_COUNT, LANE_COUNT), load_tile(values, 1, 0)
    for _ in range(CHAIN_LENGTH):
        chains = chains * factor + factor
    store_tile(values, LANE_COUNT, chains)


def measure_seconds(function: Callable[[], object]) -> float:
    started = time.thread_time()
    function()
    return time.thread_time() - started


def count_operations(model: Model, diaries: Diaries, case: Case) -> tuple[float, float]:
    """Return the multiply-adds per trip of the innermost loop, and of the whole method.

    Work that the kernel usually skips does not count: constant terms, and finding the mode.
    """
    terms, alternative_count = build_terms(model), len(model.alternatives)
    design, candidate_count, draw_count = build_design(model, diaries), *case[:2]
    is_varying = np.isnan(design.find_constant_attributes(terms))
    varying_term_count = np.average(is_varying.sum(axis=1), weights=np.diff(design.offsets))
    random_term_count = int((terms.coefficients < terms.random_count).sum())
    innermost = alternative_count * candidate_count * draw_count
    per_candidate = varying_term_count + (alternative_count - 1) * EXP2_OPERATION_COUNT
    per_draw = 2 * random_term_count + alternative_count * (EXP_OPERATION_COUNT + 1)
    # Per resident, candidate and draw: a triangular solve, a quadratic form and the weight.
    exp_count = 1 + np.count_nonzero(terms.exponential_signs)
    per_weight = terms.random_count * (terms.random_count + 4) + exp_count * EXP_OPERATION_COUNT
    weights = per_weight * candidate_count * draw_count * RESIDENT_COUNT / TRIP_COUNT
    total = innermost + per_candidate * candidate_count + per_draw * draw_count + weights
    return innermost, float(total)


def measure_xlogit_rate(python: str, model: Model, diaries: Diaries) -> float:
    """Return xlogit's trip-draw evaluations per second, without gradients."""
    terms, design = build_terms(model), build_design(model, diaries)
    attributes = np.zeros((diaries.trip_count, len(model.alternatives), terms.coefficient_count))
    attributes[:, terms.alternatives, terms.coefficients] = design.features[terms.features].T
    attributes[..., np.flatnonzero(terms.exponential_signs < 0)] *= -1
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "trips.npz"
        np.savez(
            path,
            attributes=attributes[..., :-1],
            chosen=design.chosen,
            available=design.available.T.astype(int),
            rows=np.repeat(np.arange(RESIDENT_COUNT), np.diff(design.offsets)),
            signs=terms.exponential_signs,
        )
        command = [python, "-W", "ignore", "-c", XLOGIT_PROGRAM, str(path), str(XLOGIT_DRAW_COUNT)]
        environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
        seconds = float(subprocess.check_output(command, env=environment))
    return diaries.trip_count * XLOGIT_DRAW_COUNT / seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--xlogit-python")
    parser.add_argument("--avx2", action="store_true", help="compile without AVX-512")
    parser.add_argument("--repeats", type=int, default=50)
    arguments = parser.parse_args()
    if arguments.avx2 and "NUMBA_CPU_NAME" not in os.environ:
        target = {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": "+avx2,+fma"}
        os.execve(sys.executable, [sys.executable, *sys.argv], os.environ | target)

    spec = dataclasses.replace(
        PRESETS["metro"], resident_count=RESIDENT_COUNT, node_count=1, trip_count=TRIP_COUNT
    )
    model, diaries = parse_model(spec.model_text), generate_population(spec, seed=1)[1]
    generator = np.random.default_rng(1)
    evaluator = LikelihoodEvaluator(model, diaries, generator)
    truth = np.array([spec.truth[name] for name in model.parameter_names])
    candidates = truth + 0.01 * generator.standard_normal((WIDTH, len(truth)))
    work = allocate_workspace(build_layout(build_terms(model), len(model.alternatives)), 16)
    xlogit_rate = arguments.xlogit_python and measure_xlogit_rate(
        arguments.xlogit_python, model, diaries
    )

    for case in CASES:

        def score_candidates(case: Case = case) -> None:
            shift = generator.normal(0, case.incumbent_scatter, len(truth))
            evaluator.score_candidates(
                candidates[: case.candidate_count] + shift,
                np.arange(RESIDENT_COUNT),
                case.draw_count,
                exact=case.exact,
            )

        functions = (score_candidates, lambda: run_multiply_add_chains(work))
        durations = [list(map(measure_seconds, functions)) for _ in range(arguments.repeats + 1)]
        seconds, chain_seconds = np.median(durations[1:], axis=0)
        limit = CHAIN_LENGTH * CHAIN_COUNT * LANE_COUNT / chain_seconds
        rate = TRIP_COUNT * case.candidate_count * case.draw_count / seconds
        result = case._asdict() | {
            "median_ms": round(1e3 * seconds, 2),
            "slowest_ms": round(1e3 * np.max(durations[1:], axis=0)[0], 2),
            "billion_evaluations_per_second": round(rate / 1e9, 2),
            "limit_billion_multiply_adds_per_second": round(limit / 1e9),
        }
        if not case.exact:
            shares = np.array(count_operations(model, diaries, case)) * TRIP_COUNT / seconds / limit
            result["innermost_share_of_limit"], result["total_share_of_limit"] = shares.round(2)
        if xlogit_rate:
            result["ratio_to_xlogit"] = round(rate / xlogit_rate)
            result["xlogit_million_evaluations_per_second"] = round(xlogit_rate / 1e6, 1)
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
