"""Synthetic populations. A node's content depends only on the specification, seed and index."""

import functools
import math
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

from choiceledger.model.data.diaries import Diaries
from choiceledger.node.store.residents import ResidentRow
from choiceledger.simulation.synthetic.absence import (
    DIFFERING_COEFFICIENT,
    AbsenceSpec,
    compute_offline_probabilities,
    draw_deviations,
)
from choiceledger.simulation.synthetic.generating_model import (
    CHOICE_COLUMN,
    Columns,
    GeneratingModel,
)
from choiceledger.simulation.synthetic.phone_model import PHONE_MODEL
from choiceledger.simulation.synthetic.travel_models import CITY_MODEL, TOWN_MODEL

DEMO_PURPOSE = "planning"

# Purposes -> share of residents.
_PURPOSE_SHARES = {
    (DEMO_PURPOSE, "research"): 0.58,
    (DEMO_PURPOSE,): 0.26,
    (DEMO_PURPOSE, "research", "commercial"): 0.12,
    ("research",): 0.04,
}
# Allowance over the epsilon of one fit -> share of residents. Under zCDP, k fits cost a little
# more than sqrt(k) times the epsilon of one, so these fund 0, 5, 8 and 10 fits.
_ALLOWANCE_SHARES = {0.5: 0.01, 2.5: 0.19, 3.125: 0.4, 3.5: 0.4}


@dataclass(frozen=True)
class PopulationSpec:
    """The size, shape and generating model of a population.

    Attributes:
        trip_count: the exact total, before trip_count_overrides. Every resident has a trip.
        epsilon: the budget of one fit.
        trip_count_sigma: the log-scale standard deviation of trips per resident.
        largest_node_ratio: residents of the largest node over the mean; node sizes are lognormal.
        trip_count_overrides: (share of residents, their exact number of trips) pairs.
        absence: how the residents and nodes that are absent differ from the others.
    """

    model: GeneratingModel
    resident_count: int
    node_count: int
    trip_count: int
    epsilon: float
    trip_count_sigma: float = 0.8
    largest_node_ratio: float = 4.0
    trip_count_overrides: tuple[tuple[float, int], ...] = ()
    absence: AbsenceSpec = field(default_factory=AbsenceSpec)

    @property
    def model_text(self) -> str:
        return self.model.format_model_text()

    @property
    def truth(self) -> dict[str, float]:
        return self.model.get_true_values()


PRESETS = {
    "town": PopulationSpec(TOWN_MODEL, 20_000, 40, 600_000, epsilon=1.0),
    "city": PopulationSpec(CITY_MODEL, 50_000, 250, 7_500_000, epsilon=2.0, largest_node_ratio=11),
    "metro": PopulationSpec(
        CITY_MODEL, 400_000, 2_000, 60_000_000, epsilon=1.0, largest_node_ratio=11
    ),
    "consortium": PopulationSpec(
        CITY_MODEL, 1_000_000, 2_000, 150_000_000, epsilon=1.0, largest_node_ratio=120
    ),
    # The allowances of 99% of its residents then cover a whole study at epsilon 3.
    "phone": PopulationSpec(PHONE_MODEL, 50_000, 50, 2_000_000, epsilon=1.25),
}


def resize_population(
    spec: PopulationSpec,
    resident_count: int | None = None,
    node_count: int | None = None,
    largest_node_ratio: float | None = None,
) -> PopulationSpec:
    """Return spec with other counts. Trips, and by default nodes, keep their ratio to residents."""
    resident_count = resident_count or spec.resident_count
    node_count = node_count or math.ceil(spec.node_count * resident_count / spec.resident_count)
    return replace(
        spec,
        resident_count=resident_count,
        node_count=min(node_count, resident_count),
        trip_count=spec.trip_count * resident_count // spec.resident_count,
        largest_node_ratio=largest_node_ratio or spec.largest_node_ratio,
    )


def format_node_name(node_index: int) -> str:
    return f"node-{node_index:04d}"


def generate_residents(spec: PopulationSpec, seed: int, node_index: int) -> list[ResidentRow]:
    """Return one node's residents without simulating their trips."""
    node_offsets, _ = draw_layout(spec, seed)
    indices = range(node_offsets[node_index], node_offsets[node_index + 1])
    generator = np.random.default_rng([seed, 1, node_index])
    purposes = list(_PURPOSE_SHARES)
    purpose_indices = generator.choice(
        len(purposes), len(indices), p=list(_PURPOSE_SHARES.values())
    )
    allowances = spec.epsilon * generator.choice(
        list(_ALLOWANCE_SHARES), len(indices), p=list(_ALLOWANCE_SHARES.values())
    )
    node = format_node_name(node_index)
    return [
        ResidentRow(f"r{index:07d}", purposes[purpose_index], allowance, node)
        for index, purpose_index, allowance in zip(
            indices, purpose_indices.tolist(), allowances.tolist(), strict=True
        )
    ]


