"""Compares jobs under informative absence with the answer for all eligible residents.

    python -m benchmarks.accuracy.absence --seeds 60 --methods none weights window

200,000 residents live on 200 nodes. To keep a fit cheap they share 2,000 diaries, each resident
taking the diary whose constant has the same rank. Offline residents stay so for the whole job.
Nodes freeze and resume as on a local cluster: the leader notices a freeze one query late, and the
job waits for an outage. `benchmarks.cluster.absence` runs the same populations. The methods are:

    none      the mean over whoever is present
    weights   the nodes' presence weights and replicates, from a simulated history
    window    an estimation query stays open for --window-seconds, and includes whoever appears

In the scenarios of OUTAGE_SHIFTS, the nodes with the highest constants are frozen throughout. They
hold --outage-percent of the residents, and their presence history does not show the outage. It
began --outage-seconds before the job.
"""

import argparse
import functools
import json
import math
import random
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import msgspec
import numpy as np
from scipy import special, stats

from benchmarks.accuracy.harness import InProcessNodes, run_job
from choiceledger.estimation.inference.estimand import count_capped_residents
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.estimation.task import FitTask
from choiceledger.ledger import entries
from choiceledger.ledger.jobs.absences import is_small_consortium
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model
from choiceledger.node.presence import PresenceHistory
from choiceledger.operator.queries.outages import OUTAGE_WAIT_MS
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units
from choiceledger.privacy.units import QUANTIZED_NORM
from choiceledger.protocol.presence import HEARTBEAT_INTERVAL_MS
from choiceledger.queries.absence import REPLICATE_COUNT
from choiceledger.queries.blocks import BlockVectors, apply_weighting
from choiceledger.queries.node_weights import (
    add_offline_imbalance,
    calibrate_weights,
    has_improbable_absence,
    measure_imbalance,
)
from choiceledger.queries.records import Classification, TableDefinition
from choiceledger.queries.silent_groups import find_silent_groups
from choiceledger.simulation.local.churn import MEAN_FROZEN_MS, STEP_MS, schedule_freezes
from choiceledger.simulation.presence import PresenceModel
from choiceledger.simulation.synthetic import absence
from choiceledger.simulation.synthetic.generating_model import (
    Alternative,
    Coefficient,
    GeneratingModel,
    Term,
)
from choiceledger.simulation.synthetic.populations import PopulationSpec, draw_layout
from choiceledger.tasks.tabulate.record import TabulationTask

DIARY_COUNT = 2000
# Name -> the population, and the probability that any node is frozen.
SCENARIOS = {
    "offline-3": (absence.AbsenceSpec(offline_fraction=0.03), 0.0),
    "offline-8": (absence.AbsenceSpec(offline_fraction=0.08), 0.0),
    "neighbourhoods": (absence.AbsenceSpec(neighbourhood_share=0.1), 0.03),
    "unreliable": (absence.AbsenceSpec(unreliable_fraction=0.1), 0.0),
    "uniform": (absence.AbsenceSpec(), 0.03),
    "few-unreliable": (absence.AbsenceSpec(unreliable_fraction=0.015), 0.0),
    "churn": (absence.AbsenceSpec(neighbourhood_share=0.3), 0.03),
    "outage": (absence.AbsenceSpec(offline_fraction=0.03, neighbourhood_share=0.3), 0.0),
    "outage-churn": (absence.AbsenceSpec(neighbourhood_share=0.3), 0.03),
    "outage-distinct": (absence.AbsenceSpec(), 0.0),
}
# What is added to the constants of the frozen nodes, in standard deviations.
OUTAGE_SHIFTS = {"outage": 0.0, "outage-churn": 0.0, "outage-distinct": 1.0}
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
    "count": TabulationTask((TableDefinition("count"),), 'choice == "transit"'),
}


