"""Times one node's share of a query on one core, beside the multiply-add limit and xlogit.

    python benchmarks/kernel.py [--xlogit-python PYTHON] [--avx2]

PYTHON is an interpreter that has xlogit installed. Each timing of the kernel alternates with one of
the limit, so that both see the same clock rate and neighbours.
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
            started = time.perf_counter()
            super()._loglik_gradient(*arguments[:9], return_gradient=False)
            durations.append(time.perf_counter() - started)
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
    started = time.perf_counter()
    function()
    return time.perf_counter() - started


def count_operations(model: Model, draw_count: int) -> tuple[int, int]:
    """Return the multiply-adds per trip of the innermost loop, and of the whole method."""
    terms, alternative_count = build_terms(model), len(model.alternatives)
    term_count = len(terms.coefficients)
    random_term_count = int((terms.coefficients < terms.random_count).sum())
    innermost = alternative_count * WIDTH * draw_count
    per_candidate = term_count + (alternative_count - 1) * EXP_OPERATION_COUNT
    per_draw = 2 * random_term_count + alternative_count * (EXP_OPERATION_COUNT + 1)
    expansion = term_count * (terms.random_count + 2) + alternative_count * EXP_OPERATION_COUNT
    # Per resident, candidate and draw: a triangular solve, a quadratic form and the weight.
    exp_count = 1 + np.count_nonzero(terms.exponential_signs)
    per_weight = terms.random_count * (terms.random_count + 4) + exp_count * EXP_OPERATION_COUNT
    weights = int(per_weight) * WIDTH * draw_count * RESIDENT_COUNT // TRIP_COUNT
    return (
        innermost,
        innermost + per_candidate * WIDTH + per_draw * draw_count + expansion + weights,
    )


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

    for draw_count, exact in ((16, False), (64, False), (256, False), (16, True)):

        def score_candidates(draw_count: int = draw_count, exact: bool = exact) -> None:
            evaluator.score_candidates(
                candidates, np.arange(RESIDENT_COUNT), draw_count, exact=exact
            )

        functions = (score_candidates, lambda: run_multiply_add_chains(work))
        durations = [list(map(measure_seconds, functions)) for _ in range(arguments.repeats + 1)]
        seconds, chain_seconds = np.median(durations[1:], axis=0)
        limit = CHAIN_LENGTH * CHAIN_COUNT * LANE_COUNT / chain_seconds
        rate = TRIP_COUNT * WIDTH * draw_count / seconds
        result = {
            "draw_count": draw_count,
            "exact": exact,
            "median_ms": round(1e3 * seconds, 2),
            "slowest_ms": round(1e3 * np.max(durations[1:], axis=0)[0], 2),
            "billion_evaluations_per_second": round(rate / 1e9, 2),
            "limit_billion_multiply_adds_per_second": round(limit / 1e9),
        }
        if not exact:
            shares = np.array(count_operations(model, draw_count)) * TRIP_COUNT / seconds / limit
            result["innermost_share_of_limit"], result["total_share_of_limit"] = shares.round(2)
        if xlogit_rate:
            result["ratio_to_xlogit"] = round(rate / xlogit_rate)
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
