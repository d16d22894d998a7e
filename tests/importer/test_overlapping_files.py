"""Files without trip identifiers are read in the only possible way, or change nothing."""

import contextlib
import math
import os
import shlex
import shutil

import pandas as pd
import pytest

from choiceledger.importer.erasure import erase_diary
from choiceledger.importer.errors import InputError
from tests.cluster.harness import run_command
from tests.node.hosts import APPEND, EXAMPLES, MERGE, PHONE_MAPPING, Host

UNDATED, DATED = "resident_id,choice,time", "resident_id,choice,date,time,cost,distance"
WEEK = ["r001,bus,10", "r001,bus,10", "r002,car,20"]
OTHER_WEEK, OTHER_VALUES = "another week's file", "that trip with other values"


@pytest.fixture
def host(tmp_path):
    return Host(tmp_path)


def write_rows(host, name, rows, header=UNDATED):
    return host.write_file("\n".join([header, *rows]), name)


def import_rows(host, name, rows, header=UNDATED, **options):
    return host.import_files(write_rows(host, name, rows, header), **options).trip_count


def list_days(day_count, mode="bus", time=10, clock=""):
    return [f"r001,{mode},2026-03-{day + 1:02}{clock},{time},2,3" for day in range(day_count)]


@pytest.mark.parametrize("is_one_import", [False, True])
@pytest.mark.parametrize(
    "rows", [WEEK, WEEK[1:], [*WEEK[:2], "r002,car,21"], [*WEEK[1:], "r003,car,5"]]
)
def test_week_that_may_equal_another_is_refused(host, is_one_import, rows):
    paths = [write_rows(host, "week1.csv", WEEK), write_rows(host, "week2.csv", rows)]
    if not is_one_import:
        host.import_files(paths.pop(0))
    with pytest.raises(InputError, match=rf"(?s)week2\.csv, row \d: .*{OTHER_WEEK}"):
        host.import_files(*paths)
    host.import_files(*paths, mapping='verified = ["week2.csv"]')
    assert host.read_column("time")[:3] == [10, 10, 20]


@pytest.mark.parametrize("offsets", [("+01:00",) * 2, ("-05:00", "-04:00"), ("+05:45",) * 2])
def test_midnight_with_an_offset_does_not_prove_a_repeat(host, offsets):
    days = [f"r001,bus,2026-03-{day:02}T00:00{offsets[day > 7]},10,2,3" for day in (7, 8, 9)]
    import_rows(host, "first.csv", days[:2], DATED)
    with pytest.raises(InputError, match=OTHER_WEEK):
        import_rows(host, "second.csv", days[1:], DATED)
    assert import_rows(host, "export.csv", days, DATED) == 3


def test_departure_shows_a_repeat_beside_midnight_with_an_offset(host):
    header, clocks = "resident_id,choice,date,dep_time", ("08:10", "17:10")
    rows = [f"r001,bus,2026-03-0{day}T00:00+01:00,{each}" for day in (1, 2, 3) for each in clocks]
    import_rows(host, "first.csv", rows[:3], header)
    assert import_rows(host, "second.csv", rows[2:], header) == 6


@pytest.mark.parametrize("day_count", [1, 3])
@pytest.mark.parametrize("offset", ["+01:00", "-08:00", "+13:00"])
@pytest.mark.parametrize("step", [1, -1])
def test_dates_that_return_as_local_midnights_are_not_doubled(host, day_count, offset, step):
    def list_rows(clock):
        return [f"r001,bus,2026-03-0{day + 1}{clock},1{day},2,3" for day in range(day_count)]

    first, second = ["", f"T00:00{offset}"][::step]
    import_rows(host, "first.csv", list_rows(first), DATED)
    with pytest.raises(InputError, match=OTHER_VALUES):
        import_rows(host, "second.csv", list_rows(second), DATED)


