"""Compares jobs under informative absence with the answer for all eligible residents.

    python -m benchmarks.accuracy.absence --seeds 60 --methods none weights window

200,000 residents live on 200 nodes. To keep a fit cheap they share 2,000 diaries, each resident
taking the diary whose constant has the same rank. Everyone who is absent stays so for the whole
job, as in a job that lasts seconds. The methods are:

    none      the mean over whoever is present
    weights   the nodes' presence weights and replicates, from a simulated history
    window    an estimation query stays open for --window-seconds, and includes whoever appears
"""

import argparse
import functools
import json
import math
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import numpy as np
from scipy import special, stats

from benchmarks.accuracy.harness import InProcessNodes, run_job
from choiceledger.fit.estimand import count_capped_residents
from choiceledger.model.diaries import Diaries
from choiceledger.model.pooled import fit_pooled
from choiceledger.model.specification import parse_model
from choiceledger.node.presence import PresenceHistory
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units
from choiceledger.privacy.units import QUANTIZED_NORM
from choiceledger.protocol import PresenceTally
from choiceledger.queries.absence import REPLICATE_COUNT
from choiceledger.queries.blocks import BlockVectors, apply_weighting
from choiceledger.queries.records import Classification, FitTask, TableDefinition, TabulationTask
from choiceledger.simulation import absence
from choiceledger.simulation.generating_model import Alternative, Coefficient, GeneratingModel, Term
from choiceledger.simulation.populations import PopulationSpec, draw_layout
from choiceledger.simulation.presence import PresenceModel

RESIDENT_COUNT, NODE_COUNT, DIARY_COUNT = 200_000, 200, 2000
# Name -> the population, and the probability that any node is frozen.
SCENARIOS = {
    "offline-3": (absence.AbsenceSpec(offline_fraction=0.03), 0.0),
    "offline-8": (absence.AbsenceSpec(offline_fraction=0.08), 0.0),
    "neighbourhoods": (absence.AbsenceSpec(neighbourhood_share=0.1), 0.03),
    "unreliable": (absence.AbsenceSpec(unreliable_fraction=0.1), 0.0),
    "uniform": (absence.AbsenceSpec(), 0.03),
}
MODES = ("drive", "transit")


def draw_columns(generator, trip_counts):
    return {name: generator.normal(size=trip_counts.sum()) for name in ("time", "cost")}


MODEL = GeneratingModel(
    {
        "asc_transit": Coefficient(0.4, 1.0, "normal"),
        "b_time": Coefficient(-1.0),
        "b_cost": Coefficient(-0.5),
    },
    (
        Alternative("drive", (Term("b_cost", "cost"),)),
        Alternative("transit", (Term("asc_transit"), Term("b_time", "time"))),
    ),
    draw_columns,
)
TASKS = {
    "fit": FitTask(MODEL.format_model_text()),
    "table": TabulationTask((TableDefinition("share", Classification("choice", MODES)),)),
}


class AbsentNodes(InProcessNodes):
    def __init__(self, task, diaries, scenario, method, seed, options):
        super().__init__(task, [diaries], seed)
        self.resident_count, self.allows_replicates = RESIDENT_COUNT, method == "weights"
        self._window_seconds = options.window_seconds * (method == "window")
        self._generator = generator = np.random.default_rng([seed, 7])
        spec, frozen_fraction = SCENARIOS[scenario]
        layout = PopulationSpec(MODEL, RESIDENT_COUNT, NODE_COUNT, RESIDENT_COUNT, 1.0)
        self._starts, _ = draw_layout(layout, seed)
        self._sizes = sizes = np.diff(self._starts)
        deviations = np.concatenate(
            [absence.draw_deviations(spec, seed, NODE_COUNT, *item) for item in enumerate(sizes)]
        )
        self._diary_rows = deviations.argsort().argsort() * DIARY_COUNT // RESIDENT_COUNT
        self._offline = absence.compute_offline_probabilities(spec, deviations)
        self._offline += 0.03 * (scenario == "uniform")
        traits = absence.draw_node_traits(spec, seed, NODE_COUNT)
        self._frozen = traits.frozen_probabilities + frozen_fraction
        self._absent = self._draw_absence(0)
        self._histories = []
        for index in range(NODE_COUNT if method == "weights" else 0):
            probabilities = self._offline[self._starts[index] : self._starts[index + 1]]
            model = PresenceModel(0, generator.integers(2**63), offline_probabilities=probabilities)
            record = model.simulate_history(
                list(map(str, range(sizes[index]))),
                self._frozen[index],
                np.average(self._frozen, weights=sizes),
                3600 * options.history_hours,
            )
            record.tally = PresenceTally().add_sample(np.average(self._absent[1], weights=sizes))
            self._histories.append(PresenceHistory(record))

    def _draw_absence(self, seconds):
        """Flag the residents and the nodes that are absent for all of a period of seconds."""
        is_offline = self._generator.random(RESIDENT_COUNT) < self._offline * math.exp(
            -seconds / 90
        )
        while True:  # A job waits until an outage ends.
            is_frozen = self._generator.random(NODE_COUNT) < self._frozen * math.exp(-seconds / 60)
            if np.average(is_frozen, weights=self._sizes) <= 0.1:
                return is_offline, is_frozen

    def select_cohort(self, plan, rows):
        has_window = self._window_seconds and not plan.is_search
        is_offline, is_frozen = (
            self._draw_absence(self._window_seconds) if has_window else self._absent
        )
        is_reachable = ~np.repeat(is_frozen, self._sizes)
        offline_count = self.allows_replicates * int((is_offline & is_reachable).sum())
        return np.flatnonzero(is_reachable & ~is_offline), offline_count

    def sum_vectors(self, plan, cohort, thread_count=1):
        """Blocks lie within the clip norm by construction, so nothing is clipped here."""
        vectors = self._sources[0].compute_vectors(plan, np.arange(DIARY_COUNT))
        blocks = vectors.blocks if isinstance(vectors, BlockVectors) else ()
        if self._histories and any(block.is_weighted for block in blocks):
            node_rows = np.split(cohort, np.searchsorted(cohort, self._starts[1:-1]))
            total = sum(self._sum_node(vectors, *item) for item in enumerate(node_rows))
        else:
            total = np.bincount(self._diary_rows[cohort], minlength=DIARY_COUNT) @ np.asarray(
                vectors
            )
        return np.rint(QUANTIZED_NORM * total).astype(np.int64)

    def _sum_node(self, vectors, index, residents):
        rows, diary_rows = residents - self._starts[index], self._diary_rows[residents]
        signs = self._generator.bytes(REPLICATE_COUNT)
        weighting = self._histories[index].create_weighting(rows, self._sizes[index], signs)
        parts = [tuple(array.take(diary_rows, 0) for array in part) for part in vectors.parts]
        vectors = replace(vectors, parts=parts, row_scales=vectors.row_scales[diary_rows])
        parts = apply_weighting(vectors, weighting.select_rows(rows)).parts
        return np.concatenate([(factors.T @ values).ravel() for factors, values in parts])