class Population:
    """The residents of a scenario, in the order of their nodes."""

    def __init__(self, scenario, seed, options):
        spec, frozen_fraction = SCENARIOS[scenario]
        count, node_count = options.residents, options.nodes
        layout = PopulationSpec(
            MODEL, count, node_count, count, 1.0, largest_node_ratio=options.largest_node_ratio
        )
        self.starts, _ = draw_layout(layout, seed)
        self.sizes = np.diff(self.starts)
        traits = absence.draw_node_traits(spec, seed, node_count)
        self.is_in_outage = np.zeros(node_count, bool)
        if scenario in OUTAGE_SHIFTS:
            self._select_outage(np.argsort(-traits.means), options.outage_percent / 100)
        deviations = np.concatenate(
            [
                absence.draw_deviations(spec, seed, node_count, *item)
                for item in enumerate(self.sizes)
            ]
        )
        deviations += OUTAGE_SHIFTS.get(scenario, 0) * self.is_in_outage.repeat(self.sizes)
        self.diary_rows = deviations.argsort().argsort() * DIARY_COUNT // count
        self.offline_probabilities = absence.compute_offline_probabilities(spec, deviations)
        self.offline_probabilities += 0.03 * (scenario == "uniform")
        self.frozen_probabilities = traits.frozen_probabilities + frozen_fraction
        self.region_indices = traits.region_indices

    def _select_outage(self, order, share):
        """Select the first nodes of order, and resize the nodes so that those hold share."""
        total = self.sizes.sum()
        node_count = 1 + np.abs(self.sizes[order].cumsum() / total - share).argmin()
        self.is_in_outage[order[:node_count]] = True
        actual = np.average(self.is_in_outage, weights=self.sizes)
        sizes = self.sizes * np.where(self.is_in_outage, share / actual, (1 - share) / (1 - actual))
        self.starts = np.rint(np.cumulative_sum(sizes, include_initial=True)).astype(np.int64)
        self.sizes = np.diff(self.starts)


