import csv
import itertools
import json
import lzma
import zipfile

import h5py
import hdf5plugin
import numpy as np
import pandas as pd
import pytest

from choiceledger.dictionary.files import read_dictionary
from choiceledger.errors import ChoiceLedgerError
from choiceledger.importer.errors import InputError
from choiceledger.importer.settings import read_settings
from choiceledger.importer.skims.skim_codes import create_cost_skim, create_time_skim
from choiceledger.importer.tables import read_table
from choiceledger.importer.validation.plausibility import check_plausibility
from choiceledger.node.store.exports import inspect_store
from choiceledger.simulation.synthetic.populations import (
    PRESETS,
    generate_population,
    resize_population,
)
from choiceledger.simulation.synthetic.synth import write_population
from tests.importer.phone_host import HEADER, TRIP, run_import
from tests.importer.phone_host import host as host
from tests.node.hosts import MERGE


def replace_text(host, name, old, new):
    text = (host.directory / name).read_text()
    assert old in text
    host.write_file(text.replace(old, new), name)


def test_openpath_table_gains_every_mode_and_keeps_no_location(host):
    summary = run_import(diary="openpath.csv", mapping="openpath")
    assert summary["skipped_trips"] == {
        "unknown or missing mode": 1,
        "no location in the zones": 1,
        "chosen mode has no path in the skims": 1,
    }
    expected = {
        "choice": ["transit", "drive", "walk"],
        "period": ["peak", "offpeak", "peak"],
        "time_drive": [24, 15, 6.5],
        "cost_drive": [6.1, 2.1, 0.8],
        "available_drive": [1, 1, 1],
        "time_transit": [30, 29, None],
        "cost_transit": [2.75, 2.75, None],
        "available_transit": [1, 1, 0],
        "time_walk": [95.5, 95.5, 18],
        "available_walk": [1, 1, 1],
    }
    names = host.store.load_snapshot().column_names
    assert {name: host.read_column(name) for name in names} == expected
    stored = host.store.path.read_bytes()
    assert not any(each in stored for each in (np.float64(-105.052).tobytes(), b"105.05", b"token"))
    assert run_import(diary="openpath.csv", mapping="openpath")["new_trip_count"] == 0


def test_openpath_download_may_overlap_and_relabel_the_last(host):
    """The dashboard's grid writes a byte-order mark, quotes every cell, and fills gaps with N/A."""

    def import_download(modes, first_hour):
        rows = [
            {
                "start_local_dt": json.dumps({"year": 2026, "timezone": "America/Denver"}),
                "start_fmt_time": f"2026-03-02T{hour:02}:28:03{'.645395' * (hour % 2)}-07:00",
                "end_fmt_time": f"2026-03-02T{hour:02}:41:15.856000-07:00",
                "duration": 792.4609999656677,
                "duration_humanized": "13 minutes",
                "distance": 1047.1630675866315,
                "start_loc:coordinates": "(-105.0526931, 39.7514184)",
                "end_loc:coordinates": "(-104.9557861, 39.7598049)",
                "primary_ble_sensed_mode": "UNKNOWN",
                "user_token": "N/A",
                "user_id": "r001",
                "mode_confirm": mode,
                "purpose_confirm": "N/A",
                "replaced_mode": "no_travel",
            }
            for hour, mode in enumerate(modes, first_hour)
        ]
        text = pd.DataFrame(rows).to_csv(index=False, quoting=csv.QUOTE_ALL, lineterminator="\r\n")
        host.write_file("\ufeff" + text.rstrip(), "export.csv")
        run_import(diary="export.csv", mapping="openpath")
        return host.read_column("choice")

    assert import_download(["walk", "bus", "N/A", 'my "own" mode'], 7) == ["walk", "transit"]
    modes = ["not_a_trip", "e_car_shared_ride", "N/A", "free_shuttle"]
    assert import_download(modes, 8) == ["walk", "drive", "transit"]


