"""Counts the alarms for one host with a wrong column, and for honest neighbourhoods.

    python -m benchmarks.accuracy.wrong_hosts --seeds 0:40 --cases inverted varied

In every case the nodes' constants differ by a standard deviation of 0.55, which is 30% of the
variance between residents. The cases add:

    constants   nothing
    varied      every slope differs between nodes, by --variation of its size
    skewed      every host exports `time` only as exp(3 * time), which has heavy tails
    inverted    the host nearest to --wrong-share has exported `rain` as 1 - rain
    rescaled    that host has exported `cost` in tenths of its unit
"""

import argparse
import functools
import json
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import numpy as np

from benchmarks.accuracy.harness import InProcessNodes, run_job
from choiceledger.estimation.measurement.statistics import decode_statistic
from choiceledger.estimation.task import FitTask
from choiceledger.ledger.jobs.absences import is_small_consortium
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model
from choiceledger.node.agreement import NodeSum, find_disagreeing_parameters
from choiceledger.node.presence import PresenceHistory
from choiceledger.node.scoring.padding import sum_vectors
from choiceledger.queries.absence import REPLICATE_COUNT
from choiceledger.queries.node_weights import (
    WeightCalibration,
    choose_min_replicate_count,
    measure_imbalance,
)
from choiceledger.simulation.synthetic.generating_model import (
    Alternative,
    Coefficient,
    GeneratingModel,
    Term,
)

CASES = "constants", "varied", "skewed", "inverted", "rescaled"
SLOPES = {"b_time": -1.0, "b_cost": -0.5, "b_rain": -0.8, "b_null": 0.0}


def draw_columns(generator, trip_counts):
    count = trip_counts.sum()
    columns = {name: generator.normal(size=count) for name in ("time", "cost", "null")}
    return columns | {"rain": 1.0 * (generator.random(count) < 0.2)}


def create_model(constant=0.4, **slopes):
    terms = [Term(name, name.removeprefix("b_")) for name in SLOPES]
    coefficients = {name: Coefficient(value) for name, value in (SLOPES | slopes).items()}
    return GeneratingModel(
        {"asc_transit": Coefficient(constant, 0.84, "normal")} | coefficients,
        (
            Alternative("drive", tuple(terms[:1])),
            Alternative("transit", (Term("asc_transit"), *terms[1:])),
        ),
        draw_columns,
    )


def generate_node(generator, resident_count, case, is_wrong, options):
    variation = options.variation * (case == "varied")
    slopes = {name: value * generator.normal(1, variation) for name, value in SLOPES.items()}
    trip_counts = np.full(resident_count, options.trips)
    columns = create_model(generator.normal(0.4, 0.55), **slopes).simulate_trips(
        generator, trip_counts
    )
    if case == "skewed":
        columns["time"] = np.exp(3 * columns["time"])
    if is_wrong and case == "inverted":
        columns["rain"] = 1 - columns["rain"]
    if is_wrong and case == "rescaled":
        columns["cost"] = 10 * columns["cost"]
    offsets = np.cumulative_sum(trip_counts, include_initial=True)
    return Diaries(offsets, columns, {"choice": ("drive", "transit")})


class ComparedNodes(InProcessNodes):
    """Nodes that are all present, with the weighting of a production node and leader."""

    def __init__(self, task, node_diaries, seed):
        super().__init__(task, node_diaries, seed)
        self.sizes, self._generator = np.diff(self._offsets), np.random.default_rng([seed, 3])
        self.allows_replicates = not is_small_consortium(self.sizes, len(self.sizes))
        count = 0 if self.allows_replicates else choose_min_replicate_count(self.sizes)
        self.allows_comparison, self._calibration = count > 0, WeightCalibration(1, 0, 0, 0, count)
        percents, has_answered = np.zeros(len(self.sizes)), np.ones(len(self.sizes), bool)
        self.imbalance = measure_imbalance(self.sizes, percents, has_answered, self._calibration, 5)
        self.last_sums = []

    def sum_vectors(self, plan, cohort, thread_count=1):
        sums = []
        for source, size in zip(self._sources, self.sizes, strict=True):
            history, rows = PresenceHistory(), np.arange(size)
            history.set_residents(list(map(str, rows)))
            signs = self._generator.bytes(REPLICATE_COUNT)
            weighting = history.create_weighting(rows, size, self._calibration, signs)
            sums.append(NodeSum(plan, sum_vectors(source, plan, rows, weighting), size))
        if any(block.name == "score" for block in decode_statistic(plan.statistic).blocks):
            self.last_sums = sums
        return sum(each.words for each in sums)


def run_case(case, seed, options):
    """Return the result, the wrong node's index, and the parameters that each node's test flags."""
    generator = np.random.default_rng([seed, 5])
    weights = generator.lognormal(0, 0.6, options.nodes)
    sizes = np.rint(options.residents * weights / weights.sum()).astype(int)
    wrong_index = int(np.abs(sizes / options.residents - options.wrong_share).argmin())
    diaries = [
        generate_node(generator, size, case, index == wrong_index, options)
        for index, size in enumerate(sizes)
    ]
    task = FitTask(create_model().format_model_text())
    nodes, model = ComparedNodes(task, diaries, seed), parse_model(task.model_text)
    result = run_job(task, nodes, options.epsilon, seed, offline_fraction=0)
    flags = [find_disagreeing_parameters(model, each, options.trips) for each in nodes.last_sums]
    names = [list(np.compress(each, model.parameter_names)) for each in flags]
    return replace(result, steps=[]), wrong_index, names


def summarize_case(case, outcomes):
    has_wrong_host = case in ("inverted", "rescaled")
    warnings = [" ".join(result.estimate.warnings) for result, _, _ in outcomes]
    honest_alarms = [
        bool(each)
        for _, wrong_index, names in outcomes
        for index, each in enumerate(names)
        if not (has_wrong_host and index == wrong_index)
    ]
    name = "node_disagreement.b_rain"
    values = [result.estimate.statistics.get(name, (np.nan,))[0] for result, _, _ in outcomes]
    return {
        "case": case,
        "fit_count": len(outcomes),
        "converged_count": sum(result.estimate.converged for result, _, _ in outcomes),
        "warning_count": sum("nodes disagree" in each for each in warnings),
        "wrong_node_alarm_count": has_wrong_host * sum(bool(x[index]) for _, index, x in outcomes),
        "honest_node_alarms": f"{sum(honest_alarms)} of {len(honest_alarms)}",
        name: round(float(np.nanmedian(values)), 3),
    }


def create_parser():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--seeds", default="0:40")
    parser.add_argument("--residents", type=int, default=10_000)
    parser.add_argument("--nodes", type=int, default=10)
    parser.add_argument("--trips", type=int, default=20, help="of each resident")
    parser.add_argument("--epsilon", type=float, default=3.0)
    parser.add_argument("--wrong-share", type=float, default=0.12)
    parser.add_argument("--variation", type=float, default=0.25)
    parser.add_argument("--processes", type=int, default=1)
    return parser


def main():
    options = create_parser().parse_args()
    seeds = range(*map(int, options.seeds.split(":")))
    with ProcessPoolExecutor(options.processes) as executor:
        for case in options.cases:
            outcomes = list(executor.map(functools.partial(run_case, case, options=options), seeds))
            print(json.dumps(summarize_case(case, outcomes)), flush=True)


if __name__ == "__main__":
    main()
