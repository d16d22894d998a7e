"""Files without trip identifiers are read in the only possible way, or change nothing."""

import collections
import contextlib
import math
import random
import shutil

import pandas as pd
import pytest

from choiceledger.node.importer import erase_diary
from choiceledger.node.inputs import merger
from choiceledger.node.inputs.errors import InputError
from choiceledger.node.residents import ResidentRow
from tests.node.hosts import EXAMPLES, Host
from tests.node.test_resident_independence import PHONE_MAPPING

UNDATED, DATED = "resident_id,choice,time", "resident_id,choice,date,time,cost,distance"
WEEK = ["r001,bus,10", "r001,bus,10", "r002,car,20"]
OTHER_WEEK = "repeats or the same trips in another week"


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
    with pytest.raises(InputError, match=rf"week2\.csv, row 2: .*{OTHER_WEEK}"):
        host.import_files(*paths)
    host.import_files(*paths, mapping='verified = ["week2.csv"]')
    assert host.read_column("time")[:3] == [10, 10, 20]


def test_equal_weeks_of_one_name_in_two_directories_are_refused(host, tmp_path):
    paths = [write_rows(Host(tmp_path / week), "diary.csv", WEEK) for week in "12"]
    with pytest.raises(InputError, match=OTHER_WEEK):
        host.import_files(*paths)


def test_part_of_a_name_after_a_period_tells_files_apart(host):
    import_rows(host, "trips.week1.csv", WEEK)
    with pytest.raises(InputError, match=OTHER_WEEK):
        import_rows(host, "trips.week2.csv", WEEK)


def test_longer_export_that_changes_the_values_of_only_some_residents_is_refused(host):
    def list_rows(day_count, time):
        rows = list_days(day_count, time=time, clock="T08:15")
        return rows + [row.replace("r001", "r002") for row in list_days(day_count, clock="T08:15")]

    import_rows(host, "export.csv", list_rows(3, 10), DATED)
    with pytest.raises(InputError, match="a change of the skims"):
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


def test_repeats_and_longer_exports_need_no_confirmation(host):
    exports = [WEEK, [*WEEK, "r001,bus,10"], [*WEEK, "r001,bus,10", "r003,car,5"]]
    paths = [write_rows(host, f"export.{index}.csv", rows) for index, rows in enumerate(exports)]
    assert [host.import_files(path).trip_count for path in paths] == [3, 4, 5]
    assert host.import_files(*paths).trip_count == 5
    assert import_rows(host, "Export.0.tsv", WEEK) == import_rows(host, "all.csv", exports[2]) == 5
    erase_diary(host.directory, "r002")
    assert host.import_files(*paths).trip_count == 4
    assert host.store.load_snapshot().column_names == ("choice", "time")


@pytest.mark.parametrize("row_count", [250, 300])
def test_copy_of_many_distinct_trips_needs_no_confirmation(host, row_count):
    rows = ["r001,bus,100", *(f"r00{1 + index % 3},bus,{100 + index}" for index in range(299))]
    import_rows(host, "diary.csv", rows)
    assert import_rows(host, "copy.csv", rows[:row_count]) == 300


@pytest.mark.parametrize("is_habitual", [False, True])
def test_store_of_an_earlier_release_learns_its_files(host, monkeypatch, is_habitual):
    rows, mapping = WEEK[:2] if is_habitual else WEEK, 'verified = ["week1.csv"]' * is_habitual
    with monkeypatch.context() as patch:
        patch.setattr(merger.TripMerger, "_list_stored_keys", lambda self: list(self._column_names))
        patch.setattr(merger.TripMerger, "_merge_repeated_trips", lambda _, g: g.row_numbers < 0)
        import_rows(host, "week1.csv", rows)
    if is_habitual:
        with pytest.raises(InputError, match=OTHER_WEEK):
            import_rows(host, "week2.csv", rows)
    assert import_rows(host, "week1.csv", rows, mapping=mapping) == len(rows)
    assert import_rows(host, "week1.csv", rows) == len(rows)
    with pytest.raises(InputError, match=OTHER_WEEK):
        import_rows(host, "week2.csv", rows)


@pytest.mark.parametrize("clock", ["", "T08:15"])
def test_longer_export_with_a_new_name_and_another_unit_is_refused(host, clock):
    import_rows(host, "march.csv", list_days(3, clock=clock), DATED)
    with pytest.raises(InputError, match="a change of the skims or the mapping"):
        import_rows(host, "april.csv", list_days(9, time=600, clock=clock), DATED)


@pytest.mark.parametrize("clock", ["", "T08:15"])
@pytest.mark.parametrize("name", ["week2.csv", "export.csv"])
@pytest.mark.parametrize("selection", [slice(None, None, -1), slice(3, None), slice(13, None)])
def test_export_in_another_unit_is_refused_in_any_order_and_period(host, clock, name, selection):
    import_rows(host, "week1.csv", list_days(7, clock=clock), DATED)
    import_rows(host, "week2.csv", list_days(14, clock=clock)[7:], DATED)
    with pytest.raises(InputError, match="a change of the skims or the mapping"):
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
    with pytest.raises(InputError, match="a change of the skims or the mapping"):
        import_rows(host, "export.csv", list_rows(range(4, 29), 1)[::-1], DATED)
    assert import_rows(host, "other.csv", list_rows(range(4, 8), 7), DATED) == 22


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
    with pytest.raises(InputError, match=r"fixes\.csv, row 2: the row nearly equals .*--replace"):
        import_rows(host, "fixes.csv", [correction], header)
    assert (
        import_rows(host, "more.csv", [correction], header, mapping='verified = ["more.csv"]') == 4
    )


