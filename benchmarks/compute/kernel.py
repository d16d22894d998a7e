"""Times one node's share of a query on one core, beside the multiply-add limit and xlogit.

    python benchmarks/compute/kernel.py [--xlogit-python PYTHON] [--avx2]

PYTHON is an interpreter that has xlogit installed. Each timing of the kernel alternates with one of
the limit, so that both see the same clock rate and neighbours. Times are thread CPU time.
"""

import argparse
import dataclasses
import functools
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

from choiceledger.likelihood.interface import MAX_SINGLE_DRAW_COUNT
from choiceledger.likelihood.kernel.arrays import (
    Arena,
    allocate_array,
    create_arena,
    get_lane_pointer,
)
from choiceledger.likelihood.kernel.probes import build_probes
from choiceledger.likelihood.kernel.simd import HAS_AVX512, LANE_COUNT
from choiceledger.likelihood.kernel_evaluator import LikelihoodEvaluator, count_newton_iterations
from choiceledger.model.data.design import build_design, build_terms
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import Model, parse_model
from choiceledger.simulation.synthetic.populations import PRESETS, generate_population

RESIDENT_COUNT = 200
TRIP_COUNT = 30_000
XLOGIT_DRAW_COUNT = 500
CHAIN_LENGTH = 100_000
# Independent chains: enough to cover the latency, and few enough to stay in registers.
CHAIN_COUNT = 16 if HAS_AVX512 else 12
# The range reduction takes 2, the polynomial 5 and the scaling 1.
EXP_OPERATION_COUNT = 8
LINE_SEARCH_CANDIDATE_COUNT = 5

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
def multiply_and_add(arena: Arena, factor: float) -> None:
    values = allocate_array(arena, (1,), CHAIN_COUNT)
    for index in range(CHAIN_COUNT * LANE_COUNT):
        get_lane_pointer(values)[index] = index  # LLVM would merge equal chains.
    chains = values[0]
    for _ in range(CHAIN_LENGTH):
        chains = chains * factor + factor
    values[0] = chains


def run_multiply_add_chains() -> None:
    multiply_and_add(create_arena(CHAIN_COUNT), 0.5)


def measure_seconds(function: Callable[[], object]) -> float:
    started = time.thread_time()
    function()
    return time.thread_time() - started


def count_operations(model: Model, draw_count: int, hessian_draw_count: int = 0) -> tuple[int, int]:
    """Return the multiply-adds per trip of a long diary, for one candidate and for an expansion.

    Padding, the extra draws of short diaries, additions and comparisons do not count.
    """
    terms, alternative_count = build_terms(model), len(model.alternatives)
    random_count, rival_count = terms.random_count, alternative_count - 1
    probe_count, attribute_count = len(model.parameters), rival_count * random_count
    starts = build_probes(terms, np.tri(probe_count + 1, probe_count, -1))[0].group_starts
    logits = attribute_count + alternative_count * (EXP_OPERATION_COUNT + 1)
    derivatives = attribute_count * (random_count + 5) // 2
    candidate = count_newton_iterations(draw_count) * (logits + derivatives) + draw_count * logits
    # Each factor of `sum_trips` is multiplied by every nonzero utility of a direction.
    factor = starts[-1] + rival_count * starts[0]
    total = candidate + draw_count * (2 * attribute_count + random_count + rival_count)
    total += logits + 3 * attribute_count + (1 + random_count) * factor
    if hessian_draw_count:
        size = starts[-1] + 3 * random_count
        sums = 4 * attribute_count + rival_count * alternative_count
        total += hessian_draw_count * (logits + derivatives + sums + factor)
        total += (2 * random_count + starts[-1] / 2) * factor
        projection = size * (probe_count * (size + probe_count / 2) + hessian_draw_count * size / 2)
        total += projection * RESIDENT_COUNT / TRIP_COUNT
    return int(candidate), int(total)


def count_probe_operations(model: Model, subsample_size: int) -> int:
    """Return the multiply-adds per trip that one probe adds to its anchor's scores."""
    terms, alternative_count = build_terms(model), len(model.alternatives)
    logits = (alternative_count - 1) * terms.random_count
    logits += alternative_count * (EXP_OPERATION_COUNT + 2)
    return len(terms.features) + subsample_size * logits


def measure_xlogit_seconds(python: str, model: Model, diaries: Diaries) -> float:
    """Return xlogit's time for one log-likelihood, without gradients."""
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
        return float(subprocess.check_output(command, env=environment))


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
    candidates = truth + 0.01 * generator.standard_normal((64, len(truth)))
    axes = candidates[: len(truth) + 1]
    rows = np.arange(RESIDENT_COUNT)

    def score_probes(*arguments):
        return evaluator.score_candidates(*arguments, anchors=[0] + [1] * 63)

    def score_first_differences(*arguments):
        return evaluator.score_candidates(*arguments, [0] + [1] * 63, needs_second_order=False)

    calls = [
        (evaluator.score_candidates, candidates[:LINE_SEARCH_CANDIDATE_COUNT], (4,)),
        *((score_probes, candidates, (count,)) for count in (8, 16)),
        (score_first_differences, candidates, (16,)),
        *((evaluator.compute_scores, axes, (count,)) for count in (16, 32)),
        *(
            (evaluator.expand_log_likelihoods, axes, counts)
            for counts in ((16, 4), (32, 8), (16, 16))
        ),
    ]
    for method, values, draw_counts in calls:
        durations = []
        for _ in range(arguments.repeats + 1):
            # The first call moves every candidate, and the second can resume from its modes.
            moved = values + 1e-4 * generator.standard_normal(len(truth))
            call = functools.partial(method, moved, rows, *draw_counts)
            durations.append(list(map(measure_seconds, (call, call, run_multiply_add_chains))))
        seconds, repeated_seconds, chain_seconds = np.median(durations[1:], axis=0)
        limit = CHAIN_LENGTH * CHAIN_COUNT * LANE_COUNT / chain_seconds
        per_candidate, operation_count = count_operations(model, *draw_counts)
        if method == evaluator.score_candidates:
            operation_count = per_candidate * len(values)
        elif method in (score_probes, score_first_differences):
            has_several = method == score_probes and draw_counts[0] > MAX_SINGLE_DRAW_COUNT
            subsample_size = draw_counts[0] // 4 if has_several else 1
            per_probe = count_probe_operations(model, subsample_size)
            operation_count += per_candidate + (len(values) - 2) * per_probe
        result = {
            "method": method.__name__,
            "candidate_count": len(values),
            "draw_counts": draw_counts,
            "median_ms": round(1e3 * seconds, 2),
            "slowest_ms": round(1e3 * np.max(durations[1:], axis=0)[0], 2),
            "repeated_ms": round(1e3 * repeated_seconds, 2),
            "multiply_adds_per_trip": operation_count,
            "limit_billion_multiply_adds_per_second": round(limit / 1e9),
            "share_of_limit": round(operation_count * TRIP_COUNT / seconds / limit, 2),
        }
        print(json.dumps(result), flush=True)
    if arguments.xlogit_python:
        seconds = measure_xlogit_seconds(arguments.xlogit_python, model, diaries)
        print(json.dumps({"xlogit_ms_per_candidate": round(1e3 * seconds)}))


if __name__ == "__main__":
    main()
