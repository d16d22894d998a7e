"""The settings of one run, and everything that follows from them: machines, diaries and models."""

import heapq
import math
import re
from typing import NamedTuple

import msgspec
import numpy as np

from choiceledger.api.jobs import DEFAULT_PRECISION
from choiceledger.simulation.synthetic.populations import (
    DEMO_PURPOSE,
    PRESETS,
    draw_layout,
    format_node_name,
    resize_population,
)

FILE_NAME = "scenario.json"
LAB_COUNT = 12
OPERATOR_COUNT, OPERATOR_CORE_COUNT, RELAY_CORE_COUNT, CLIENT_CORE_COUNT = 5, 4, 2, 4
NODES_PER_RELAY, RELAYS_PER_MACHINE = 128, 2
# The last trips of each diary, which arrive as a new batch during the search.
BATCH_FRACTION = 0.05
# The times of the events after the search's submission, in units of interval_seconds.
BURST_TIME, BATCH_TIME, OPERATOR_LOSS_TIME = 1, 2, 4
# A node's padding reserve, noise and masks cost about as much as this many residents.
NODE_OVERHEAD_RESIDENT_COUNT = 100
# No other machine has more than this fraction of the largest node's load for each core.
_MAX_LOAD_FRACTION = 0.6
_OPTIONAL_NAMES = (
    *("b_congestion", "b_transfers", "b_hill_bike", "b_hill_walk", "b_rain", "b_hill"),
    *("b_income_transit", "b_rain_bike", "b_rain_walk", "b_income_bike"),
)


class Machine(NamedTuple):
    role: str
    core_count: int
    node_indices: tuple[int, ...] = ()


class Scenario(msgspec.Struct, frozen=True):
    preset: str = "consortium"
    resident_count: int = 1_000_000
    node_count: int = 2000
    largest_node_ratio: float = 120.0
    node_machine_count: int = 486
    max_core_count: int = 8
    seed: int = 1
    allowance_epsilon: float = 3.0
    variant_count: int = 200
    interactive_fit_count: int = LAB_COUNT - 1
    interval_seconds: float = 120.0
    offline_fraction: float = 0.03
    frozen_fraction: float = 0.03
    revocations_per_hour: float = 1000.0
    burst_count: int = 20_000
    burst_per_second: float = 1000.0
    reads_per_second: float = 50.0
    faulty_node_fraction: float = 0.005
    flip_probability: float = 0.1
    outage_tolerance_percent: int = 5

    @classmethod
    def load(cls, directory):
        return msgspec.json.decode((directory / FILE_NAME).read_bytes(), type=cls)

    def save(self, directory):
        (directory / FILE_NAME).write_bytes(msgspec.json.format(msgspec.json.encode(self)))

    @property
    def population(self):
        sizes = self.resident_count, self.node_count, self.largest_node_ratio
        return resize_population(PRESETS[self.preset], *sizes)

    @property
    def relay_count(self):
        return max(2, math.ceil(self.node_count / NODES_PER_RELAY))

    @property
    def job_options(self):
        """At full size, the cap is the default one."""
        return {
            "purpose": DEMO_PURPOSE,
            "precision": DEFAULT_PRECISION,
            "query_timeout_seconds": 3600,
            "epsilon": self.allowance_epsilon / 2,
            "outage_tolerance_percent": self.outage_tolerance_percent,
        }

    def count_node_residents(self):
        return np.diff(draw_layout(self.population, self.seed)[0])

    def list_machines(self):
        """Return the machines in the order of their indices, which is by role and size."""
        relay_machine_count = math.ceil(self.relay_count / RELAYS_PER_MACHINE)
        return [
            *[Machine("operator", OPERATOR_CORE_COUNT)] * OPERATOR_COUNT,
            *[Machine("relay", RELAY_CORE_COUNT)] * relay_machine_count,
            Machine("client", CLIENT_CORE_COUNT),
            *self._place_nodes(),
        ]

    def _place_nodes(self):
        """Give each large node its own machine, and balance the others over one-core machines."""
        loads = self.count_node_residents() + NODE_OVERHEAD_RESIDENT_COUNT
        max_load = max(
            _MAX_LOAD_FRACTION * loads.max() / self.max_core_count,
            loads.sum() / self.node_machine_count,
        )
        order = np.argsort(-loads, kind="stable").tolist()
        machines = [
            Machine("node", min(2 ** math.ceil(math.log2(ratio)), self.max_core_count), (index,))
            for index in order
            if (ratio := loads[index] / max_load) > 1
        ]
        heap = [(0, ())] * (min(self.node_machine_count, self.node_count) - len(machines))
        for index in order[len(machines) :]:
            load, indices = heap[0]
            heapq.heapreplace(heap, (load + loads[index], (*indices, index)))
        return machines + [Machine("node", 1, indices) for _, indices in sorted(heap, reverse=True)]

    def list_faulty_names(self):
        count = math.ceil(self.faulty_node_fraction * self.node_count)
        indices = np.random.default_rng([self.seed, 101]).permutation(self.node_count)[:count]
        return [format_node_name(index) for index in sorted(indices)]

    def list_revoking_residents(self):
        """Return the indices of those who revoke in the burst, and of the others in their order."""
        indices = np.random.default_rng([self.seed, 102]).permutation(self.resident_count)
        return indices[: self.burst_count].tolist(), indices[self.burst_count :].tolist()

    def create_variants(self):
        """Return model texts by name. Each omits another subset of up to 8 significant terms."""
        population = self.population
        names = [name for name in _OPTIONAL_NAMES if name in population.truth]
        variants = {}
        for code in np.random.default_rng([self.seed, 103]).permutation(2 ** len(names)):
            omitted = "|".join(name for bit, name in enumerate(names) if code >> bit & 1)
            variants[f"variant-{code}"] = re.sub(
                rf"(?m)^({omitted}) = {{}}", r"\1 = { fixed = 0 }", population.model_text
            )
        return dict(list(variants.items())[: self.variant_count])


def format_lab_name(lab_index):
    """Lab 0 runs the search."""
    return f"lab-{lab_index}"


def format_resident_id(resident_index):
    return f"r{resident_index:07d}"


def find_batch_trips(offsets):
    """Return whether each trip belongs to the new batch. Every resident keeps an earlier one."""
    counts = np.diff(offsets)
    first_indices = offsets[1:] - np.rint(BATCH_FRACTION * counts).astype(np.int64)
    return np.arange(offsets[-1]) >= np.repeat(first_indices, counts)
