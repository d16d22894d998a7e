"""The geometry of the report's line plots. The template draws them as SVG."""

import math
from collections.abc import Mapping
from dataclasses import dataclass

WIDTH, HEIGHT = 300, 170
LEFT, RIGHT, TOP, BOTTOM = 56, 286, 10, 146

_MAX_POINT_COUNT = 400


@dataclass(frozen=True)
class Tick:
    position: float
    label: str


@dataclass(frozen=True)
class Plot:
    """A series over steps, in SVG coordinates. band is the top and height of a shaded interval."""

    title: str
    points: list[tuple[float, float]]
    x_ticks: list[Tick]
    y_ticks: list[Tick]
    band: tuple[float, float] | None


def create_plot(
    title: str,
    values: Mapping[int, float],
    last_step: int,
    band: tuple[float, float] | None = None,
) -> Plot:
    """Plot values, which are keyed by step in ascending order."""
    extent = [*values.values(), *(band or ())]
    y_values = compute_tick_values(min(extent), max(extent))

    def scale_x(step: float) -> float:
        return round(LEFT + (RIGHT - LEFT) * step / last_step, 1)

    def scale_y(value: float) -> float:
        fraction = (value - y_values[0]) / (y_values[-1] - y_values[0])
        return round(BOTTOM - (BOTTOM - TOP) * fraction, 1)

    return Plot(
        title,
        [(scale_x(step), scale_y(values[step])) for step in _select_steps(values)],
        [
            Tick(scale_x(step), f"{step:,.0f}")
            for step in compute_tick_values(0, last_step)
            if step <= last_step and step % 1 == 0
        ],
        [Tick(scale_y(value), f"{value:,.7g}") for value in y_values],
        band and (scale_y(band[1]), round(scale_y(band[0]) - scale_y(band[1]), 1)),
    )


def compute_tick_values(lower: float, upper: float) -> list[float]:
    """Return up to seven round numbers that span [lower, upper]."""
    if upper - lower <= 1e-6 * abs(upper):
        margin = abs(upper) / 10 or 1.0
        lower, upper = lower - margin, upper + margin
    minimum_spacing = (upper - lower) / 5
    power = 10.0 ** math.floor(math.log10(minimum_spacing))
    spacing = next(factor * power for factor in (1, 2, 5, 10) if factor * power >= minimum_spacing)
    indices = range(math.floor(lower / spacing), math.ceil(upper / spacing) + 1)
    return [index * spacing for index in indices]


def _select_steps(values: Mapping[int, float]) -> list[int]:
    """Thin a long series, keeping each run's extremes so that no spike disappears."""
    steps = list(values)
    run_length = math.ceil(2 * len(steps) / _MAX_POINT_COUNT)
    selected = {steps[0], steps[-1]}
    for start in range(0, len(steps), run_length):
        run = steps[start : start + run_length]
        selected |= {min(run, key=values.__getitem__), max(run, key=values.__getitem__)}
    return sorted(selected)