class AbsentNodes(InProcessNodes):
    def __init__(self, task, diaries, scenario, method, seed, options):
        super().__init__(task, [diaries], seed)
        self.resident_count = options.residents
        self._window_seconds = options.window_seconds * (method == "window")
        self._query_seconds = options.query_seconds
        self._generator = generator = np.random.default_rng([seed, 7])
        self._population = population = Population(scenario, seed, options)
        is_small = is_small_consortium(population.sizes, options.nodes)
        self.allows_replicates = method == "weights" and not is_small
        self._tolerance_percent = 0 if is_small else entries.DEFAULT_OUTAGE_TOLERANCE_PERCENT
        self._is_offline = self._draw_offline_residents(0)
        probabilities = dict(enumerate(population.frozen_probabilities.tolist()))
        self._freezes = schedule_freezes(probabilities, random.Random(seed))
        time_generator = np.random.default_rng([seed, 8])
        ages_ms = time_generator.exponential(MEAN_FROZEN_MS, options.nodes)
        self._frozen_ms = np.where(population.is_in_outage, 1000 * options.outage_seconds, ages_ms)
        # A node was last heard up to one heartbeat before it froze.
        self._heartbeat_ms = time_generator.uniform(0, HEARTBEAT_INTERVAL_MS, options.nodes)
        self.elapsed_seconds, self._waited_seconds = -options.query_seconds, 0
        self._total_waited_seconds = 0
        self._advance_time(-self.elapsed_seconds)
        self._histories = []
        node_probabilities = np.split(population.offline_probabilities, population.starts[1:-1])
        for index, each in enumerate(node_probabilities if method == "weights" else ()):
            model = PresenceModel(0, generator.integers(2**63), offline_probabilities=each)
            record = model.simulate_history(
                list(map(str, range(len(each)))), probabilities[index], 3600 * options.history_hours
            )
            self._histories.append(PresenceHistory(record))

    def _draw_offline_residents(self, seconds):
        """Flag the residents who are offline for all of a period of seconds."""
        probabilities = self._population.offline_probabilities * math.exp(-seconds / 90)
        return self._generator.random(self.resident_count) < probabilities

    def _advance_time(self, seconds):
        self.elapsed_seconds += seconds
        for _ in range(round(1000 * seconds / STEP_MS)):
            is_frozen = np.bincount(list(next(self._freezes)), minlength=len(self._frozen_ms))
            is_frozen |= self._population.is_in_outage
            self._frozen_ms = is_frozen * (self._frozen_ms + STEP_MS)

    def _find_groups(self):
        silence_ms = np.where(self._frozen_ms > 0, self._frozen_ms + self._heartbeat_ms, np.nan)
        return find_silent_groups(silence_ms)

    def _must_wait(self, plan):
        percent = 100 * np.average(self._frozen_ms > 0, weights=self._population.sizes)
        if self._waited_seconds >= OUTAGE_WAIT_MS / 1000:
            return percent > entries.DEFAULT_OUTAGE_LIMIT_PERCENT
        if percent > self._tolerance_percent or plan.is_search or not self._histories:
            return percent > self._tolerance_percent
        is_recent = (self._frozen_ms > 0) & (self._frozen_ms < OUTAGE_WAIT_MS)
        percents = np.array([each.absence_percent for each in self._histories], float)
        return (is_recent & self._find_groups()).any() or (
            self._total_waited_seconds < OUTAGE_WAIT_MS / 1000
            and has_improbable_absence(self._population.sizes, percents, ~is_recent)
        )

    def _wait_for_outage(self, plan):
        while self._must_wait(plan):
            self._advance_time(1)
            self._waited_seconds += 1
            self._total_waited_seconds += 1
        percent = 100 * np.average(self._frozen_ms > 0, weights=self._population.sizes)
        self._waited_seconds *= percent > self._tolerance_percent

    def select_cohort(self, plan, rows):
        self._advance_time(self._query_seconds)
        self._wait_for_outage(plan)
        window_seconds, sizes = (
            0 if plan.is_search else self._window_seconds,
            self._population.sizes,
        )
        self._advance_time(window_seconds)
        is_offline = (
            self._draw_offline_residents(window_seconds) if window_seconds else self._is_offline
        )
        if self._histories:
            percents = np.array([each.absence_percent for each in self._histories], float)
            is_present = self._frozen_ms <= 1000 * self._query_seconds
            self._calibration = calibrate_weights(sizes, percents, is_present)
            has_answered, percent = self._frozen_ms == 0, entries.DEFAULT_OUTAGE_TOLERANCE_PERCENT
            self.imbalance = measure_imbalance(
                sizes, percents, has_answered, self._calibration, percent, self._find_groups()
            )
        is_reachable = np.repeat(self._frozen_ms <= 1000 * window_seconds, sizes)
        offline_count = bool(self._histories) * int((is_offline & is_reachable).sum())
        is_included = is_reachable & ~is_offline
        if self._histories:
            node_rows = map(np.flatnonzero, np.split(is_included, self._population.starts[1:-1]))
            count = sum(map(PresenceHistory.count_represented, self._histories, node_rows))
            self.imbalance = add_offline_imbalance(
                self.imbalance, offline_count, count, self.resident_count
            )
        return np.flatnonzero(is_included), offline_count

    def sum_vectors(self, plan, cohort, thread_count=1):
        """Blocks lie within the clip norm by construction, so nothing is clipped here."""
        vectors = self._sources[0].compute_vectors(plan, np.arange(DIARY_COUNT))
        blocks = vectors.blocks if isinstance(vectors, BlockVectors) else ()
        if self._histories and any(block.is_weighted for block in blocks):
            node_rows = np.split(cohort, np.searchsorted(cohort, self._population.starts[1:-1]))
            total = sum(self._sum_node(vectors, *item) for item in enumerate(node_rows))
        else:
            counts = np.bincount(self._population.diary_rows[cohort], minlength=DIARY_COUNT)
            total = counts @ np.asarray(vectors)
        return np.rint(QUANTIZED_NORM * total).astype(np.int64)

    def _sum_node(self, vectors, index, residents):
        population = self._population
        rows, diary_rows = residents - population.starts[index], population.diary_rows[residents]
        signs = self._generator.bytes(REPLICATE_COUNT)
        weighting = self._histories[index].create_weighting(
            rows, population.sizes[index], self._calibration, signs
        )
        parts = [tuple(array.take(diary_rows, 0) for array in part) for part in vectors.parts]
        vectors = replace(vectors, parts=parts)
        parts = apply_weighting(vectors, weighting.select_rows(rows)).parts
        return np.concatenate([(factors.T @ values).ravel() for factors, values in parts])


