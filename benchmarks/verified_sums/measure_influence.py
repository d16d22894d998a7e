"""Measures how far one node can move a `metro` fit while it stays within a bound.

The planner is the product's, at epsilon 1. 400,000 residents repeat the diaries of 20 nodes. In the
estimation queries, one node adds a vector of the bound's length to the first layers of the score.

    python -m benchmarks.verified_sums.measure_influence RESIDENT_COUNT LAYER_COUNT...

The fits share their search and their noise, so a difference is the node's effect alone.
"""

import math
import sys
from collections import Counter

import numpy as np

from benchmarks.accuracy.harness import ResampledNodes, run_job
from benchmarks.verified_sums.norm_proof import Query
from choiceledger.estimation.measurement.statistics import decode_statistic
from choiceledger.estimation.task import FitTask
from choiceledger.privacy.clipping import sum_clipped_vectors
from choiceledger.privacy.noise import compute_node_noise_scale
from choiceledger.privacy.units import QUANTIZED_NORM
from choiceledger.queries.blocks import _locate_blocks
from choiceledger.simulation.synthetic.populations import (
    PRESETS,
    concatenate_diaries,
    generate_node,
)

SPEC = PRESETS["metro"]
TASK = FitTask(SPEC.model_text)
NODE_DIARIES = [generate_node(SPEC, 1, index)[1] for index in range(20)]
DIARIES = concatenate_diaries(NODE_DIARIES)
SOURCE_ROWS = np.arange(400_000) % DIARIES.resident_count
NEIGHBOURHOOD_SHARE = 0.01
PARAMETER_INDEX = 20


class PerturbedNodes(ResampledNodes):
    def __init__(self, resident_count=0, is_tight=False, layer_count=1, parameter_index=0):
        super().__init__(TASK, DIARIES, SOURCE_ROWS, 1)
        self._settings = resident_count, is_tight, layer_count, parameter_index

    def sum_vectors(self, plan, cohort, thread_count=1):
        sums = super().sum_vectors(plan, cohort)
        resident_count, is_tight, layer_count, parameter_index = self._settings
        statistic = decode_statistic(plan.statistic)
        for block, words, amplitude in _locate_blocks(statistic.blocks):
            if block.name != "score" or not resident_count:
                continue
            noise_scale, word_count = compute_node_noise_scale(plan.rho_units, 1900, 400), len(sums)
            if is_tight:
                variance = resident_count + NEIGHBOURHOOD_SHARE * resident_count**2
                resident_count, word_count = amplitude * math.sqrt(variance), block.word_count
            query = Query(b"", b"", word_count, noise_scale)
            bound = math.sqrt(query.compute_squared_bound(resident_count)) * 2**query.shift
            candidates = plan.get_candidates()[statistic.probes.centre_index :, parameter_index]
            direction = (candidates[1 : 1 + block.size] - candidates[0]) * statistic.score_scales
            loadings = block.code.loadings * (np.arange(block.layer_count) < layer_count)
            vector = np.outer(loadings, direction).ravel()
            sums[words] += np.rint(vector * bound / np.linalg.norm(vector)).astype(np.int64)
        return sums


def print_honest_norms(nodes, plan):
    sizes = np.array([each.resident_count for each in NODE_DIARIES])
    norms = [
        np.linalg.norm(sum_clipped_vectors(nodes._sources[0].compute_vectors(plan, rows), 1.0))
        for rows in np.split(np.arange(sizes.sum()), sizes.cumsum()[:-1])
    ]
    ratios = np.array(norms) / QUANTIZED_NORM / np.sqrt(sizes)
    extent = f"{ratios.min():.2f} to {ratios.max():.2f}"
    print(f"honest norm / (Q sqrt n), {plan.word_count} words: {extent}")


def main():
    nodes = PerturbedNodes()
    steps = run_job(TASK, nodes, 1.0, 1).steps
    print("word counts:", sorted(Counter(step.plan.word_count for step in steps).items()))
    search_steps = [step for step in steps if step.plan.is_search]
    for step in steps[len(search_steps) :]:
        print_honest_norms(nodes, step.plan)

    def finish_fit(*settings):
        return run_job(TASK, PerturbedNodes(*settings), 1.0, 1, earlier_steps=search_steps)

    honest = finish_fit()
    resident_count, *layer_counts = map(int, sys.argv[1:])
    name = honest.parameter_names[PARAMETER_INDEX]
    for is_tight in True, False:
        for layer_count in layer_counts:
            fit = finish_fit(resident_count, is_tight, layer_count, PARAMETER_INDEX)
            shift = (fit.parameters - honest.parameters)[PARAMETER_INDEX]
            print(
                f"{resident_count=} {is_tight=} {layer_count=}: {name} moves by"
                f" {shift / honest.standard_errors[PARAMETER_INDEX]:.1f} honest and"
                f" {shift / fit.standard_errors[PARAMETER_INDEX]:.1f} reported standard errors;"
                f" converged={fit.estimate.converged}",
                flush=True,
            )


if __name__ == "__main__":
    main()
