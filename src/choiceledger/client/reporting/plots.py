"""The report's plots, drawn by Matplotlib as SVG images."""

import base64
import contextlib
import io
import threading
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

import matplotlib.style
from matplotlib import ticker
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from choiceledger.client.reporting.formatting import NORMAL_QUANTILE_95

_WIDTH_INCHES, _HEIGHT_INCHES = 3.3, 2.1
_INTERVAL_HEIGHT_INCHES = 0.34
# A longer fit spends nearly all of its steps at the optimum, so a linear axis hides its approach.
_MAX_LINEAR_STEP_COUNT = 100
_LINE_COLOR, _BAND_COLOR, _TEXT_COLOR = "#1d5bb5", "#c9dcf5", "#3d4654"
_STYLE = {
    "font.size": 8.5,
    "font.sans-serif": ["DejaVu Sans", "Arial"],
    "svg.fonttype": "none",
    "svg.hashsalt": "choiceledger",
    "text.parse_math": False,
    "text.color": _TEXT_COLOR,
    "axes.labelcolor": _TEXT_COLOR,
    "axes.edgecolor": _TEXT_COLOR,
    "axes.spines.top": False,
    "axes.spines.right": False,
    "axes.axisbelow": True,
    "xtick.color": _TEXT_COLOR,
    "ytick.color": _TEXT_COLOR,
    "grid.color": "#e2e6ec",
    "lines.linewidth": 1.2,
    "lines.markersize": 4,
}

# Matplotlib's style is global, and a Client is shared between threads.
_style_lock = threading.Lock()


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


def plot_series(title: str, axis_title: str, values: Mapping[int, float]) -> Plot:
    """Plot values, which are keyed by step in ascending order."""
    with _open_axes(_HEIGHT_INCHES) as axes:
        _draw_series(axes, axis_title, values)
        are_integers = all(isinstance(value, int) for value in values.values())
        axes.yaxis.set_major_locator(ticker.MaxNLocator(5, integer=are_integers))
        axes.yaxis.set_major_formatter("{x:,.7g}")
        return _render_plot(title, f"{axis_title} by step", axes)


def plot_trajectory(
    title: str, values: Mapping[int, float], estimate: float, standard_error: float
) -> Plot:
    """Plot a parameter's distance from its estimate, on an axis that is linear only near 0.

    A search starts hundreds of standard errors away and ends within one, and both must be visible.
    """
    distances = {step: (value - estimate) / standard_error for step, value in values.items()}
    with _open_axes(_HEIGHT_INCHES) as axes:
        axes.set_yscale("symlog", linthresh=1, linscale=0.7)
        axes.axhspan(-NORMAL_QUANTILE_95, NORMAL_QUANTILE_95, color=_BAND_COLOR, linewidth=0)
        _draw_series(axes, "Standard errors\nfrom the estimate", distances)
        axes.yaxis.set_major_formatter("{x:,.0f}")
        return _render_plot(title, "Standard errors from the estimate, by step", axes)


def plot_intervals(title: str, axis_titles: tuple[str, str], intervals: Sequence[Interval]) -> Plot:
    """Plot one interval a row. Its label lies above it, so that both fit a narrow screen."""
    height_inches = 0.6 + _INTERVAL_HEIGHT_INCHES * len(intervals)
    with _open_axes(height_inches, left_margin=0.1) as axes:
        rows = range(len(intervals))
        lowers, uppers = [item.lower for item in intervals], [item.upper for item in intervals]
        axes.axvline(0, color=_TEXT_COLOR, linewidth=0.6)
        axes.hlines(rows, lowers, uppers, color=_LINE_COLOR)
        axes.plot([item.value for item in intervals], rows, "o", color=_LINE_COLOR)
        background = {"facecolor": "white", "linewidth": 0, "pad": 0.5}
        for row, item in enumerate(intervals):
            transform = axes.get_yaxis_transform()
            axes.text(0, row - 0.25, item.label, transform=transform, bbox=background)
            axes.axhline(row + 0.3, color=_BAND_COLOR, linewidth=0.6)
        axes.set(xlabel=axis_titles[0], ylabel=axis_titles[1], yticks=[])
        axes.set_ylim(len(intervals) - 0.6, -0.7)
        axes.spines.left.set_visible(False)
        axes.xaxis.set_major_locator(ticker.MaxNLocator(4))
        axes.xaxis.set_major_formatter("{x:,.7g}")
        axes.grid(axis="x")
        return _render_plot(title, " by ".join(axis_titles), axes)


@contextlib.contextmanager
def _open_axes(height_inches: float, left_margin: float = 0.26) -> Iterator[Axes]:
    # Fixed margins, because an automatic layout draws every figure twice.
    bottom, top = 0.45 / height_inches, 1 - 0.1 / height_inches
    with _style_lock, matplotlib.style.context(["default", _STYLE]):
        figure = Figure((_WIDTH_INCHES, height_inches))
        yield figure.add_axes((left_margin, bottom, 0.94 - left_margin, top - bottom))


def _draw_series(axes: Axes, axis_title: str, values: Mapping[int, float]) -> None:
    steps = list(values)
    axes.plot(steps, list(values.values()), color=_LINE_COLOR, marker="o", markevery=[-1])
    if steps[-1] > _MAX_LINEAR_STEP_COUNT:
        axes.set(xscale="log", xlabel="Step (logarithmic)")
    else:
        axes.set_xlabel("Step")
        axes.xaxis.set_major_locator(ticker.MaxNLocator(5, integer=True, min_n_ticks=1))
    axes.xaxis.set_major_formatter("{x:,.0f}")
    axes.set_ylabel(axis_title)
    axes.minorticks_off()
    axes.grid(axis="y")


def _render_plot(title: str, description: str, axes: Axes) -> Plot:
    image = io.BytesIO()
    axes.figure.canvas.print_figure(image, format="svg", metadata={"Date": None})
    uri = f"data:image/svg+xml;base64,{base64.b64encode(image.getvalue()).decode()}"
    return Plot(title, description, uri)