@pytest.mark.parametrize("suffix", ["zip", "xz"])
def test_table_of_skims_may_be_compressed(host, suffix):
    with zipfile.ZipFile("skims.csv.zip", "w") as archive:
        archive.write("skims.csv")
    host.write_file(lzma.compress((host.directory / "skims.csv").read_bytes()), "skims.csv.xz")
    replace_text(host, "skims.toml", "skims.csv", f"skims.csv.{suffix}")
    run_import()
    assert host.read_column("time_transit") == [30]


@pytest.mark.parametrize(
    ("departure", "expected"),
    [
        ("2026-03-02T15:00:00Z", "peak"),
        ("2026-07-02T15:00:00Z", "offpeak"),
        ("1772463600", "peak"),
        ("2 Mar 2026 08:59", "peak"),
        ("2026-03-02 09:00", "offpeak"),
        ("2026-03-02 01:00", "offpeak"),
    ],
)
def test_period_follows_local_time(host, departure, expected):
    replace_text(host, "own.csv", "2026-03-02 08:00", departure)
    run_import()
    assert host.read_column("period") == [expected]


def test_first_matrix_of_a_sum_decides_whether_there_is_a_path(host):
    replace_text(host, "skims.csv", "610,21,9", "610,9999,9")
    run_import()
    assert host.read_column("available_transit") == [0]


@pytest.mark.parametrize(
    "times",
    [
        "-999,-999",
        "-1,9",
        "21,9999",
        "21,-1",
        "1e20,0",
        "inf,9",
        "21,-inf",
        "1000000,9",
        "21,999",
        "21,9999.99",
        "32767,9",
    ],
)
def test_code_in_any_summand_means_no_path(host, times):
    replace_text(host, "skims.csv", "610,21,9", f"610,{times}")
    run_import()
    assert host.read_column("available_transit") == [0]


@pytest.mark.parametrize(
    ("values", "is_time", "expected_code_count"),
    [
        ([0, 2, -9], False, 1),
        ([0, 2, -1, 9998, 9999], False, 3),
        ([-2.5, -1, 4, -999], False, 1),
        ([-1, 0, 1], False, 0),
        ([250, 999, 10_000], False, 0),
        ([300, 999, 1800], True, 0),
        ([0, 60, 1800], True, 0),
        ([5, 50, 999.99, 1e20], True, 2),
        ([500, 5000, 99_900], True, 1),
    ],
)
def test_codes_of_a_matrix_stand_apart_from_its_quantities(values, is_time, expected_code_count):
    matrix = np.array([values], np.float32)
    skim = create_time_skim(matrix, []) if is_time else create_cost_skim(matrix)
    assert np.isnan(skim.read_cells(np.arange(len(values)))).sum() == expected_code_count


@pytest.mark.parametrize("code", [99, 255, 1440, 888.8])
def test_unusual_code_on_many_pairs_must_be_declared(host, code):
    times = np.random.default_rng(0).uniform(5, 45, (205, 205)).astype("f4")
    times[::2] = code
    zones = json.loads((host.directory / "zones.geojson").read_text())
    zones["features"] += [zones["features"][0] | {"properties": {"zone": i}} for i in range(1, 9)]
    host.write_file(json.dumps(zones), "zones.geojson")
    with h5py.File("skims.omx", "w") as file:
        file["data/time_drive"], file["data/time_bus"] = np.full_like(times, 20), times
    with pytest.raises(InputError, match=rf"matrix time_bus: .*no_path = \[0, {code}\]"):
        run_import(skims="skims.omx")
    periods = 'periods.day = {start = 00:00:00, file = "skims.omx"}'
    host.write_file(f"no_path = [0, {code}]\n{periods}", "skims.toml")
    run_import()
    assert host.read_column("available_bus") == [0]