def generate_node(
    spec: PopulationSpec, seed: int, node_index: int
) -> tuple[list[ResidentRow], Diaries]:
    """Return one node's residents and their diaries, in the same order."""
    node_offsets, all_trip_counts = draw_layout(spec, seed)
    trip_counts = all_trip_counts[node_offsets[node_index] : node_offsets[node_index + 1]]
    deviations: Columns = {}
    if spec.absence != AbsenceSpec():
        deviations[DIFFERING_COEFFICIENT] = _draw_node_deviations(spec, seed, node_index)
    generator = np.random.default_rng([seed, 2, node_index])
    columns = spec.model.simulate_trips(generator, trip_counts, deviations)
    modes = tuple(alternative.name for alternative in spec.model.alternatives)
    labels = {CHOICE_COLUMN: modes, **spec.model.labels}
    diaries = Diaries(np.cumulative_sum(trip_counts, include_initial=True), columns, labels)
    return generate_residents(spec, seed, node_index), diaries


def generate_offline_probabilities(
    spec: PopulationSpec, seed: int, node_index: int
) -> NDArray[np.float64]:
    return compute_offline_probabilities(
        spec.absence, _draw_node_deviations(spec, seed, node_index)
    )


def _draw_node_deviations(spec: PopulationSpec, seed: int, node_index: int) -> NDArray[np.float64]:
    resident_count = np.diff(draw_layout(spec, seed)[0])[node_index]
    return draw_deviations(spec.absence, seed, spec.node_count, node_index, resident_count)


def generate_population(spec: PopulationSpec, seed: int) -> tuple[list[ResidentRow], Diaries]:
    """Return the residents and diaries of all nodes, in node order."""
    nodes = [generate_node(spec, seed, node_index) for node_index in range(spec.node_count)]
    residents = [resident for node_residents, _ in nodes for resident in node_residents]
    return residents, concatenate_diaries([diaries for _, diaries in nodes])


def concatenate_diaries(parts: Sequence[Diaries]) -> Diaries:
    """Join the diaries of nodes of one population, which have the same columns and labels."""
    trip_counts = np.concatenate([np.diff(part.offsets) for part in parts])
    columns = {
        name: np.concatenate([part.columns[name] for part in parts]) for name in parts[0].columns
    }
    return Diaries(np.cumulative_sum(trip_counts, include_initial=True), columns, parts[0].labels)


@functools.lru_cache(maxsize=1)
def draw_layout(spec: PopulationSpec, seed: int) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return each node's first resident index, shape (node_count + 1,), and trips per resident."""
    generator = np.random.default_rng([seed, 0])
    node_weights = generator.permutation(_compute_node_weights(spec))
    node_sizes = _apportion_total(spec.resident_count, node_weights)
    trip_weights = generator.lognormal(0, spec.trip_count_sigma, spec.resident_count)
    trip_counts = _apportion_total(spec.trip_count, trip_weights)
    remaining_indices = generator.permutation(spec.resident_count)
    for share, trip_count in spec.trip_count_overrides:
        selected, remaining_indices = np.split(
            remaining_indices, [round(share * spec.resident_count)]
        )
        trip_counts[selected] = trip_count
    return np.cumulative_sum(node_sizes, include_initial=True), trip_counts


def _compute_node_weights(spec: PopulationSpec) -> NDArray[np.float64]:
    """Return lognormal quantiles. Unlike random draws, they fix the largest node for every seed."""
    probabilities = (np.arange(spec.node_count) + 0.5) / spec.node_count
    scores = np.array([NormalDist().inv_cdf(probability) for probability in probabilities])
    weights = np.exp(np.outer(np.linspace(0, 2, 201), scores))
    ratios = weights[:, -1] / weights.mean(axis=1)
    closest: NDArray[np.float64] = weights[np.abs(ratios - spec.largest_node_ratio).argmin()]
    return closest


def _apportion_total(total: int, weights: NDArray[np.float64]) -> NDArray[np.int64]:
    """Split total into parts of at least 1 that are nearly proportional to weights."""
    boundaries = np.cumulative_sum(weights, include_initial=True)
    boundaries *= (total - len(weights)) / boundaries[-1]
    return (np.diff(boundaries.round()) + 1).astype(np.int64)