def test_file_with_a_few_return_trips_needs_no_confirmation(host):
    import_rows(host, "bus.csv", list_days(3), DATED)
    assert import_rows(host, "car.csv", [*list_days(1, "car"), *list_days(3, "car", 7)], DATED) == 7


@pytest.mark.parametrize("is_renamed", [False, True])
@pytest.mark.parametrize("is_dated", [False, True])
def test_growing_exports_are_compared_with_their_own_earlier_versions(host, is_renamed, is_dated):
    header = UNDATED + ",date" * is_dated
    for day_count in (2, 4, 6):
        for time in (10, 20):
            rows = [
                f"r001,bus,{time + day * is_renamed}" + f",2026-03-0{day + 1}" * is_dated
                for day in range(day_count)
            ]
            trip_count = import_rows(host, f"{time}-{day_count * is_renamed}.csv", rows, header)
    assert trip_count == 12


@pytest.mark.parametrize("row", ["r003,not_a_trip,1,1", "r003,bus,,1"])
def test_skipped_row_of_a_resident_without_trips_is_not_stored(host, row):
    mapping = 'unknown_modes = "skip"\nmodes = {car = [], bus = []}'
    header = "resident_id,choice,available_bus,available_car"
    import_rows(host, "week1.csv", ["r001,bus,1,1"], header, mapping=mapping)
    assert import_rows(host, "week2.csv", ["r001,bus,1,0", row], header, mapping=mapping) == 2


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


@pytest.mark.parametrize("is_dated", [False, True])
@pytest.mark.parametrize("habit_share", [0, 0.5, 1])
@pytest.mark.parametrize("seed", range(3))
def test_weeks_exports_and_repeats_give_the_true_trips_or_stop(host, seed, habit_share, is_dated):
    """Only commuters without dates are ambiguous."""
    generator, header = random.Random(seed), UNDATED + ",date" * is_dated
    residents = [ResidentRow(f"r{index}", (), 1.0) for index in range(12)]
    trips, files = [], {}
    for week in range(12):
        added = [
            f"r{index},bus,{10 if index < 12 * habit_share else 100 + 5 * week + day}"
            + f",2026-{week + 1:02}-0{day + 1}" * is_dated
            for index in range(12)
            for day in range(generator.choice([0, 4, 5, 5]))
        ]
        name, rows = f"week{week}.csv", generator.choice([added, trips + added])
        if files and generator.random() < 0.25:
            (name, rows), added = generator.choice(list(files.items())), []
        try:
            import_rows(host, name, rows, header, residents=residents)
            trips, files[name] = trips + added, rows
        except InputError:
            assert habit_share and not is_dated
        expected = collections.Counter(row.partition(",")[0] for row in trips)
        assert expected == +collections.Counter({k: len(v) for k, v in host.read_trips().items()})


@pytest.mark.parametrize("is_longer", [False, True])
def test_file_that_returns_under_another_mapping_is_refused(host, is_longer):
    header, rows = (UNDATED + ",date", [f"r001,bus,60,2026-03-0{day}" for day in (1, 2, 3)])
    path = write_rows(host, "diary.csv", *((rows[:2], header) if is_longer else (WEEK,)))
    host.import_files(path)
    if is_longer:
        write_rows(host, "diary.csv", rows, header)
    with pytest.raises(InputError, match=r"a change of the skims or the mapping.*--replace"):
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
    with pytest.raises(InputError, match="a change of the skims"):
        import_rows(host, "april.csv", [*rows, rows[0]], header, mapping=mapping)


@pytest.mark.xfail(strict=True, reason="it is the same input as a repeated command")
def test_equal_week_that_overwrites_its_file_is_added(host):
    assert [import_rows(host, "week.csv", WEEK) for _ in range(2)] == [3, 6]


@pytest.mark.xfail(strict=True, reason="it is the same input as another week's commute")
def test_corrected_value_without_an_identifier_or_a_date_is_not_added(host):
    import_rows(host, "diary.csv", WEEK)
    with contextlib.suppress(InputError):
        import_rows(host, "fixes.csv", ["r002,car,21"])
    assert len(host.read_column("time")) == 3


@pytest.mark.xfail(strict=True, reason="it is the same input as other trips of these residents")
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


@pytest.mark.parametrize("name", ["export.csv", "week2.csv"])
def test_return_trip_on_the_day_of_the_last_sync_is_added(host, name):
    rows = [
        f"r001,bus,2026-03-{day:02},{20 + day + 4 * is_return},2,3"
        for day in range(1, 15)
        for is_return in (0, 1)
    ]
    import_rows(host, "export.csv", rows[:13], DATED)
    assert import_rows(host, name, rows[13:], DATED) == 28