def generate_diaries(seed):
    """Return diaries in ascending order of their constants."""
    generator = np.random.default_rng([seed, 6])
    trip_counts = np.ceil(generator.lognormal(2.7, 0.6, DIARY_COUNT)).astype(np.int64)
    deviations = special.ndtri((np.arange(DIARY_COUNT) + 0.5) / DIARY_COUNT)
    columns = MODEL.simulate_trips(generator, trip_counts, {"asc_transit": deviations})
    return Diaries(np.cumulative_sum(trip_counts, include_initial=True), columns, {"choice": MODES})


def compute_reference(task, diaries, options):
    if isinstance(task, TabulationTask):
        choices = diaries.columns["choice"]
        total = choices.sum() * options.residents / DIARY_COUNT
        return {"trips": total} if task.filter else {"transit": choices.mean()}
    rho_units = convert_epsilon_to_rho_units(options.epsilon, DEFAULT_DELTA)
    fraction = count_capped_residents(rho_units, options.residents) / options.residents
    model = parse_model(task.model_text)
    pooled = fit_pooled(model, diaries, capped_fraction=fraction, thread_count=1)
    return dict(zip(pooled.parameter_names, pooled.estimates, strict=True))


def run_seed(options, seed):
    """Return one record for each scenario and method."""
    task, diaries, records = TASKS[options.task], generate_diaries(seed), []
    reference = compute_reference(task, diaries, options)
    if options.task == "fit":
        task = msgspec.structs.replace(task, iteration_count=options.iterations)
    for scenario in options.scenarios:
        for method in options.methods:
            nodes = AbsentNodes(task, diaries, scenario, method, seed, options)
            result = run_job(task, nodes, options.epsilon, seed, offline_fraction=0)
            values, standard_errors = result.parameters, result.all_resident_errors
            if tables := result.estimate.tables:
                [row] = [row for row in tables[0].rows if reference.keys() & row.keys]
                # The reference is for all residents, so the error is that of their interval.
                lower, upper = row.all_residents or (row.lower, row.upper)
                values, standard_errors = [row.value], [(upper - lower) / (2 * 1.96)]
            record = {"scenario": scenario, "method": method, "names": list(reference)}
            record["errors"] = np.subtract(values, list(reference.values()))
            record["standard_errors"], record["converged"] = (
                standard_errors,
                result.estimate.converged,
            )
            record["step_count"], record["seconds"] = len(result.steps), nodes.elapsed_seconds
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
        "converged": f"{len(converged)}/{len(records)}",
        "covers": bool(coverage.mean() >= 0.92 and min_p_value > 0.05 / len(coverage)),
        "coverage": coverage.round(2).tolist(),
        "mean_error_ratio": (errors.mean(axis=0) / standard_errors.mean(axis=0)).round(2).tolist(),
        "standard_error": standard_errors.mean(axis=0).round(5).tolist(),
        "rms_error": np.sqrt(np.square(errors).mean(axis=0)).round(5).tolist(),
        "max_error_ratio": np.abs(errors / standard_errors).max(axis=0).round(1).tolist(),
        **{
            key: round(np.mean([each[key] for each in records]), 1)
            for key in ("step_count", "seconds")
        },
    }


def create_population_parser(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--residents", type=int, default=200_000)
    parser.add_argument("--nodes", type=int, default=200)
    parser.add_argument("--largest-node-ratio", type=float, default=4.0)
    parser.add_argument("--outage-percent", type=float, default=7.0)
    parser.add_argument("--epsilon", type=float, default=1.0)
    return parser


def create_parser():
    parser = create_population_parser(__doc__)
    parser.add_argument("--iterations", type=int)
    parser.add_argument("--query-seconds", type=float, default=0.5)
    parser.add_argument("--task", choices=list(TASKS), default="fit")
    parser.add_argument("--scenarios", nargs="+", choices=list(SCENARIOS), default=list(SCENARIOS))
    parser.add_argument(
        "--methods", nargs="+", choices=["none", "weights", "window"], default=["weights"]
    )
    parser.add_argument("--seeds", type=int, default=60)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--outage-seconds", type=float, default=OUTAGE_WAIT_MS / 1000)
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
        labels = {key: records[0][key] for key in ("scenario", "method")}
        print(json.dumps(labels | summarize_records(records)))


if __name__ == "__main__":
    main()