@pytest.mark.parametrize("day_count", [1, 7])
@pytest.mark.parametrize("has_departure", [False, True])
@pytest.mark.parametrize("offsets", [("+01:00", "+02:00"), ("+01:00", "-05:00"), ("Z", "-08:00")])
def test_dates_that_return_with_another_offset_are_not_doubled(
    host, offsets, has_departure, day_count
):
    def import_days(name, days, offset):
        rows = [f"r001,bus,2026-03-{day + 1:02}T00:00{offset}{departure}" for day in days]
        return import_rows(host, name, rows, header)

    header = "resident_id,choice,date" + ",dep_time" * has_departure
    departure = ",08:10" * has_departure
    import_days("first.csv", range(day_count), offsets[0])
    with pytest.raises(InputError, match=OTHER_VALUES):
        import_days("second.csv", range(day_count), offsets[1])
    assert import_days("third.csv", [day_count], offsets[1]) == day_count + 1


@pytest.mark.parametrize("clocks", [("", "T00:00+01:00"), ("T00:00-08:00", ""), ("T00:00Z", "")])
def test_equal_trip_of_the_next_day_may_have_another_offset(host, clocks):
    import_rows(host, "first.csv", list_days(2, clock=clocks[0]), DATED)
    assert import_rows(host, "second.csv", list_days(4, clock=clocks[1])[2:], DATED) == 4


def test_equal_weeks_of_one_name_in_two_directories_are_refused(host, tmp_path):
    paths = [write_rows(Host(tmp_path / week), "diary.csv", WEEK) for week in "12"]
    with pytest.raises(InputError, match=OTHER_WEEK):
        host.import_files(*paths)


def test_longer_export_that_changes_the_values_of_only_some_residents_is_refused(host):
    def list_rows(day_count, time):
        rows = list_days(day_count, time=time, clock="T08:15")
        return rows + [row.replace("r001", "r002") for row in list_days(day_count, clock="T08:15")]

    import_rows(host, "export.csv", list_rows(3, 10), DATED)
    with pytest.raises(InputError, match=OTHER_VALUES):
        import_rows(host, "export.csv", list_rows(6, 11), DATED)


def test_file_with_only_an_incomplete_row_beside_an_erased_diary_can_be_recovered(host):
    header, rows = "resident_id,choice,available_bus", ["r001,bus,1", "r002,bus,"]
    mapping = "modes = {bus = []}"
    paths = [
        write_rows(host, "a.csv", rows, header),
        write_rows(host, "b.csv", ["r003,bus,1"], header),
    ]
    host.import_files(*paths, mapping=mapping)
    erase_diary(host.directory, "r001")
    assert host.import_files(*paths, mapping=mapping, replace_trips=True).trip_count == 1


def test_overwritten_weekly_file_with_one_unchanged_diary_is_refused(host):
    import_rows(host, "week.csv", WEEK)
    with pytest.raises(InputError, match=OTHER_WEEK):
        import_rows(host, "week.csv", [*WEEK[:2], "r002,car,21"])


@pytest.mark.parametrize("clock", ["", "T08:15"])
def test_longer_export_with_a_new_name_and_another_unit_is_refused(host, clock):
    import_rows(host, "march.csv", list_days(3, clock=clock), DATED)
    with pytest.raises(InputError, match=OTHER_VALUES):
        import_rows(host, "april.csv", list_days(9, time=600, clock=clock), DATED)


@pytest.mark.parametrize("clock", ["", "T08:15"])
@pytest.mark.parametrize("name", ["week2.csv", "export.csv"])
@pytest.mark.parametrize("selection", [slice(None, None, -1), slice(3, None), slice(12, None)])
def test_export_in_another_unit_is_refused_in_any_order_and_period(host, clock, name, selection):
    import_rows(host, "week1.csv", list_days(7, clock=clock), DATED)
    import_rows(host, "week2.csv", list_days(14, clock=clock)[7:], DATED)
    with pytest.raises(InputError, match=OTHER_VALUES):
        import_rows(host, name, list_days(31, time=600, clock=clock)[selection], DATED)
    assert import_rows(host, name, list_days(31, clock=clock)[selection], DATED) == 31


