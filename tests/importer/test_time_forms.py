"""Durations, departures and points as surveys and phone apps write them."""

import datetime

import numpy as np
import pyarrow as pa
import pytest

from choiceledger.dictionary.files import create_dictionary
from choiceledger.importer.errors import InputError
from choiceledger.importer.settings import read_settings
from choiceledger.importer.tables import read_table
from tests.importer.phone_host import HEADER, host, run_import

__all__ = ["host"]

DICTIONARY = create_dictionary(
    {
        "modes": {"drive": {}, "walk": {}},
        "columns": {
            "time_walk": {"unit": "minutes", "optional": True},
            "departure_time": {"unit": "hours", "optional": True},
            "started": {"type": "date", "optional": True},
        },
    }
)
# 2026-03-02 15:00 UTC, which is 08:00 in the example's time zone.
INSTANT = 1_772_463_600


def read_column(directory, name, cells, mapping=""):
    rows = (f'r{index},walk,"{cell}"' for index, cell in enumerate(cells))
    (path := directory / "trips.csv").write_text("\n".join([f"resident_id,choice,{name}", *rows]))
    (directory / "mapping.toml").write_text(mapping)
    table = read_table(read_settings(directory / "mapping.toml", DICTIONARY), [path])
    return table.diaries.columns[name]


@pytest.mark.parametrize(
    ("name", "form", "cells", "expected"),
    [
        (
            "time_walk",
            None,
            ["00:12:30", "1:00:00", "NA", "0 days 00:00:01.5"],
            [12.5, 60, None, 0.025],
        ),
        ("time_walk", "hh:mm", ["1:30", "0:05:00", "-9"], [90, 5, None]),
        ("time_walk", "mm:ss", ["1:30", "75:00", "0:01.5"], [1.5, 75, 0.025]),
        ("departure_time", "hhmm", ["815", "0815", "0", "2530", "-9"], [8.25, 8.25, 0, 25.5, None]),
        ("departure_time", "minutes since midnight", ["495", ""], [8.25, None]),
        ("departure_time", "seconds since midnight", ["45000"], [12.5]),
        ("started", "milliseconds since 1970", [f"{INSTANT}250", "-9"], [INSTANT + 0.25, None]),
        ("started", "milliseconds since 1970", ["1.772463600E+12", "1.7724636E12"], [INSTANT] * 2),
        ("started", None, ["2026-03-02 15:00:00 UTC", "2026-03-02T15:00utc"], [INSTANT] * 2),
    ],
)
def test_form_is_stored_in_the_unit_of_the_dictionary(tmp_path, name, form, cells, expected):
    mapping = f'times.{name} = "{form}"\nmissing.{name} = [-9]' if form else ""
    actual = read_column(tmp_path, name, cells, mapping)
    np.testing.assert_allclose(actual, np.array(expected, float), rtol=1e-12)


@pytest.mark.parametrize(
    ("name", "mapping", "cell", "message"),
    [
        ("time_walk", "", "12:30", "row 2.*may be hours and minutes, or minutes and seconds"),
        ("time_walk", "", "00:75:00", "is not a duration"),
        ("time_walk", 'times.time_walk = "mm:ss"', "12:30:00", "is not a duration"),
        ("time_walk", 'times.time_walk = "hh:mm"\nunits.time_walk = "hours"', "1:30", "seconds to"),
        ("time_walk", 'times.time_walk = "hh.mm"', "1.30", "Invalid enum value"),
        ("departure_time", 'times.departure_time = "hhmm"', "875", "is not a time of the form"),
        ("departure_time", 'times.departure_time = "hhmm"', "8.15", "is not a time of the form"),
        ("departure_time", 'times.departure_time = "hhmm"', "9930", "under \\[missing\\]"),
        ("started", 'times.started = "milliseconds since 1970"', INSTANT, "is not a time"),
        ("started", 'times.started = "milliseconds since 1970"', "1.77247E+12", "has rounded"),
        ("started", 'times.started = "seconds since 1970"', "1.77246360e+09", "has rounded"),
    ],
)
def test_ambiguous_or_invalid_form_is_refused(tmp_path, name, mapping, cell, message):
    with pytest.raises(InputError, match=message):
        read_column(tmp_path, name, [cell], mapping)


def test_parquet_time_is_stored_in_the_unit_of_the_dictionary(host):
    columns = {
        "resident_id": ["r001"],
        "choice": ["walk"],
        "departure_time": [datetime.time(8, 15)],
    }
    host.import_files(host.write_parquet(columns), dictionary=DICTIONARY)
    assert host.read_column("departure_time") == [8.25]


