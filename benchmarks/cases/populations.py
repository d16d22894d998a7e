"""The presets, and populations that are hard to estimate, by name."""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from choiceledger.simulation.synthetic.generating_model import (
    Alternative,
    Coefficient,
    Columns,
    GeneratingModel,
    Term,
)
from choiceledger.simulation.synthetic.populations import PRESETS, PopulationSpec
from choiceledger.simulation.synthetic.travel_models import (
    CITY_MODEL,
    TOWN_MODEL,
    create_mode,
    draw_town_columns,
    round_columns,
)

_TOWN = PRESETS["town"]
_TOWN_MEDIAN_TRIP_COUNT = 22
_ROUTE_COUNT = 12
_COVARIATE_COUNT = 36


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


def _draw_permit_columns(generator: np.random.Generator, trip_counts: NDArray[np.int64]) -> Columns:
    has_permit = np.repeat(generator.random(len(trip_counts)) < 0.02, trip_counts)
    return draw_town_columns(generator, trip_counts) | round_columns({"permit": has_permit})


def _draw_misreported_columns(
    generator: np.random.Generator, trip_counts: NDArray[np.int64]
) -> Columns:
    """One cost in a thousand is reported without its decimal point."""
    columns = draw_town_columns(generator, trip_counts)
    factors = np.where(generator.random(int(trip_counts.sum())) < 0.001, 10, 1)
    return columns | {"reported_cost_drive": factors * columns["cost_drive"]}


def _draw_wide_columns(generator: np.random.Generator, trip_counts: NDArray[np.int64]) -> Columns:
    values = generator.standard_normal((_COVARIATE_COUNT, int(trip_counts.sum())))
    values[1::2] = values[1::2] > 0.5
    covariates = {f"x{index}": row for index, row in enumerate(values)}
    return draw_town_columns(generator, trip_counts) | round_columns(covariates)


def _extend_town_model(effects: dict[tuple[str, str], float], **fields) -> GeneratingModel:
    """effects maps (column, mode) to the coefficient of a further term."""
    names = {key: f"b_{key[0]}_{key[1]}" for key in effects}
    model = _replace_town_coefficients(**{names[key]: Coefficient(effects[key]) for key in effects})
    alternatives = tuple(
        replace(
            mode,
            terms=(
                *mode.terms,
                *(Term(name, key[0]) for key, name in names.items() if key[1] == mode.name),
            ),
        )
        for mode in model.alternatives
    )
    return replace(model, alternatives=alternatives, **fields)


def _format_multinomial_logit(model: GeneratingModel) -> str:
    coefficients = dict.fromkeys(model.coefficients, Coefficient(0))
    return replace(model, coefficients=coefficients).format_model_text()


_WIDE_MODEL = _extend_town_model(
    {
        (f"x{index}", mode): ((7 * index + 3 * position) % 11 - 5) / 20
        for index in range(_COVARIATE_COUNT)
        for position, mode in enumerate(["transit", "bike", "walk"])
    },
    draw_columns=_draw_wide_columns,
)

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

_WIDE_CONSTANT_MODEL = replace(
    _SMALL_MODEL,
    coefficients={
        **_SMALL_MODEL.coefficients,
        "asc_transit": Coefficient(-1.0, 8.0, "normal"),
        "asc_bike": Coefficient(-2.0, 4.0, "normal"),
        "b_time": Coefficient(-0.6),
    },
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
    "rare_attribute": replace(
        _TOWN,
        model=_extend_town_model({("permit", "transit"): 0.8}, draw_columns=_draw_permit_columns),
    ),
    "wide_constants": PopulationSpec(
        _WIDE_CONSTANT_MODEL, 40_000, 40, 100_000, 1.0, trip_count_overrides=((0.5, 2), (0.5, 3))
    ),
    "wide": replace(_TOWN, model=_WIDE_MODEL, epsilon=20.0),
    "town_logit": _TOWN,
    "city_logit": replace(_TOWN, model=CITY_MODEL, trip_count=3_000_000, epsilon=4.0),
    "misreported_costs": replace(
        _TOWN, model=replace(TOWN_MODEL, draw_columns=_draw_misreported_columns)
    ),
}

# The cases that are fitted with another model than the one that generated them.
MISSPECIFIED_MODELS = {
    "town_logit": _format_multinomial_logit(TOWN_MODEL),
    "city_logit": _format_multinomial_logit(CITY_MODEL),
    "misreported_costs": _TOWN.model_text.replace("cost_drive", "reported_cost_drive"),
}