def test_renamed_export_with_several_columns_in_other_units_is_refused(host):
    def list_rows(days, factor):
        return [
            f"r001,bus,2026-03-{day:02},{factor * (day + trip)},{factor * (40 - trip)},3"
            for day in days
            for trip in (0, 5)
        ]

    import_rows(host, "week1.csv", list_rows(range(1, 8), 60), DATED)
    with pytest.raises(InputError, match=OTHER_VALUES):
        import_rows(host, "export.csv", list_rows(range(4, 29), 1)[::-1], DATED)
    assert import_rows(host, "other.csv", list_rows(range(4, 8), 7), DATED, mapping=APPEND) == 22


@pytest.mark.parametrize(
    ("header", "rows", "correction"),
    [
        (UNDATED, WEEK, "r002,bus,20"),
        (DATED, list_days(3), "r001,car,2026-03-02,10,2,3"),
        (DATED, list_days(3), "r001,bus,2026-03-02,10,9,3"),
        (DATED, list_days(3, clock="T08:15"), "r001,car,2026-03-02T08:15,7,8,9"),
    ],
)
def test_file_of_only_corrected_rows_is_refused(host, header, rows, correction):
    import_rows(host, "diary.csv", rows, header)
    with pytest.raises(InputError, match=rf"fixes\.csv, row 2: .*{OTHER_VALUES}"):
        import_rows(host, "fixes.csv", [correction], header)
    assert (
        import_rows(host, "more.csv", [correction], header, mapping='verified = ["more.csv"]') == 4
    )


@pytest.mark.parametrize("row", ["r003,not_a_trip,1,1", "r003,bus,,1"])
def test_skipped_row_of_a_resident_without_trips_is_not_stored(host, row):
    mapping = 'unknown_modes = "skip"\nmodes = {car = [], bus = []}'
    header = "resident_id,choice,available_bus,available_car"
    import_rows(host, "week1.csv", ["r001,bus,1,1"], header, mapping=mapping)
    rows = ["r001,bus,1,0", row]
    assert import_rows(host, "week2.csv", rows, header, mapping=MERGE + mapping) == 2


def test_store_with_an_earlier_releases_skipped_row_stays_usable(host):
    header = "resident_id,choice,purpose"
    import_rows(host, "week1.csv", ["r001,bus,work", "r002,bus,work"], header)
    with host.store.open_writer() as writer:
        [(_, columns)] = writer.previous.read_row_groups()
        columns[0][1], columns[1][1] = math.nan, math.inf
        writer.write_row_group(2, columns)
        writer.write_manifest(writer.previous.residents, [1, 1, 0], writer.previous.columns)
    assert host.read_column("purpose") == ["work", None]
    assert import_rows(host, "week2.csv", ["r003,car,shop"], header) == 3
    assert erase_diary(host.directory, "r001") == 1


@pytest.mark.parametrize("is_longer", [False, True])
def test_file_that_returns_under_another_mapping_is_refused(host, is_longer):
    header, rows = (UNDATED + ",date", [f"r001,bus,60,2026-03-0{day}" for day in (1, 2, 3)])
    path = write_rows(host, "diary.csv", *((rows[:2], header) if is_longer else (WEEK,)))
    host.import_files(path)
    if is_longer:
        write_rows(host, "diary.csv", rows, header)
    message = OTHER_VALUES if is_longer else "a change of the skims or the mapping.*--replace"
    with pytest.raises(InputError, match=message):
        host.import_files(path, mapping="units.time = 0.25")
    assert host.import_files(path, mapping="units.time = 0.25", replace_trips=True).trip_count == 3


def test_longer_phone_export_with_new_skims_is_refused(host, tmp_path, monkeypatch):
    shutil.copytree(EXAMPLES.parent / "phone-host", tmp_path, dirs_exist_ok=True)
    monkeypatch.chdir(tmp_path)
    header = "resident_id,choice,departure_time,x0,y0,x1,y1"
    rows = [f"r001,{mode},2026-03-09 08:30,-105.05,39.75,-104.95,39.75" for mode in ("car", "bus")]
    mapping = PHONE_MAPPING.replace('"date", "time", "licence", "note"', "")
    import_rows(host, "march.csv", rows, header, mapping=mapping)
    skims = pd.read_csv("skims.csv")
    skims.iloc[:, 4] += 10
    skims.to_csv("skims.csv", index=False)
    with pytest.raises(InputError, match=OTHER_VALUES):
        import_rows(host, "april.csv", [*rows, rows[0]], header, mapping=mapping)


