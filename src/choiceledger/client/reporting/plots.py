"""The report's plots, as SVG images. journal/client-commands.md compares a plotting library."""

import base64
import math
import textwrap
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from xml.etree import ElementTree

from choiceledger.client.reporting.formatting import NORMAL_QUANTILE_95

# Lengths are in points.
_WIDTH, _LEFT, _RIGHT, _TOP, _BOTTOM, _BOTTOM_MARGIN = 238, 66, 220, 8, 118, 32
_INTERVAL_LEFT, _INTERVAL_HEIGHT, _LINE_HEIGHT = 24, 24, 10
_TARGET_TICK_COUNT = 5
_LABEL_LINE_LENGTH = 44
# A longer fit spends nearly all of its steps at the optimum, so a linear axis hides its approach.
_MAX_LINEAR_STEP_COUNT = 100
_LINE_COLOR, _BAND_COLOR, _GRID_COLOR, _TEXT_COLOR = "#1d5bb5", "#c9dcf5", "#e2e6ec", "#3d4654"


@dataclass(frozen=True)
class Plot:
    """uri is the image as a data URI, and description is its alternative text."""

    title: str
    description: str
    uri: str


@dataclass(frozen=True)
class Interval:
    label: str
    value: float
    lower: float
    upper: float


@dataclass(frozen=True)
class _Axis:
    """Spans its ticks, which ascend, and is linear in transform."""

    ticks: Sequence[float]
    transform: Callable[[float], float] = float

    def locate_value(self, value: float, start: float, stop: float) -> float:
        lower, upper = map(self.transform, (self.ticks[0], self.ticks[-1]))
        return round(start + (stop - start) * (self.transform(value) - lower) / (upper - lower), 1)


class _Canvas:
    """An image with both axis titles, and a horizontal axis from (left, bottom)."""

    def __init__(self, axis: _Axis, titles: tuple[str, str], left: int, bottom: int) -> None:
        self._root = ElementTree.Element(
            "svg",
            xmlns="http://www.w3.org/2000/svg",
            viewBox=f"0 0 {_WIDTH} {bottom + _BOTTOM_MARGIN}",
            style=f"font: 8.5px 'DejaVu Sans', Arial, sans-serif; fill: {_TEXT_COLOR}",
        )
        self.draw_path(f"M{left},{bottom} H{_RIGHT}", _TEXT_COLOR)
        for tick in axis.ticks:
            x = axis.locate_value(tick, left, _RIGHT)
            self.draw_path(f"M{x},{bottom} v3", _TEXT_COLOR)
            self.draw_text(_format_tick(tick), x, bottom + 13)
        self.draw_text(titles[0], (left + _RIGHT) / 2, bottom + 26)
        for index, line in enumerate(titles[1].split("\n"), 1):
            y = _LINE_HEIGHT * index
            self.draw_text(line, -(_TOP + bottom) / 2, y, transform="rotate(-90)")

    def add_element(self, tag: str, **attributes: object) -> ElementTree.Element:
        texts = {name.replace("_", "-"): str(value) for name, value in attributes.items()}
        return ElementTree.SubElement(self._root, tag, texts)

    def draw_path(self, commands: str, color: str) -> None:
        width = 1.2 if color == _LINE_COLOR else 0.7
        self.add_element("path", d=commands, stroke=color, stroke_width=width, fill="none")

    def draw_marker(self, x: float, y: float) -> None:
        self.add_element("circle", cx=x, cy=y, r=2.4, fill=_LINE_COLOR)

    def draw_text(
        self, text: str, x: float, y: float, anchor: str = "middle", **attributes: object
    ) -> None:
        element = self.add_element("text", x=x, y=y, text_anchor=anchor, **attributes)
        element.text = "".join(item if item.isprintable() else " " for item in text)

    def render_plot(self, title: str, description: str) -> Plot:
        content = base64.b64encode(ElementTree.tostring(self._root)).decode()
        return Plot(title, description, f"data:image/svg+xml;base64,{content}")


def plot_series(title: str, axis_title: str, values: Mapping[int, float]) -> Plot:
    """Plot values, which are keyed by step in ascending order."""
    canvas = _draw_series(_create_linear_axis(values.values()), axis_title, values)
    return canvas.render_plot(title, f"{axis_title} by step")


