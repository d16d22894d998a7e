"""Numbers and tables as text."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from statistics import NormalDist

NORMAL_QUANTILE_95 = NormalDist().inv_cdf(0.975)

Row = Sequence[str]


@dataclass(frozen=True)
class Table:
    """One table of a job's results, which the text output and the report both show.

    Attributes:
        rows: the header, then the data.
        text_column_count: how many leading columns hold labels instead of numbers.
        notes: sentences that explain the statistics. Only the report shows them.
        footnotes: sentences that the text output shows too.
    """

    title: str
    rows: Sequence[Row]
    text_column_count: int = 1
    notes: Sequence[str] = ()
    footnotes: Sequence[str] = ()


def format_table(rows: Sequence[Row], text_column_count: int = 1) -> str:
    """Align the first text_column_count columns to the left, and the others to the right."""
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join(
        "  ".join(
            cell.ljust(width) if index < text_column_count else cell.rjust(width)
            for index, (cell, width) in enumerate(zip(row, widths, strict=True))
        ).rstrip()
        for row in rows
    )


def format_number(value: float, uncertainty: float | None = None) -> str:
    """Show value to the third digit of its uncertainty, and to at most six digits of its own."""
    if not uncertainty or not math.isfinite(value):
        return f"{value:,.0f}" if abs(value) >= 1e4 else f"{value:.4g}"
    resolution = max(uncertainty, abs(value) / 1000)
    return f"{value:,.{max(0, 2 - math.floor(math.log10(resolution)))}f}"


def format_p_value(p_value: float) -> str:
    return f"{p_value:.4f}" if p_value >= 1e-4 else "<0.0001"