def test_repeated_row_of_skims_is_read_once(host):
    lines = (host.directory / "skims.csv").read_text().splitlines()
    host.write_file("\n".join(lines + lines[1:]), "skims.csv")
    run_import()
    assert host.read_column("time_transit") == [30]


@pytest.mark.parametrize("code", [1e20, 777.7])
def test_compressed_float32_matrix_matches_its_na_attribute(host, code):
    with h5py.File("day.omx", "w") as file:
        file["data/time_drive"] = np.ones((205, 205))
        values = np.full((205, 205), code, "f4")
        file.create_dataset("data/time_bus", data=values, **hdf5plugin.Blosc()).attrs["NA"] = code
    run_import(skims="day.omx")
    assert host.read_column("available_bus") == [0]


def test_trips_without_a_departure_or_a_skim_value_are_counted(host):
    replace_text(host, "skims.csv", "610", "")
    trips = [TRIP, TRIP.replace("2026-03-02 08:00", ""), TRIP.replace("-104.95", "-105.05")]
    host.write_file(HEADER + "".join(trips), "own.csv")
    expected = {"missing cost_drive in the skims": 1, "missing departure_time": 1}
    assert (run_import()["skipped_trips"], host.read_column("period")) == (expected, ["peak"])


@pytest.mark.parametrize(
    ("old", "new"), [("bus,work", "not_a_trip,work"), ('1810.5,"(-105', '1810.5,"(-5')]
)
def test_later_export_removes_a_trip_that_is_now_skipped(host, old, new):
    run_import(diary="openpath.csv", mapping="openpath")
    replace_text(host, "openpath.csv", old, new)
    summary = run_import(diary="openpath.csv", mapping="openpath")
    assert [summary[f"{kind}_trip_count"] for kind in ("new", "duplicate", "removed")] == [0, 2, 1]
    assert host.read_column("choice") == ["drive", "walk"]


@pytest.mark.parametrize("modes", ["", 'modes = {drive = "drive"}'])
def test_later_export_without_identifiers_removes_a_relabelled_trip(host, modes):
    replace_text(host, "own.toml", "locations", f'unknown_modes = "skip"\n{modes}\nlocations')
    host.write_file(HEADER + TRIP + TRIP.replace("08:00", "12:00"), "own.csv")
    run_import()
    replace_text(host, "own.csv", "drive,2026-03-02 08", "not_a_trip,2026-03-02 08")
    summary = run_import()
    assert [summary[f"{kind}_trip_count"] for kind in ("new", "duplicate", "removed")] == [0, 1, 1]
    assert host.read_column("period") == ["offpeak"]


def test_omx_rows_follow_its_lookup(host):
    with h5py.File("day.omx", "w") as file:
        file["lookup/taz"] = [900, 205, 101]
        file["data/Time_Drive"] = np.arange(9, dtype="f4").reshape(3, 3) + np.float32(0.1)
        file["data/time_e_bike"] = np.full((3, 3), -1)
        file["data/time_e_bike"].attrs["NA"] = [-1.0]
    run_import(skims="day.omx")
    [trip] = host.read_trips()["r001"]
    assert (trip["time_drive"], trip["available_e_bike"], "period" in trip) == (7.1, 0, False)


def test_resident_attributes_are_joined_and_mapped(host):
    host.write_file("resident_id;WGT;income\nr009;1;high\nr001;1,5;-9\n", "people.csv")
    lines = 'columns.weight = "WGT"\nlabels.income = { low = -9 }\nlocations'
    replace_text(host, "own.toml", "locations", lines)
    run_import("--resident-attributes", "people.csv")
    assert (host.read_column("weight"), host.read_column("income")) == ([1.5], ["low"])
    assert b"high" not in host.store.path.read_bytes()
    for old, new, message in [("r001", "r002", "no row for .*r001"), ("r002", "r009", "twice")]:
        replace_text(host, "people.csv", old, new)
        with pytest.raises(InputError, match=message):
            run_import("--resident-attributes", "people.csv")