def plot_trajectory(
    title: str, values: Mapping[int, float], estimate: float, standard_error: float
) -> Plot:
    """Plot a parameter's distance from its estimate, on an axis that is linear only near 0.

    A search starts hundreds of standard errors away and ends within one, and both must be visible.
    """
    distances = {step: (value - estimate) / standard_error for step, value in values.items()}
    ticks = [0.0]
    for sign in -1, 1:
        extreme = max([10, *(sign * x for x in filter(math.isfinite, distances.values()))])
        exponent = math.ceil(math.log10(extreme))
        ticks += [sign * 10.0**item for item in range(exponent, -1, -math.ceil(exponent / 4))]
    axis = _Axis(sorted(ticks), lambda value: math.asinh(4 * value))
    canvas = _draw_series(axis, "Standard errors\nfrom the estimate", distances, NORMAL_QUANTILE_95)
    return canvas.render_plot(title, "Standard errors from the estimate, by step")


def plot_intervals(title: str, axis_titles: tuple[str, str], intervals: Sequence[Interval]) -> Plot:
    """Plot one interval a row. Its label lies above it, so that both fit a narrow screen."""
    axis = _create_linear_axis([0.0, *(x for item in intervals for x in (item.lower, item.upper))])
    labels = [textwrap.wrap(item.label, _LABEL_LINE_LENGTH) or [""] for item in intervals]
    extra_height = _LINE_HEIGHT * (max(map(len, labels)) - 1)
    row_height = _INTERVAL_HEIGHT + extra_height
    left, bottom = _INTERVAL_LEFT, _TOP + row_height * len(intervals)
    canvas = _Canvas(axis, axis_titles, left, bottom)
    for tick in axis.ticks:
        x = axis.locate_value(tick, left, _RIGHT)
        canvas.draw_path(f"M{x},{_TOP} V{bottom}", _GRID_COLOR if tick else _TEXT_COLOR)
    for top, lines, item in zip(range(_TOP, bottom, row_height), labels, intervals, strict=True):
        canvas.draw_path(f"M{left},{top} H{_RIGHT}", _BAND_COLOR)
        outline = "stroke: white; stroke-width: 3; stroke-linejoin: round; paint-order: stroke"
        for number, line in enumerate(lines, 1):
            canvas.draw_text(line, left + 2, top + number * _LINE_HEIGHT, "start", style=outline)
        if math.isfinite(sum(numbers := (item.lower, item.value, item.upper))):
            lower, x, upper = (axis.locate_value(number, left, _RIGHT) for number in numbers)
            y = top + extra_height + 17
            canvas.draw_path(f"M{lower},{y} H{upper}", _LINE_COLOR)
            canvas.draw_marker(x, y)
    return canvas.render_plot(title, " by ".join(axis_titles))


def _draw_series(
    axis: _Axis, axis_title: str, values: Mapping[int, float], band_radius: float = 0.0
) -> _Canvas:
    steps, step_title = _create_linear_axis(values), "Step"
    if max(values) > _MAX_LINEAR_STEP_COUNT:
        exponents = range(math.ceil(math.log10(max(values))) + 1)
        steps, step_title = _Axis([10**x for x in exponents], math.log), "Step (logarithmic)"
    canvas = _Canvas(steps, (step_title, axis_title), _LEFT, _BOTTOM)
    if band_radius:
        top, bottom = (axis.locate_value(x, _BOTTOM, _TOP) for x in (band_radius, -band_radius))
        commands = f"M{_LEFT},{top} H{_RIGHT} V{bottom} H{_LEFT}"
        canvas.add_element("path", d=commands, fill=_BAND_COLOR)
    for tick in axis.ticks:
        y = axis.locate_value(tick, _BOTTOM, _TOP)
        canvas.draw_path(f"M{_LEFT},{y} H{_RIGHT}", _GRID_COLOR if y < _BOTTOM else _TEXT_COLOR)
        canvas.draw_text(_format_tick(tick), _LEFT - 4, y + 3, "end")
    points = [
        (steps.locate_value(step, _LEFT, _RIGHT), axis.locate_value(value, _BOTTOM, _TOP))
        for step, value in values.items()
        if math.isfinite(value)
    ]
    if points:
        canvas.draw_path("M" + " ".join(f"{x},{y}" for x, y in points), _LINE_COLOR)
        canvas.draw_marker(*points[-1])
    return canvas


def _create_linear_axis(values: Iterable[float]) -> _Axis:
    """Return an axis with round ticks around the finite values. Integers get integer ticks."""
    finite = list(filter(math.isfinite, values)) or [0]
    lower, upper = min(finite), max(finite)
    if lower == upper:
        upper += abs(upper) / 100 or 1
    min_step = max((upper - lower) / (_TARGET_TICK_COUNT - 1), isinstance(lower, int))
    unit = 10.0 ** math.floor(math.log10(min_step))
    step = next(factor * unit for factor in (1, 2, 5, 10, 20) if factor * unit >= min_step)
    return _Axis([step * x for x in range(math.floor(lower / step), math.ceil(upper / step) + 1)])


def _format_tick(value: float) -> str:
    return f"{value:,.7g}"
