"""The data dictionaries of the presets. A range is exceeded in under one of 10**11 trips."""

from typing import Any

from choiceledger.dictionary.files import create_dictionary
from choiceledger.dictionary.records import Dictionary
from choiceledger.simulation.synthetic.generating_model import ColumnSampler, GeneratingModel
from choiceledger.simulation.synthetic.phone_model import MAX_WEIGHT, draw_phone_columns
from choiceledger.simulation.synthetic.travel_models import draw_city_columns, draw_town_columns

_Table = dict[str, Any]

_MODES = {"drive": "car", "transit": "bus or train", "bike": "bicycle", "walk": "walking"}


def _define_quantity(
    description: str, unit: str, maximum: float, median_range: tuple[float, float] | None = None
) -> _Table:
    bounds = {"minimum": 0, "maximum": maximum, "median_range": median_range}
    return {"description": description, "unit": unit, **bounds}


def _define_score(description: str) -> _Table:
    return _define_quantity(description, "standard deviations", 7) | {"minimum": -7}


def _define_indicator(description: str) -> _Table:
    return {"description": description, "type": "indicator"}


def _define_modes(maximum_minutes: dict[str, float]) -> dict[str, _Table]:
    columns = {}
    for mode, maximum in maximum_minutes.items():
        columns[f"time_{mode}"] = _define_quantity(
            f"Travel time by {_MODES[mode]}", "minutes", maximum, (2, min(100, maximum))
        )
        columns[f"available_{mode}"] = _define_indicator(f"Travel by {_MODES[mode]} is possible")
    return columns


_TOWN_COLUMNS = {
    "distance_km": _define_quantity("Length of the trip", "km", 25, (0.5, 15)),
    **_define_modes({"drive": 300, "transit": 400, "bike": 600, "walk": 1800}),
    "cost_drive": _define_quantity("Fuel and parking", "dollars", 120, (0.2, 10)),
    "cost_transit": _define_quantity("Fare", "dollars", 10, (1, 5)),
    "wait_transit": _define_quantity("Waiting time", "minutes", 240, (1, 30)),
    "hill": _define_quantity("Hilliness of the route; 0 is flat", "", 20),
    "rain": _define_indicator("It rained"),
    "income": _define_score("Household income"),
}
_CITY_COLUMNS = _TOWN_COLUMNS | {
    "congestion": _define_quantity("Congestion on the route; 0 is free flow", "", 15),
    "transfers": _define_quantity("Transfers by transit", "", 20),
    "peak": _define_indicator("The trip began in a peak period"),
    "work": _define_indicator("The trip was to or from work"),
    "weekend": _define_indicator("The trip was on a weekend"),
    "night": _define_indicator("The trip was at night"),
    "age": _define_score("Age"),
    "children": _define_indicator("The household has children"),
}
_PHONE_COLUMNS = {
    "distance_drive": _define_quantity("Distance by road", "km", 30, (0.5, 15)),
    **_define_modes({"drive": 120, "transit": 150, "bike": 150, "walk": 120}),
    "cost_drive": _define_quantity("Fuel and parking", "dollars", 15, (0.2, 10)),
    "cost_transit": _define_quantity("Fare", "dollars", 5, (1, 5)),
    "wait_transit": _define_quantity("Waiting time", "minutes", 30, (1, 30)),
    "period": {"description": "Period of the departure"},
    "purpose": {"description": "Purpose of the trip"},
    "rain": _define_indicator("It rained"),
    "weight": _define_quantity("Survey weight of the resident", "", MAX_WEIGHT)
    | {"per_resident": True},
    "income_group": {"description": "Household income"},
    "age_group": {"description": "Age"},
    "has_car": _define_indicator("The resident can use a car"),
    "has_children": _define_indicator("The household has children"),
}
_COLUMNS: dict[ColumnSampler, dict[str, _Table]] = {
    draw_town_columns: _TOWN_COLUMNS,
    draw_city_columns: _CITY_COLUMNS,
    draw_phone_columns: _PHONE_COLUMNS,
}


def create_preset_dictionary(model: GeneratingModel) -> Dictionary | None:
    """Return None if model draws other columns than a preset does."""
    if model.draw_columns not in _COLUMNS:
        return None
    columns = {
        name: table | ({"labels": list(model.labels[name])} if name in model.labels else {})
        for name, table in _COLUMNS[model.draw_columns].items()
    }
    modes = {name: {"description": text.capitalize()} for name, text in _MODES.items()}
    return create_dictionary({"modes": modes, "columns": columns})