@pytest.mark.parametrize(
    ("name", "old", "new", "message"),
    [
        ("own.csv", "x0,y0", "y0,x0", "row 2, column y0: expected a latitude"),
        ("own.csv", "-105.05", "5.05", "no trip lies within the zones"),
        ("own.csv", " 08:00", "", "row 2, column departure_time: '2026-03-02' is not a time"),
        ("own.csv", "2026-03-02 08:00", "1772463600000", "is not a time"),
        ("own.csv", "drive", "drove", "row 2, column choice: .*did you mean 'drive'"),
        ("zones.geojson", "39.8", "4400000", "EPSG:4326"),
        ("zones.geojson", '"zone"', '"name"', "feature 1 has no property 'zone'.*zone_id"),
        ("zones.geojson", "205", "206", "skims.csv has no zone '206'"),
        ("zones.geojson", "Polygon", "Blob", "not a GeoJSON"),
        ("skims.csv", "205,205", "205,101", "same origin and destination"),
        ("skims.csv", "610", "", "cost_drive is missing from zone 101 to zone 205"),
        ("skims.csv", "BUS_IVT", "IVT", "has no column BUS_IVT"),
        ("skims.toml", "America/Denver", "Denver", "need a time_zone"),
        ("skims.toml", "09:00", "07:00", "two periods start at 07:00"),
        ("skims.toml", 'cost = "cents', 'fare = "cents', r"fare under \[units\]"),
    ],
)
def test_errors_name_the_cause(host, name, old, new, message):
    replace_text(host, name, old, new)
    with pytest.raises(InputError, match=message):
        run_import()


@pytest.mark.parametrize(
    ("preset", "file_format"), [("phone", "csv"), ("phone", "parquet"), ("city", "parquet")]
)
def test_preset_imports_as_generated_under_its_dictionary(tmp_path, preset, file_format):
    spec = resize_population(PRESETS[preset], 200, 2)
    write_population(spec, 3, tmp_path, file_format=file_format)
    mapping_path = tmp_path / "mapping.toml" if preset == "phone" else None
    settings = read_settings(mapping_path, read_dictionary(tmp_path / "dictionary.toml"))
    table = read_table(settings, sorted((tmp_path / "diaries").iterdir()))
    for profile in table.profiles:
        check_plausibility(profile)

    def create_frame(diaries):
        frame = pd.DataFrame({name: diaries.columns[name] for name in settings.definitions})
        for name, labels in diaries.labels.items():
            frame[name] = np.take(labels, frame[name].astype(int))
        for name, column in settings.definitions.items():
            if column.mode:
                frame[name] = frame[name].where(frame[f"available_{column.mode}"] == 1)
        return frame

    expected = create_frame(generate_population(spec, 3)[1])
    pd.testing.assert_frame_equal(create_frame(table.diaries), expected, check_exact=True)


def write_days(host, days, name="own.csv"):
    host.write_file(HEADER + "".join(TRIP.replace("03-02", f"03-0{day}") for day in days), name)


def test_rolling_exports_without_identifiers_are_dated_by_their_departures(host):
    for days, expected in (([1], 1), ([1, 2], 2), ([2, 3, 4], 4), ([5], 5), ([3, 4, 5], 5)):
        write_days(host, days)
        assert run_import()["trip_count"] == expected
    assert not any("departure" in name for name in host.store.load_snapshot().column_names)
    assert host.read_column("departure time") == [f"2026-03-0{day}T08:00:00" for day in range(1, 6)]
    assert inspect_store(host.store.load_snapshot()).columns["departure time"] == "time"
    replace_text(host, "own.csv", "-104.95", "-105.05")
    with pytest.raises(ChoiceLedgerError, match="that trip with other values"):
        run_import()