def test_corrected_value_without_an_identifier_or_a_date_is_not_added(host):
    import_rows(host, "diary.csv", WEEK)
    with contextlib.suppress(InputError):
        import_rows(host, "fixes.csv", ["r002,car,21"])
    assert len(host.read_column("time")) == 3


@pytest.mark.parametrize("is_dated", [False, True])
def test_renamed_export_with_recomputed_values_and_no_times_is_not_added(host, is_dated):
    def list_rows(day_count, time):
        date = ",2026-03-0{}" * is_dated
        return [f"r001,bus,{time + day}" + date.format(day + 1) for day in range(day_count)]

    header = UNDATED + ",date" * is_dated
    import_rows(host, "march.csv", list_rows(3, 10), header)
    with contextlib.suppress(InputError):
        import_rows(host, "april.csv", list_rows(6, 20), header)
    assert len(host.read_column("time")) in (3, 6)


def test_equal_week_that_overwrites_its_file_is_added(host):
    import_rows(host, "week.csv", WEEK)
    with pytest.raises(InputError, match=OTHER_WEEK):
        import_rows(host, "week.csv", WEEK)
    assert import_rows(host, "week.csv", WEEK, mapping=APPEND) == 6


@pytest.mark.parametrize("mapping", ["", APPEND, MERGE])
def test_unmodified_files_are_repeats(host, mapping):
    paths = [write_rows(host, f"week{week}.csv", WEEK) for week in (1, 2)]
    for path in paths:
        os.utime(path, (0, 0))
    assert host.import_files(*paths, paths[0], mapping=APPEND).trip_count == 6
    erase_diary(host.directory, "r002")
    paths[0] = paths[0].rename(paths[0].with_stem("renamed"))
    assert host.import_files(*paths, mapping=mapping).trip_count == 4
    assert host.import_files(paths[0], replace_trips=True).trip_count == 2
    assert host.import_files(paths[1], mapping=APPEND).trip_count == 4


def test_append_for_a_new_week_adds_no_copy_of_a_stored_week(host):
    import_rows(host, "week1.csv", WEEK)
    weeks = {"week1.csv": WEEK, "week2.csv": [*WEEK[:2], "r002,car,21"]}
    paths = [write_rows(host, *each) for each in weeks.items()]
    with pytest.raises(InputError, match=r"week1\.csv: every row equals a stored trip"):
        host.import_files(*paths, mapping=APPEND)
    assert host.import_files(paths[1], host.write_file(""), mapping=APPEND).trip_count == 6
    assert host.import_files(*paths, mapping=APPEND, replace_trips=True).trip_count == 6


def test_repeated_file_removes_no_undated_trip_of_a_later_file(host):
    mapping = APPEND + 'unknown_modes = "skip"\nmodes = {car = [], bus = []}'
    first = write_rows(host, "week1.csv", ["r001,bus,10", "r001,,20"])
    host.import_files(first, write_rows(host, "week2.csv", ["r001,car,20"]), mapping=mapping)
    assert host.import_files(first, mapping=mapping).trip_count == 2


def test_append_is_refused_for_files_with_identifiers(host):
    with pytest.raises(InputError, match="append does not apply"):
        import_rows(host, "week.csv", ["r001,bus,10,1"], UNDATED + ",trip_id", mapping=APPEND)


@pytest.mark.parametrize("return_time", [10, 14])
def test_return_trip_on_the_day_of_the_last_sync_is_added(host, return_time):
    rows = [list_days(14, time=time)[day] for day in range(14) for time in (10, return_time)]
    import_rows(host, "export.csv", rows[:13], DATED)
    with pytest.raises(InputError, match=OTHER_WEEK):
        import_rows(host, "export.csv", rows[13:], DATED)
    assert import_rows(host, "export.csv", rows[13:], DATED, mapping=APPEND) == 28


