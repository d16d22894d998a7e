"""Random sequences of exports without trip identifiers give the true trips, or change nothing."""

import datetime
import random
from typing import NamedTuple

import pytest

from choiceledger.importer.errors import AmbiguousTripsError
from choiceledger.importer.merging import sorter
from choiceledger.node.store.residents import ResidentRow
from tests.node.hosts import APPEND, MERGE, Host

RESIDENTS = [ResidentRow(f"r{index}", (), 1.0) for index in range(6)]
START = datetime.datetime(2026, 3, 2)
# The columns that place a trip in time, and their format.
LAYOUTS = {
    "undated": ("wave", "1"),
    "birth date": ("born", "1980-05-17"),
    "date": ("date", "%Y-%m-%d"),
    "birth date and date": ("born,date", "1980-05-17,%Y-%m-%d"),
    "timestamp": ("start", "%Y-%m-%dT%H:%M"),
    "date and timestamp": ("date,start", "%Y-%m-%d,%Y-%m-%dT%H:%M"),
    "date and time": ("date,start_time", "%Y-%m-%d,%H:%M"),
}
TIMED_LAYOUTS = ["timestamp", "date and timestamp", "date and time"]


class Trip(NamedTuple):
    departure: datetime.datetime
    resident_id: str
    minutes: int


def list_trips(generator, first_half_day, stop_half_day, habit_share):
    return [
        Trip(
            START + datetime.timedelta(hours=8 + 24 * (half_day // 2) + 9 * (half_day % 2)),
            resident.resident_id,
            10 if index < habit_share * len(RESIDENTS) else generator.randrange(10, 60),
        )
        for half_day in range(first_half_day, stop_half_day)
        for index, resident in enumerate(RESIDENTS)
        if index == 0 or generator.random() < 0.9
    ]


def import_trips(host, layout, trips, **options):
    columns, template = LAYOUTS[layout]
    rows = (f"{each.resident_id},bus,{each.minutes},{each.departure:{template}}" for each in trips)
    text = "\n".join([f"resident_id,choice,minutes,{columns}", *rows])
    host.import_files(text, residents=RESIDENTS, **options)


def check_store(host, trips):
    assert sorted((each.resident_id, each.minutes) for each in trips) == sorted(
        (name, trip["minutes"]) for name, diary in host.read_trips().items() for trip in diary
    )


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("habit_share", [0, 0.5, 1])
@pytest.mark.parametrize("seed", range(2))
def test_exports_give_the_true_trips_or_stop(tmp_path, monkeypatch, layout, habit_share, seed):
    monkeypatch.setattr(sorter, "BUFFER_BYTES", 20_000)
    host, generator, stop = Host(tmp_path), random.Random(seed), 6
    trips = list_trips(generator, 0, stop, habit_share)
    import_trips(host, layout, trips)
    for _ in range(25):
        start, stop = stop, stop + generator.randint(3, 6)
        earlier, added = trips, list_trips(generator, start, stop, habit_share)
        kind = generator.choice(["increment"] * 2 + ["whole", "window", "corrected", "recomputed"])
        trips = rows = earlier + added
        options = {"mapping": MERGE}
        if kind == "increment":
            rows, options = added, {"mapping": APPEND}
        elif kind == "window" and layout not in ("undated", "birth date"):
            first_day = earlier[-1].departure.date() - datetime.timedelta(days=2)
            rows = [each for each in trips if each.departure.date() >= first_day]
        elif kind in ("corrected", "recomputed"):
            indices = range(len(earlier))
            for index in indices if kind == "recomputed" else [generator.choice(indices)]:
                trips[index] = trips[index]._replace(minutes=trips[index].minutes + 1)
            options = {"replace_trips": True}
        try:
            import_trips(host, layout, generator.sample(rows, len(rows)))
        except AmbiguousTripsError:
            is_day_continued = kind == "increment" and start % 2
            assert "replace_trips" in options or is_day_continued or "%" not in LAYOUTS[layout][1]
            check_store(host, earlier)
            import_trips(host, layout, rows, **options)
        check_store(host, trips)


@pytest.mark.parametrize("layout", TIMED_LAYOUTS)
@pytest.mark.parametrize("selection", [slice(1), slice(20, 21), slice(-1, None), slice(None)])
@pytest.mark.parametrize("minutes", [-120, 5])
def test_export_with_corrected_times_is_refused(tmp_path, layout, selection, minutes):
    host, trips = Host(tmp_path), list_trips(random.Random(0), 0, 10, 0)
    import_trips(host, layout, trips)
    shift = datetime.timedelta(minutes=minutes)
    trips[selection] = [
        each._replace(departure=each.departure + shift) for each in trips[selection]
    ]
    with pytest.raises(AmbiguousTripsError):
        import_trips(host, layout, trips)


@pytest.mark.parametrize("layout", ["date", *TIMED_LAYOUTS])
@pytest.mark.parametrize("habit_share", [0, 1])
def test_weeks_may_arrive_in_any_order(tmp_path, layout, habit_share):
    host, generator, trips = Host(tmp_path), random.Random(0), []
    for week in (2, 0, 3, 1):
        added = list_trips(generator, 14 * week, 14 * week + 14, habit_share)
        import_trips(host, layout, added)
        check_store(host, trips := trips + added)
