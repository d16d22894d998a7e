"""The presets, and populations that are hard to estimate, by name."""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from choiceledger.simulation.generating_model import (
    Alternative,
    Coefficient,
    Columns,
    GeneratingModel,
    Term,
)
from choiceledger.simulation.populations import PRESETS, PopulationSpec
from choiceledger.simulation.travel_models import (
    TOWN_MODEL,
    create_mode,
    draw_town_columns,
    round_columns,
)

_TOWN = PRESETS["town"]
_TOWN_MEDIAN_TRIP_COUNT = 22
_ROUTE_COUNT = 12


def _replace_town_coefficients(**coefficients: Coefficient) -> GeneratingModel:
    return replace(TOWN_MODEL, coefficients={**TOWN_MODEL.coefficients, **coefficients})


def _select_town_coefficients(*names: str) -> dict[str, Coefficient]:
    return {name: TOWN_MODEL.coefficients[name] for name in names}


def _draw_columns_in_cents_and_hours(
    generator: np.random.Generator, trip_counts: NDArray[np.int64]
) -> Columns:
    factors = {"cost": 100, "time": 1 / 60, "wait": 1 / 60}
    columns = draw_town_columns(generator, trip_counts)
    return {name: values * factors.get(name[:4], 1) for name, values in columns.items()}


def _draw_route_columns(generator: np.random.Generator, trip_counts: NDArray[np.int64]) -> Columns:
    trip_count = int(trip_counts.sum())
    distance = np.minimum(generator.lognormal(0.9, 0.8, trip_count), 25.0)
    columns: dict[str, NDArray[np.generic]] = {}
    for index in range(_ROUTE_COUNT):
        columns[f"time_{index}"] = (5 + 4 * distance) * generator.lognormal(0, 0.4, trip_count)
        columns[f"cost_{index}"] = generator.exponential(1 + 0.3 * distance)
        columns[f"available_{index}"] = generator.random(trip_count) < (1.0 if index < 2 else 0.8)
    return round_columns(columns)


_SMALL_MODEL = GeneratingModel(
    coefficients={
        **_select_town_coefficients("asc_transit", "asc_walk", "b_time", "b_cost", "b_rain"),
        "asc_bike": Coefficient(-0.5),
    },
    alternatives=(
        create_mode("drive", ()),
        create_mode("transit", ()),
        create_mode("bike", (Term("b_rain", "rain"),)),
        create_mode("walk", (Term("b_rain", "rain"),)),
    ),
    draw_columns=draw_town_columns,
)

_CENTS_AND_HOURS_MODEL = replace(
    _replace_town_coefficients(
        b_time=Coefficient(1.1, 0.45, "negative_lognormal"),
        b_cost=Coefficient(-0.0035),
        b_wait=Coefficient(-3.6),
    ),
    alternatives=tuple(
        replace(mode, terms=tuple(replace(term, divisor=1) for term in mode.terms))
        for mode in TOWN_MODEL.alternatives
    ),
    draw_columns=_draw_columns_in_cents_and_hours,
)

_TWO_ALTERNATIVE_MODEL = replace(
    TOWN_MODEL,
    coefficients=_select_town_coefficients(
        "asc_transit", "b_time", "b_cost", "b_wait", "b_income_transit"
    ),
    alternatives=(
        TOWN_MODEL.alternatives[0],
        replace(TOWN_MODEL.alternatives[1], availability_column=None),
    ),
)

_TWELVE_ALTERNATIVE_MODEL = GeneratingModel(
    coefficients={
        **_select_town_coefficients("b_time", "b_cost"),
        "asc_1": Coefficient(0.3, 1.0, "normal"),
        **{f"asc_{index}": Coefficient((6 - index) / 8) for index in range(2, _ROUTE_COUNT)},
    },
    alternatives=tuple(
        Alternative(
            f"route_{index}",
            (
                *([Term(f"asc_{index}")] if index else []),
                Term("b_time", f"time_{index}", 10),
                Term("b_cost", f"cost_{index}"),
            ),
            f"available_{index}",
        )
        for index in range(_ROUTE_COUNT)
    ),
    draw_columns=_draw_route_columns,
)

CASES: dict[str, PopulationSpec] = {
    **PRESETS,
    "small": PopulationSpec(_SMALL_MODEL, 6_000, 12, 60_000, epsilon=1.0, trip_count_sigma=0.0),
    "cents_and_hours": replace(_TOWN, model=_CENTS_AND_HOURS_MODEL),
    "rare_mode": replace(
        _TOWN, model=_replace_town_coefficients(asc_bike=Coefficient(-4.15, 1.0, "normal"))
    ),
    "heavy_travellers": replace(
        _TOWN, trip_count_overrides=((0.003, 25 * _TOWN_MEDIAN_TRIP_COUNT),)
    ),
    "extreme_diaries": replace(_TOWN, trip_count_overrides=((0.05, 0), (0.1, 1), (0.001, 5_000))),
    "two_alternatives": replace(_TOWN, model=_TWO_ALTERNATIVE_MODEL),
    "twelve_alternatives": replace(_TOWN, model=_TWELVE_ALTERNATIVE_MODEL),
    "zero_sd": replace(
        _TOWN, model=_replace_town_coefficients(asc_transit=Coefficient(0.4, 0.0, "normal"))
    ),
}