@pytest.mark.parametrize("cell", [None, "08:15", ""])
def test_departure_without_a_date_dates_no_trip(host, cell):
    write_daily_skims()
    text = HEADER + TRIP.replace("2026-03-02 08:00", cell or "") * 2
    for index in range(2):
        host.write_file(
            text if cell is not None else text.replace("departure_time", "note"), f"{index}.csv"
        )
    assert run_import(diary="0.csv", skims="day.csv")["trip_count"] == 2
    with pytest.raises(ChoiceLedgerError, match="another week"):
        run_import(diary="1.csv", skims="day.csv")
    assert run_import("--append", diary="1.csv", skims="day.csv")["trip_count"] == 4


def write_departures(host, departures):
    rows = (TRIP.replace("2026-03-02 08:00", each) for each in departures)
    host.write_file(HEADER + "".join(rows), "own.csv")


def write_daily_skims():
    pairs = pd.read_csv("skims.csv")[["origin", "destination"]]
    pairs.assign(time_drive=9).to_csv("day.csv", index=False)


@pytest.mark.parametrize("options", [[], ["--merge"]])
@pytest.mark.parametrize("time", ["08:01", "15:01Z"])
def test_departure_without_its_seconds_is_the_same_trip(host, time, options):
    write_departures(host, [f"2026-03-0{day} 08:01:47.5" for day in (1, 2)])
    run_import()
    write_departures(host, [f"2026-03-0{day} {time}" for day in (1, 2, 3)])
    assert run_import(*options)["trip_count"] == 3


@pytest.mark.parametrize(
    "patterns",
    list(
        itertools.permutations(["2026-03-0{} 08:10", "2026-03-0{} 09:10", "03/0{}/2026 08:10"], 2)
    ),
)
def test_merge_adds_no_trip_again_with_another_departure(host, patterns):
    write_daily_skims()
    write_departures(host, map(patterns[0].format, (1, 2)))
    run_import(skims="day.csv")
    expected = host.store.path.read_bytes()
    write_departures(host, map(patterns[1].format, (1, 2, 3)))
    with pytest.raises(ChoiceLedgerError, match="except in its departure time"):
        run_import("--merge", skims="day.csv")
    assert host.store.path.read_bytes() == expected
    assert run_import("--replace", skims="day.csv")["trip_count"] == 3


def test_merge_adds_the_new_days_of_an_export_that_omits_a_trip(host):
    write_days(host, [1, 2, 3])
    run_import()
    write_days(host, [1, 3, 4])
    assert run_import("--merge")["trip_count"] == 4


@pytest.mark.parametrize(("suffix", "skims"), [("", "day.csv"), (" 00:00:00", "skims.toml")])
def test_return_trip_without_a_time_is_no_repeat_in_any_time_zone(host, suffix, skims):
    write_daily_skims()
    write_departures(host, [f"2026-03-0{day}{suffix}" for day in (1, 1, 2)])
    run_import(skims=skims)
    write_departures(host, [f"2026-03-0{day}{suffix}" for day in (2, 3, 3)])
    with pytest.raises(ChoiceLedgerError, match="whether it is that trip or another"):
        run_import(skims=skims)
    assert run_import("--append", skims=skims)["trip_count"] == 6


def test_ignored_departure_is_not_stored(host):
    replace_text(host, "own.toml", "locations", 'ignore = ["Departure_Time"]\nlocations')
    run_import()
    assert all(column.kind != "time" for column in host.store.load_snapshot().columns)


def test_wide_file_may_follow_a_phone_file(host):
    write_daily_skims()
    run_import(skims="day.csv")
    header = "resident_id,choice,time_drive,available_drive\n"
    assert host.import_files(header + "r002,drive,5,1\n").trip_count == 2
    assert host.read_column("departure time") == ["2026-03-02T08:00:00", None]
    mapping = MERGE + 'unknown_modes = "skip"\nmodes = {drive = []}'
    assert host.import_files(header + "r002,not_a_trip,5,1\n", mapping=mapping).trip_count == 1