def generate_diaries(seed):
    """Return diaries in ascending order of their constants."""
    generator = np.random.default_rng([seed, 6])
    trip_counts = np.ceil(generator.lognormal(2.7, 0.6, DIARY_COUNT)).astype(np.int64)
    deviations = special.ndtri((np.arange(DIARY_COUNT) + 0.5) / DIARY_COUNT)
    columns = MODEL.simulate_trips(generator, trip_counts, {"asc_transit": deviations})
    return Diaries(np.cumulative_sum(trip_counts, include_initial=True), columns, {"choice": MODES})


def compute_reference(task, diaries, epsilon):
    if isinstance(task, TabulationTask):
        return {"transit": diaries.columns["choice"].mean()}
    rho_units = convert_epsilon_to_rho_units(epsilon, DEFAULT_DELTA)
    fraction = count_capped_residents(rho_units, RESIDENT_COUNT) / RESIDENT_COUNT
    model = parse_model(task.model_text)
    pooled = fit_pooled(model, diaries, capped_fraction=fraction, thread_count=1)
    return dict(zip(pooled.parameter_names, pooled.estimates, strict=True))


def run_seed(options, seed):
    """Return one record for each scenario and method."""
    task, diaries, records = TASKS[options.task], generate_diaries(seed), []
    reference = compute_reference(task, diaries, options.epsilon)
    for scenario in options.scenarios:
        for method in options.methods:
            nodes = AbsentNodes(task, diaries, scenario, method, seed, options)
            result = run_job(task, nodes, options.epsilon, seed, offline_fraction=0)
            values, standard_errors = result.parameters, result.standard_errors
            if tables := result.estimate.tables:
                [row] = [row for row in tables[0].rows if "transit" in row.keys]
                values, standard_errors = [row.value], [row.standard_error]
            record = {"scenario": scenario, "method": method, "names": list(reference)}
            record["errors"] = np.subtract(values, list(reference.values()))
            record["standard_errors"], record["converged"] = (
                standard_errors,
                result.estimate.converged,
            )
            record["estimation_count"] = sum(not step.plan.is_search for step in result.steps)
            records.append(record)
    return records


def summarize_records(records):
    converged = [record for record in records if record["converged"]]
    errors, standard_errors = (
        np.array([record[key] for record in converged]) for key in ("errors", "standard_errors")
    )
    covered_counts = (np.abs(errors) < 1.96 * standard_errors).sum(axis=0)
    min_p_value = stats.binom.cdf(covered_counts.min(), len(converged), 0.93)
    coverage = covered_counts / len(converged)
    return {
        **{key: records[0][key] for key in ("scenario", "method")},
        "converged": f"{len(converged)}/{len(records)}",
        "covers": bool(coverage.mean() >= 0.92 and min_p_value > 0.05 / len(coverage)),
        "coverage": coverage.round(2).tolist(),
        "mean_error_ratio": (errors.mean(axis=0) / standard_errors.mean(axis=0)).round(2).tolist(),
        "standard_error": standard_errors.mean(axis=0).round(5).tolist(),
        "rms_error": np.sqrt(np.square(errors).mean(axis=0)).round(5).tolist(),
        "estimation_queries": round(np.mean([each["estimation_count"] for each in records]), 1),
    }


def create_parser():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--task", choices=list(TASKS), default="fit")
    parser.add_argument("--scenarios", nargs="+", choices=list(SCENARIOS), default=list(SCENARIOS))
    parser.add_argument(
        "--methods", nargs="+", choices=["none", "weights", "window"], default=["weights"]
    )
    parser.add_argument("--seeds", type=int, default=60)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--epsilon", type=float, default=1.0)
    parser.add_argument("--window-seconds", type=float, default=120)
    parser.add_argument("--history-hours", type=float, default=168)
    parser.add_argument("--processes", type=int)
    return parser


def main():
    options = create_parser().parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    with ProcessPoolExecutor(options.processes) as executor:
        results = list(executor.map(functools.partial(run_seed, options), seeds))
    print(results[0][0]["names"])
    for records in zip(*results, strict=True):
        print(json.dumps(summarize_records(records)))


if __name__ == "__main__":
    main()
