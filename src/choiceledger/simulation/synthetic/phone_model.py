"""The generating model of the phone preset: trips between the square zones of one city.

The zones and skims are the same for every seed. Times are in minutes and costs in dollars.
"""

import dataclasses
import functools

import numpy as np
from numpy.typing import NDArray

from choiceledger.simulation.synthetic.generating_model import (
    Coefficient,
    Columns,
    GeneratingModel,
    Term,
)
from choiceledger.simulation.synthetic.travel_models import TRAVEL_TIMES, create_mode, round_columns

# Zones are one kilometre wide. Zone index = GRID_SIZE * row + column.
GRID_SIZE = 15
MAX_WEIGHT = 2.0
# Column -> label -> its share of trips, or of residents.
_TRIP_SHARES = {
    "period": {"peak": 0.4, "offpeak": 0.6},
    "purpose": {"work": 0.35, "shopping": 0.25, "leisure": 0.25, "other": 0.15},
}
_RESIDENT_SHARES = {
    "income_group": {"low": 0.2, "middle": 0.45, "high": 0.35},
    "age_group": {"young": 0.35, "middle": 0.45, "older": 0.2},
}
# The weight of each label above: an app reaches fewer poor and old people than the city has.
_WEIGHT_FACTORS = {"income_group": (1.4, 1.0, 0.77), "age_group": (0.8, 1.0, 1.35)}
_MAX_WALK_KM = 5.0


@functools.cache
def create_skims() -> dict[str, Columns]:
    """Return period -> stored column -> its matrix. A time of 0 means that there is no path."""
    generator = np.random.default_rng(0)
    positions = np.column_stack(np.divmod(np.arange(GRID_SIZE**2), GRID_SIZE))
    distances = np.maximum(1.25 * np.linalg.norm(positions[:, None] - positions, axis=2), 0.6)
    radii = np.linalg.norm(positions - GRID_SIZE // 2, axis=1)
    is_served = generator.random(len(radii)) > 0.015 * radii
    has_path = {"transit": is_served[:, None] & is_served, "walk": distances <= _MAX_WALK_KM}
    times = {
        f"time_{mode}": has_path.get(mode, True)
        * (access + pace * distances * generator.uniform(0.65, 1.45, distances.shape))
        for mode, (access, pace) in TRAVEL_TIMES.items()
    }
    parking_fees = generator.uniform(0, 7, len(radii)) * np.exp(-radii / 6)
    skims = {}
    for period, is_peak in zip(_TRIP_SHARES["period"], (1, 0), strict=True):
        skims[period] = round_columns(
            {
                **times,
                "distance_drive": distances,
                "time_drive": times["time_drive"] * (1 + 0.4 * is_peak),
                "cost_drive": 0.25 * distances + parking_fees * (0.5 + 0.5 * is_peak),
                "cost_transit": 1.5 + 0.08 * distances + 0.75 * is_peak,
                "wait_transit": generator.uniform(1, 20 - 8 * is_peak, distances.shape),
            }
        )
    return skims


def draw_phone_columns(generator: np.random.Generator, trip_counts: NDArray[np.int64]) -> Columns:
    """Draw the columns that an import stores, and each trip's two zone indices."""
    resident_count, trip_count = len(trip_counts), int(trip_counts.sum())

    def draw_labels(shares: dict[str, float], count: int) -> NDArray[np.int64]:
        return generator.choice(len(shares), count, p=list(shares.values()))

    groups = {name: draw_labels(each, resident_count) for name, each in _RESIDENT_SHARES.items()}
    attributes = {
        **groups,
        "weight": np.prod([np.take(_WEIGHT_FACTORS[name], groups[name]) for name in groups], 0),
        "has_car": generator.random(resident_count) < 0.72 + 0.11 * groups["income_group"],
        "has_children": generator.random(resident_count) < 0.3,
    }
    labels = {name: draw_labels(shares, trip_count) for name, shares in _TRIP_SHARES.items()}
    homes = np.repeat(generator.binomial(GRID_SIZE - 1, 0.5, (resident_count, 2)), trip_counts, 0)
    ends = np.clip(homes + generator.laplace(0, 1.8, homes.shape).round(), 0, GRID_SIZE - 1)
    pairs = np.column_stack([homes @ [GRID_SIZE, 1], ends @ [GRID_SIZE, 1]]).astype(np.int64)
    origins, destinations = generator.permuted(pairs, axis=1).T
    skims = list(create_skims().values())
    return round_columns(
        {
            **{
                name: np.choose(
                    labels["period"], [each[name][origins, destinations] for each in skims]
                )
                for name in skims[0]
            },
            **{
                f"available_{mode}": skims[0][f"time_{mode}"][origins, destinations] > 0
                for mode in TRAVEL_TIMES
            },
            **labels,
            "rain": generator.random(trip_count) < 0.2,
            **{name: np.repeat(values, trip_counts) for name, values in attributes.items()},
            "origin": origins,
            "destination": destinations,
        }
    )


PHONE_MODEL = GeneratingModel(
    coefficients={
        "asc_transit": Coefficient(0.2, 1.0, "normal"),
        "asc_bike": Coefficient(-1.4, 1.3, "normal"),
        "asc_walk": Coefficient(0.5),
        "b_time": Coefficient(-0.6, 0.4, "negative_lognormal"),
        "b_cost": Coefficient(-0.35),
        "b_wait": Coefficient(-0.7),
        "b_rain": Coefficient(-0.8),
        "b_work_transit": Coefficient(0.5),
        "b_low_income_transit": Coefficient(0.6),
        "theta_active": Coefficient(0.6),
    },
    alternatives=(
        dataclasses.replace(create_mode("drive", ()), availability_column="has_car"),
        create_mode(
            "transit",
            (
                Term("b_wait", "wait_transit", 10),
                Term("b_work_transit", "purpose", label="work"),
                Term("b_low_income_transit", "income_group", label="low"),
            ),
        ),
        create_mode("bike", (Term("b_rain", "rain"),)),
        create_mode("walk", (Term("b_rain", "rain"),)),
    ),
    draw_columns=draw_phone_columns,
    labels={name: tuple(shares) for name, shares in (_TRIP_SHARES | _RESIDENT_SHARES).items()},
    nests={"active": ("bike", "walk")},
)
