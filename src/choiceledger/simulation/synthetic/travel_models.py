"""The generating models of the presets: drive, transit, bike or walk.

Times are in minutes and costs in dollars. Utilities divide times by 10.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from choiceledger.simulation.synthetic.generating_model import (
    Alternative,
    Coefficient,
    Columns,
    GeneratingModel,
    Term,
)

# Mode -> (access time in minutes, minutes per kilometre).
TRAVEL_TIMES = {"drive": (4, 2), "transit": (6, 3), "bike": (2, 4), "walk": (0, 12)}
_MAX_WALK_KM = 6.0

_COVARIATES = ("rain", "peak", "work", "weekend", "night", "income", "age", "children")
# Mode -> the effect of each of _COVARIATES on its utility, relative to driving.
_COVARIATE_EFFECTS = {
    "transit": (-0.2, 0.4, 0.5, -0.4, -0.5, -0.3, -0.15, -0.3),
    "bike": (-1.0, 0.1, 0.3, 0.3, -0.7, 0.1, -0.4, -0.4),
    "walk": (-0.6, -0.1, -0.3, 0.3, -0.4, -0.1, -0.2, -0.15),
}


def draw_town_columns(generator: np.random.Generator, trip_counts: NDArray[np.int64]) -> Columns:
    """Draw the attributes of the four modes. At least one mode is available for every trip."""
    resident_count, trip_count = len(trip_counts), int(trip_counts.sum())
    distance = np.minimum(generator.lognormal(0.9, 0.8, trip_count), 25.0)
    is_walkable = distance <= _MAX_WALK_KM
    has_car = np.repeat(generator.random(resident_count) < 0.88, trip_counts)
    has_bike = np.repeat(generator.random(resident_count) < 0.75, trip_counts)
    parking_fee = (generator.random(trip_count) < 0.3) * generator.exponential(4.0, trip_count)
    columns = {
        "distance_km": distance,
        **{
            f"time_{mode}": access + pace * distance * generator.lognormal(0, 0.25, trip_count)
            for mode, (access, pace) in TRAVEL_TIMES.items()
        },
        "cost_drive": 0.3 * distance + parking_fee,
        "cost_transit": 1.5 + 0.1 * distance + generator.random(trip_count),
        "wait_transit": generator.exponential(8.0, trip_count),
        "hill": generator.exponential(0.6, trip_count),
        "rain": generator.random(trip_count) < 0.2,
        "income": np.repeat(generator.standard_normal(resident_count), trip_counts),
        "available_drive": has_car & (generator.random(trip_count) < 0.95),
        "available_transit": ~is_walkable | (generator.random(trip_count) < 0.9),
        "available_bike": has_bike,
        "available_walk": is_walkable,
    }
    return round_columns(columns)


def draw_city_columns(generator: np.random.Generator, trip_counts: NDArray[np.int64]) -> Columns:
    """Draw the town's columns and further trip-level and resident-level covariates."""
    resident_count, trip_count = len(trip_counts), int(trip_counts.sum())
    town_columns = draw_town_columns(generator, trip_counts)
    shares = {"peak": 0.4, "work": 0.35, "weekend": 0.28, "night": 0.12}
    columns = {
        "congestion": generator.exponential(0.5, trip_count),
        "transfers": generator.poisson(0.3 + town_columns["distance_km"] / 15),
        **{name: generator.random(trip_count) < share for name, share in shares.items()},
        "age": np.repeat(generator.standard_normal(resident_count), trip_counts),
        "children": np.repeat(generator.random(resident_count) < 0.3, trip_counts),
    }
    return town_columns | round_columns(columns)


def round_columns(columns: Mapping[str, NDArray[np.generic]]) -> Columns:
    """Round to two decimals, so that CSV and Parquet files hold exactly the same values."""
    # Adding zero turns -0.0 into 0.0.
    return {name: values.astype(np.float64).round(2) + 0.0 for name, values in columns.items()}


def create_mode(name: str, extra_terms: Sequence[Term]) -> Alternative:
    """Return a mode with its time and cost terms, a constant (except drive) and extra_terms."""
    terms = [] if name == "drive" else [Term(f"asc_{name}")]
    terms.append(Term("b_time", f"time_{name}", 10))
    if name in ("drive", "transit"):
        terms.append(Term("b_cost", f"cost_{name}"))
    return Alternative(name, (*terms, *extra_terms), f"available_{name}")


def _create_covariate_terms(mode: str) -> list[Term]:
    return [Term(f"b_{covariate}_{mode}", covariate) for covariate in _COVARIATES]


_WAIT_TERM = Term("b_wait", "wait_transit", 10)
_ACTIVE_MODE_TERMS = (Term("b_rain", "rain"), Term("b_hill", "hill"))

TOWN_MODEL = GeneratingModel(
    coefficients={
        "asc_transit": Coefficient(0.4, 1.0, "normal"),
        "asc_bike": Coefficient(-0.8, 1.4, "normal"),
        "asc_walk": Coefficient(1.0),
        "b_time": Coefficient(-0.7, 0.45, "negative_lognormal"),
        "b_cost": Coefficient(-0.35),
        "b_wait": Coefficient(-0.6),
        "b_rain": Coefficient(-0.8),
        "b_hill": Coefficient(-0.4),
        "b_income_transit": Coefficient(-0.3),
    },
    alternatives=(
        create_mode("drive", ()),
        create_mode("transit", (_WAIT_TERM, Term("b_income_transit", "income"))),
        create_mode("bike", _ACTIVE_MODE_TERMS),
        create_mode("walk", _ACTIVE_MODE_TERMS),
    ),
    draw_columns=draw_town_columns,
)

CITY_MODEL = GeneratingModel(
    coefficients={
        "asc_transit": Coefficient(0.4, 1.0, "normal"),
        "asc_bike": Coefficient(-0.8, 1.4, "normal"),
        "asc_walk": Coefficient(1.0, 0.9, "normal"),
        "b_time": Coefficient(-0.7, 0.45, "negative_lognormal"),
        "b_cost": Coefficient(-1.2, 0.55, "negative_lognormal"),
        "b_wait": Coefficient(-0.6, 0.3, "normal"),
        "b_congestion": Coefficient(-0.5),
        "b_transfers": Coefficient(-0.35),
        "b_hill_bike": Coefficient(-0.6),
        "b_hill_walk": Coefficient(-0.25),
        **{
            f"b_{covariate}_{mode}": Coefficient(effect)
            for mode, effects in _COVARIATE_EFFECTS.items()
            for covariate, effect in zip(_COVARIATES, effects, strict=True)
        },
    },
    alternatives=(
        create_mode("drive", (Term("b_congestion", "congestion"),)),
        create_mode(
            "transit",
            (_WAIT_TERM, Term("b_transfers", "transfers"), *_create_covariate_terms("transit")),
        ),
        create_mode("bike", (Term("b_hill_bike", "hill"), *_create_covariate_terms("bike"))),
        create_mode("walk", (Term("b_hill_walk", "hill"), *_create_covariate_terms("walk"))),
    ),
    draw_columns=draw_city_columns,
)
