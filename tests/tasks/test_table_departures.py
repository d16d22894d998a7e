"""Jobs of several groups of tables, whose residents leave after the first group is measured."""

import functools

import numpy as np
import pytest

from choiceledger.tasks.tabulate.record import TabulationTask
from choiceledger.tasks.tabulate.table_syntax import parse_table
from tests.estimation.departures import run_with_departure
from tests.tasks.support import create_diaries, index_rows

RESIDENT_COUNT, TRIP_COUNT = 6000, 4
EDGES = ", ".join(map(str, range(1, 32)))
# The last of these tables does not fit into the queries of the first group.
TABLE_TEXTS = (
    "count",
    "count by choice(0.5)",
    "share choice(0.5)",
    "mean distance(0, 200)",
    *(f"share x{index}({EDGES}) by y{index}({EDGES[:-4]})" for index in range(4)),
)


@functools.cache
def run_tabulation(departed_count, departed_length=TRIP_COUNT, is_last_group_withheld=False):
    """The residents who leave before the last query take the bus, and travel 200 km."""
    lengths = np.where(np.arange(RESIDENT_COUNT) < departed_count, departed_length, TRIP_COUNT)
    diaries = create_diaries(lengths)
    columns, is_departed = diaries.columns, diaries.columns["row"] < departed_count
    columns["choice"][is_departed] = 1
    columns["distance"] = np.where(is_departed, 200, columns["fare"])
    columns.update({f"{x}{index}": columns["fare"] for x in "xy" for index in range(4)})
    if is_last_group_withheld:  # No segment has 500 residents.
        columns["y3"] = 1.0 * (columns["row"] % 32)
    task = TabulationTask(tuple(map(parse_table, TABLE_TEXTS)))
    result = run_with_departure(task, diaries, departed_count, 1, 50.0)
    choices = columns["choice"][~is_departed]
    return index_rows(result.estimate), {
        "residents": RESIDENT_COUNT - departed_count,
        "trips": len(choices),
        "trips[choice=0.5 or more]": choices.sum(),
        "share.choice.0.5 or more": choices.mean(),
        "mean.distance": columns["distance"][~is_departed].mean(),
    }


@pytest.mark.parametrize("departed_count", [6, 60, 600, 3000])
def test_earlier_group_of_tables_describes_those_who_remain(departed_count):
    rows, expected = run_tabulation(departed_count)
    assert [x for x, value in expected.items() if not rows[x].lower <= value <= rows[x].upper] == []


@pytest.mark.parametrize(("departed_count", "length"), [(60, 28), (600, 28), (3000, 1)])
def test_earlier_group_of_tables_allows_for_the_length_of_departed_diaries(departed_count, length):
    rows, expected = run_tabulation(departed_count, length)
    assert [x for x, value in expected.items() if not rows[x].lower <= value <= rows[x].upper] == []


def test_earlier_group_allows_for_long_diaries_if_the_last_group_is_withheld():
    rows, expected = run_tabulation(600, 28, is_last_group_withheld=True)
    assert [x for x, value in expected.items() if not rows[x].lower <= value <= rows[x].upper] == []


def test_departure_widens_an_overall_share_by_the_departed_fraction_times_the_cap():
    before, after = (run_tabulation(count)[0]["share.choice.0.5 or more"] for count in (0, 60))
    assert after.upper - after.lower < before.upper - before.lower + 2 * 0.011 * 2


def test_count_of_an_earlier_group_is_that_of_the_last_population():
    assert run_tabulation(600)[0]["residents"].value == pytest.approx(5400, rel=0.01)