@pytest.mark.parametrize("mapping", ["", '\ntimes.departure_time = "seconds since 1970"'])
@pytest.mark.parametrize("departure", [pa.array(["1.77246E+09"]), pa.array([INSTANT + 0.0], "f4")])
def test_rounded_departure_selects_no_period(host, mapping, departure):
    values = ["r001", "drive", "", -105.05, 39.75, -104.95, 39.75]
    columns = {name: [x] for name, x in zip(HEADER.strip().split(","), values, strict=True)}
    host.write_parquet(columns | {"departure_time": departure})
    host.write_file((host.directory / "own.toml").read_text() + mapping, "own.toml")
    with pytest.raises(InputError, match=r"column departure_time: .* a time that .* has rounded"):
        run_import(diary="diary.parquet")


def test_forms_apply_to_the_diary_and_to_the_residents_attributes(tmp_path):
    (tmp_path / "people.csv").write_text("resident_id,departure_time\nr0,815\n")
    mapping = 'resident_attributes = "people.csv"\n'
    mapping += 'times = { time_walk = "mm:ss", departure_time = "hhmm" }'
    assert read_column(tmp_path, "time_walk", ["1:30"], mapping) == [1.5]
    settings = read_settings(tmp_path / "mapping.toml", DICTIONARY)
    assert read_table(settings, [tmp_path / "trips.csv"]).diaries.columns["departure_time"] == [
        8.25
    ]


def test_long_file_has_durations(tmp_path):
    text = "resident_id,trip_id,mode,chosen,time\nr,1,walk,1,00:12:30\nr,1,drive,0,00:03:00\n"
    (path := tmp_path / "trips.csv").write_text(text)
    mapping = 'long = {mode = "mode", chosen = "chosen"}\nmodes = {drive = [], walk = []}\n'
    (tmp_path / "mapping.toml").write_text(mapping)
    columns = {"time_walk": {"unit": "minutes"}, "time_drive": {"unit": "minutes"}}
    dictionary = create_dictionary({"modes": {"drive": {}, "walk": {}}, "columns": columns})
    stored = read_table(
        read_settings(tmp_path / "mapping.toml", dictionary), [path]
    ).diaries.columns
    assert (stored["time_walk"][0], stored["time_drive"][0]) == (12.5, 3)


@pytest.mark.parametrize(
    ("form", "peak", "offpeak"),
    [
        (None, "8:00", "12:00:00"),
        (None, "8:00 AM", "12:00 PM"),
        (None, "2026-03-02 15:00:00 UTC", "2026-03-02 19:00:00 UTC"),
        ("hhmm", "0800", "2530"),
        ("minutes since midnight", "480", "720"),
        ("milliseconds since 1970", f"{INSTANT}000", f"{INSTANT + 4 * 3600}000"),
    ],
)
def test_departure_selects_the_period(host, form, peak, offpeak):
    rows = (f"r001,drive,{time},-105.05,39.75,-104.95,39.75\n" for time in (peak, offpeak))
    host.write_file(HEADER + "".join(rows), "own.csv")
    with (host.directory / "own.toml").open("a") as file:
        file.write(f'\ntimes.departure_time = "{form}"' * bool(form))
    run_import()
    assert host.read_column("period") == ["peak", "offpeak"]
    assert run_import()["new_trip_count"] == 0


@pytest.mark.parametrize(
    ("origin", "destination"),
    [
        ("POINT (-105.05 39.75)", "point(-104.95 39.75)"),
        ("SRID=4326;POINT Z (-105.05 39.75 1600)", "POINT Z (-104.95 39.75 1610)"),
        2 * ["MULTIPOINT ((-105.05 39.75), (-104.95 39.75))"],
        2 * ["MULTIPOINT (-105.05 39.75, -104.95 39.75)"],
        2 * [f"LINESTRING (-105.05 39.75, {'-105.0000000001 39.8, ' * 500}-104.95 39.75)"],
    ],
    ids=["point", "height", "multipoint", "plain multipoint", "line"],
)
def test_well_known_text_locates_a_trip(host, origin, destination):
    is_one_column = origin == destination
    rows = ["id,user_id,started_at,mode,geom,end"]
    rows += [f'1,r001,2026-03-02 15:00:00+00:00,drive,"{origin}","{destination}"']
    rows += ["2,r001,2026-03-02 16:00:00+00:00,drive,POINT EMPTY,POINT EMPTY"]
    rows += [
        f'{x},r001,2026-03-03 15:00:00+00:00,drive,"{origin}","{destination}"' for x in range(3, 40)
    ]
    host.write_file("\n".join(rows), "own.csv")
    mapping = 'resident_id = "user_id"\ntrip_id = "id"\nkeep = []\ncolumns = { choice = "mode" }\n'
    end = "geom" if is_one_column else "end"
    mapping += f'locations = {{ origin = "geom", destination = "{end}", departure = "started_at" }}'
    host.write_file(mapping, "own.toml")
    assert run_import()["skipped_trips"] == {"missing coordinates": 1}
    assert host.read_column("time_drive") == [24] * 38