@pytest.mark.parametrize(("index", "expected"), [(0, 7), (1, 4), (2, 4)])
def test_error_gives_a_command_for_each_meaning(host, index, expected):
    import_rows(host, "week 1.csv", WEEK)
    path = write_rows(host, "week 2.csv", [*WEEK, "r003,car,5"])
    lines = run_command("node", "import", host.directory, path).stderr.splitlines()
    commands = [shlex.split(line) for line in lines if line.startswith("  choiceledger ")]
    assert [each[3] for each in commands] == ["--append", "--merge", "--replace"]
    for _ in range(2):
        assert run_command(*commands[index][1:]).returncode == 0
        assert len(host.read_column("time")) == expected


def test_time_of_an_export_dates_no_trip(host):
    def list_rows(day):
        return [f"r001,bus,{time},2026-03-0{day}T18:04:11" for time in (10, 20)]

    import_rows(host, "export.csv", list_rows(1), UNDATED + ",exported")
    with pytest.raises(InputError, match=OTHER_VALUES):
        import_rows(host, "export.csv", list_rows(8), UNDATED + ",exported")


@pytest.mark.parametrize("day", [1, 2, 9])
@pytest.mark.parametrize("name", ["edited", "Timestamp"])
def test_time_of_an_edit_does_not_hide_a_correction(host, name, day):
    header = f"{UNDATED},date,{name}"
    rows = [
        f"r001,bus,10,2026-03-0{1 + at // 2},2026-03-0{1 + at // 2}T19:0{at}" for at in range(6)
    ]
    import_rows(host, "first.csv", rows[:4], header)
    assert import_rows(host, "second.csv", rows[4:], header) == 6
    with pytest.raises(InputError, match=OTHER_VALUES):
        import_rows(host, "edits.csv", [f"r001,car,25,2026-03-01,2026-03-0{day}T22:31"], header)


@pytest.mark.parametrize("name", ["date", "travel_day", "birth_date"])
def test_one_day_diaries_are_dated_unless_the_date_may_be_of_birth(host, name):
    header = f"{UNDATED},{name},start_time"
    rows = [f"r00{index},bus,10,2026-03-02,{hour}:15" for index in (1, 2) for hour in (8, 17)]
    import_rows(host, "export.csv", rows[:1], header)
    with pytest.raises(InputError) if name == "birth_date" else contextlib.nullcontext():
        assert import_rows(host, "export.csv", rows[:2], header) == 2
        assert import_rows(host, "export.csv", rows, header) == 4


@pytest.mark.parametrize(
    ("name", "prefix"),
    [("dep_time", ""), *((each, "2026-03-02 ") for each in ("dep_time", "ArrTime", "pickup_time"))],
)
def test_later_time_on_the_last_stored_day_may_be_a_recomputed_departure(host, name, prefix):
    header = f"{UNDATED},date,{name}"
    rows = [f"r001,bus,10,2026-03-02,{prefix}{hour}:10" for hour in (10, 12, 17)]
    import_rows(host, "first.csv", rows[:2], header)
    with pytest.raises(InputError, match=OTHER_VALUES):
        import_rows(host, "second.csv", rows[2:], header)
    assert import_rows(host, "second.csv", rows, header) == 3


@pytest.mark.parametrize("days", [(2, 3), (2,), (5, 6)])
def test_dates_that_were_stored_with_two_offsets_are_not_doubled(host, days):
    def import_days(name, days, suffix):
        return import_rows(
            host, name, [f"r001,bus,2026-03-0{x}{suffix},{x},2,3" for x in days], DATED
        )

    import_days("first.csv", (2, 3), "T00:00+01:00")
    assert import_days("second.csv", (5, 6), "T00:00-05:00") == 4
    with pytest.raises(InputError, match=OTHER_VALUES):
        import_days("export.csv", days, "")


@pytest.mark.parametrize("offsets", [("", ""), ("-07:00", "-06:00"), ("+13:00", "+13:00")])
def test_morning_after_the_last_stored_evening_is_another_day(host, offsets):
    import_rows(host, "first.csv", [f"r001,bus,2026-03-07T22:30{offsets[0]},10,2,3"], DATED)
    rows = [f"r001,bus,2026-03-08T06:00{offsets[1]},10,2,3"]
    assert import_rows(host, "second.csv", rows, DATED) == 2
