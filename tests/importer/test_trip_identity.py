"""The same trips in another spelling are stored once, and different trips are never merged."""

import contextlib
import datetime

import pyarrow as pa
import pytest

from choiceledger.importer.errors import InputError
from choiceledger.importer.readers.resident_files import read_residents
from choiceledger.node.store.residents import ResidentRow
from tests.node.hosts import APPEND, GLOBAL, MERGE, Host, define_columns
from tests.release.stores import COMPOSITE_MAPPING, SPELLINGS, UUID

SKIP_MAPPING = 'unknown_modes = "skip"\nmodes = {car = [], bus = []}\n'
LONG_MAPPING = 'modes = {car = [], bus = []}\nlong = {mode = "mode", chosen = "chosen"}'
REUSED = "or the file numbers its trips anew"
HOUSEHOLD_PATTERNS = [
    "20110230_{}",
    "10234-01-{:02}",
    "1711023401_{}",
    "HH1210234P01T{:03}",
    UUID + "_{}",
]


@pytest.fixture
def host(tmp_path):
    return Host(tmp_path)


def import_trip(host, trip_id, mode="car", mapping=""):
    text = f"resident_id,day,start,choice\nr001,{trip_id},{mode}\n"
    return host.import_files(text, mapping=mapping + COMPOSITE_MAPPING)


@pytest.mark.parametrize(("first", "second"), SPELLINGS)
def test_respelled_identifier_corrects_and_removes_its_trip(host, first, second):
    import_trip(host, first)
    assert (
        import_trip(host, second, "bus", MERGE * first.startswith("a-b")).corrected_trip_count == 1
    )
    assert host.read_column("choice") == ["bus"]
    assert import_trip(host, first, "not_a_trip").trip_count == 0


def test_parquet_dates_and_times_identify_the_trips_of_a_csv_file(host):
    import_trip(host, "2026-03-02,08:15")
    columns = {"day": [datetime.date(2026, 3, 2)], "start": [datetime.time(8, 15)]}
    path = host.write_parquet({"resident_id": ["r001"], "choice": ["car"], **columns})
    assert host.import_files(path, mapping=COMPOSITE_MAPPING).trip_count == 1


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("1-1,2", "1,1-2"),
        ("a,Xy", "a,xY"),
        ("a,2026-03-02_17-15", "a,2026-03-03_08-00"),
        ("a,2026-03-02_01-02", "a,2026-03-02_02-01"),
        ("a,2026-03-02 08:15-09:00", "a,2026-03-02 08:30-08:45"),
    ],
)
def test_different_identifiers_are_different_trips(host, first, second):
    import_trip(host, first)
    assert import_trip(host, second).trip_count == 2


def test_residents_whose_joined_identifiers_collide_are_refused(host):
    files = [f"household,person,choice\n{parts},bus\n" for parts in ("1-1,2", "1,1-2")]
    with pytest.raises(InputError, match="are both resident '1-1-2'"):
        host.import_files(
            *files,
            mapping='resident_id = ["household", "person"]',
            residents=[ResidentRow("1-1-2", (), 1)],
        )


def test_rounded_identifiers_are_refused(host):
    path = host.write_file("resident_id,purposes,epsilon_allowance\n2.02601E+11,planning,1\n")
    with pytest.raises(InputError, match=r"row 2, column resident_id: .* has rounded"):
        read_residents(path)
    with pytest.raises(InputError, match=r"row 2, column trip_id: .* has rounded"):
        host.import_files("resident_id;trip_id;choice\nr001;2,02601E+11;bus\n")
    for trip_ids in (pa.array([2.0**25], pa.float32()), [2.0**60]):
        path = host.write_parquet({"resident_id": ["r001"], "choice": ["bus"], "trip_id": trip_ids})
        with pytest.raises(InputError, match=r"row 1, column trip_id: .* has rounded"):
            host.import_files(path)


def test_missing_value_code_is_no_identifier(host):
    for week in (1, 2):
        text = f"resident_id,trip_id,choice\nr001,{week},bus\nr001,-9,car\n-9,1,car\n"
        summary = host.import_files(text, mapping="missing_values = [-9]")
        assert summary.skipped_trips == {"missing resident_id": 1, "missing trip_id": 1}
    assert host.read_column("choice") == ["bus", "bus"]


def test_label_in_another_spelling_is_the_same_trip(host):
    text = "resident_id,date,choice,purpose,start\nr001,2026-03-02,bus,work,08:15\n"
    host.import_files(text)
    assert host.import_files(text.replace("work", "Work").replace("08:", "8:")).trip_count == 1


@pytest.mark.parametrize("is_one_import", [False, True])
@pytest.mark.parametrize(
    ("format_values", "message"),
    [
        (lambda week, trip: f"2026-03-0{4 * week + trip},10", "a trip of another day"),
        (lambda week, trip: f"{10 + week + trip},{2 + week}", REUSED),
    ],
)
def test_files_that_number_their_trips_anew_are_refused(
    host, is_one_import, format_values, message
):
    files = [
        "resident_id,trip_id,choice,a,b\n"
        + "".join(f"r001,{trip},bus,{format_values(week, trip)}\n" for trip in (1, 2, 3))
        for week in (0, 1)
    ]
    if not is_one_import:
        host.import_files(files.pop(0))
    with pytest.raises(InputError, match=message):
        host.import_files(*files)
    summary = host.import_files(*files, mapping=MERGE)
    assert (summary.trip_count, summary.corrected_trip_count, summary.duplicate_trip_count) == (
        3,
        3,
        0,
    )


def test_week_without_identifiers_that_partly_equals_another_is_refused(host):
    header = "resident_id,choice,time\nr001,bus,10\n"
    host.import_files(header + "r001,car,5\n")
    with pytest.raises(InputError, match="row 3: the resident has an earlier trip"):
        host.import_files(header + "r001,car,7\n")


@pytest.mark.parametrize("changed_row", ["car,2026-03-02,10", "bus,2026-03-02,11"])
def test_changed_dated_trip_without_an_identifier_is_refused(host, changed_row):
    text = "resident_id,choice,date,time\nr001,{}\nr001,car,2026-03-03,10\n"
    host.import_files(text.format("bus,2026-03-02,10"))
    with pytest.raises(InputError, match=r"row 2: .* a new trip or that trip with other values"):
        host.import_files(text.format(changed_row))
    assert host.import_files(text.format(changed_row), replace_trips=True).trip_count == 2


def test_return_trips_in_another_file_are_kept(host):
    for day_count in (2, 4):
        files = [
            "resident_id,choice,date,time\n"
            + "".join(f"r001,{mode},2026-03-0{day + 1},10\n" for day in range(day_count))
            for mode in ("bus", "car")
        ]
        host.import_files(*files, mapping=MERGE)
        assert sorted(host.read_column("choice")) == ["bus"] * day_count + ["car"] * day_count


def test_repeated_import_of_weekly_files_reports_no_ambiguity(host):
    files = [
        host.write_file(
            f"resident_id,choice,time\nr001,bus,1{week}\nr001,not_a_trip,2{week}\n", f"{week}.csv"
        )
        for week in range(3)
    ]
    for _ in range(2):
        summary = host.import_files(*files, mapping=APPEND + SKIP_MAPPING)
        assert (summary.trip_count, summary.ambiguous_trip_count) == (3, 0)


@pytest.mark.parametrize(
    ("modes", "expected"),
    [(["car", "not_a_trip"], []), (["not_a_trip", "car"], ["car"]), (["car", ""], ["car"])],
)
def test_last_labelled_row_of_a_file_decides(host, modes, expected):
    text = "resident_id,trip_id,choice\n" + "".join(f"r001,1,{mode}\n" for mode in modes)
    host.import_files(text, mapping=SKIP_MAPPING)
    assert host.read_column("choice") == expected


@pytest.mark.parametrize("chosen", [0, 1])
def test_long_trip_in_two_files_is_refused(host, chosen):
    text = "resident_id,trip_id,mode,chosen,time\n"
    text += "r001,{0},car,1,5\nr001,{0},bus,0,6\nr001,9,{1},{2},7\n"
    files = text.format(1, "car", chosen), text.format(2, "bus", 1 - chosen)
    with pytest.raises(
        InputError, match=r"diary1\.csv, row 4: .* other modes are in .*diary0\.csv"
    ):
        host.import_files(*files, mapping=LONG_MAPPING)


def test_long_row_without_its_trip_id_skips_only_the_trips_that_it_may_belong_to(host):
    rows = "r001,1,car,1,5\nr001,1,bus,0,6\nr001,2,car,1,7\nr001,,bus,0,8\nr002,1,car,1,9\n"
    summary = host.import_files(
        "resident_id,trip_id,mode,chosen,time\n" + rows, mapping=LONG_MAPPING
    )
    assert summary.skipped_trips == {"a row without trip_id": 1}
    assert host.read_column("time_car") == [5, 9]


def test_residents_whose_joined_identifiers_collide_in_two_imports_are_refused(host):
    options = {"mapping": 'resident_id = ["a", "b"]', "residents": [ResidentRow("1-1-2", (), 1)]}
    host.import_files("a,b,choice\n1-1,2,bus\n", **options)
    with pytest.raises(InputError, match="are both resident"):
        host.import_files("a,b,choice\n1,1-2,car\n", **options)


def test_file_of_skipped_trips_with_identifiers_leaves_a_store_without_them_alone(host):
    host.import_files("resident_id,choice,time\nr001,bus,1\n")
    assert import_trip(host, "2026/03/02,8:15", "not_a_trip").trip_count == 1


def format_trips(trip_ids, offset=0, mode="bus", resident_ids=("r001", "r002", "r003")):
    return "resident_id,trip_id,choice,a,b\n" + "".join(
        f"{resident_id},{trip_id},{mode},{10 + offset},{20 + offset}\n"
        for resident_id in resident_ids
        for trip_id in trip_ids
    )


@pytest.mark.parametrize("is_one_import", [False, True])
@pytest.mark.parametrize(("first", "second"), [("1a", "1A"), ("T1", "t1"), ("MON", "Mon")])
def test_identifier_in_another_letter_case_is_refused(host, is_one_import, first, second):
    files = [format_trips([first]), format_trips([second], 1)]
    if not is_one_import:
        host.import_files(files.pop(0))
    with pytest.raises(InputError, match=r"row 2: .* another letter case"):
        host.import_files(*files)
    assert host.import_files(*files, mapping='text = ["trip_id"]').trip_count == 6


def test_file_with_an_identifier_in_both_letter_cases_has_two_trips(host):
    host.import_files(format_trips(["1a"]))
    for _ in range(2):
        assert host.import_files(format_trips(["1a", "1A"]), mapping=GLOBAL).trip_count == 6


@pytest.mark.parametrize("trip_id", ["99", "099", "99.0"])
def test_trip_may_be_numbered_like_a_missing_value_code(host, trip_id):
    summary = host.import_files(format_trips([98, trip_id]), mapping="missing_values = [99]")
    assert (summary.trip_count, summary.skipped_trip_count) == (6, 0)


def test_code_that_stands_for_unknown_identifiers_overwrites_no_trip(host):
    host.import_files(format_trips([1, 2, 3, 99]), mapping="missing_values = [99]")
    with pytest.raises(InputError, match=REUSED):
        host.import_files(format_trips([4, 99], 1), mapping="missing_values = [99]")
    summary = host.import_files(format_trips([4, 99], 1), mapping="missing = {trip_id = [99]}")
    assert summary.skipped_trips == {"missing trip_id": 3}


@pytest.mark.parametrize("pattern", ["{}", "{:03}", "{:020}", "T{}", "mon-{}", *HOUSEHOLD_PATTERNS])
@pytest.mark.parametrize(("offset", "mode"), [(1, "bus"), (0, "car")])
@pytest.mark.parametrize("earlier_trip_count", [4, 40])
def test_restarted_numbering_is_refused(host, pattern, offset, mode, earlier_trip_count):
    trip_ids = list(map(pattern.format, range(1, earlier_trip_count + 1)))
    host.import_files(format_trips(trip_ids))
    with pytest.raises(InputError, match=REUSED):
        host.import_files(format_trips(trip_ids[:4], offset, mode))


@pytest.mark.parametrize("pattern", ["2026-03-02T08:{:02}", "2026-03-02_{}", UUID[:-2] + "{:02}"])
def test_trips_with_unique_identifiers_may_all_be_corrected(host, pattern):
    trip_ids = list(map(pattern.format, range(10)))
    host.import_files(format_trips(trip_ids))
    assert host.import_files(format_trips(trip_ids, 1)).corrected_trip_count == 30


def test_identifiers_with_a_date_or_a_household_number_are_corrected_only_by_merge(host):
    trip_ids = list(map("20260302_{}".format, range(10)))
    host.import_files(format_trips(trip_ids))
    summary = host.merge_ambiguous_file(format_trips(trip_ids, 1), REUSED)
    assert (summary.trip_count, summary.corrected_trip_count) == (30, 30)


@pytest.mark.parametrize("pattern", ["{}", "T{}"])
@pytest.mark.parametrize("mapping", [MERGE, GLOBAL])
def test_scattered_corrections_need_a_declaration(host, pattern, mapping):
    host.import_files(format_trips(list(map(pattern.format, range(1, 11)))))
    text = format_trips(list(map(pattern.format, [1, 7, 11])), 1)
    with pytest.raises(InputError, match=REUSED):
        host.import_files(text)
    summary = host.import_files(text, mapping=mapping)
    assert (summary.corrected_trip_count, summary.trip_count) == (6, 33)


def test_number_that_returns_on_the_same_day_is_a_correction(host):
    text = "resident_id,trip_id,choice,date\nr001,1,{},2026-03-02\n"
    host.import_files(text.format("bus"))
    assert host.import_files(text.format("car")).corrected_trip_count == 1


def test_unmodified_file_with_numbers_is_a_repeat(host):
    weeks = [host.write_file(format_trips([week]), f"{week}.csv") for week in (1, 2)]
    host.import_files(weeks[0])
    assert host.import_files(*weeks).trip_count == 6


def test_verified_file_leaves_the_checks_of_other_files(host):
    host.import_files(format_trips([1, 2]))
    fixes, mapping = (
        host.write_file(format_trips([1, 2], 1), "Fixes 1.csv"),
        'verified = ["Fixes 1.csv"]',
    )
    with pytest.raises(InputError, match="are new, set merge = true"):
        host.import_files(fixes)
    assert host.import_files(fixes, mapping=mapping).corrected_trip_count == 6
    with pytest.raises(InputError, match=REUSED):
        host.import_files(format_trips([1, 2], 2), mapping=mapping)


def test_few_renumbered_trips_without_dates_are_not_overwritten(host):
    host.import_files(format_trips([1, 2], resident_ids=["r001"]))
    with contextlib.suppress(InputError):
        host.import_files(format_trips([1, 2], 1, resident_ids=["r001"]))
    assert host.read_column("a")[:2] == [10, 10]


def test_renumbered_trip_that_differs_in_one_cell_is_not_overwritten(host):
    host.import_files(format_trips([1]))
    with contextlib.suppress(InputError):
        host.import_files(format_trips([1], mode="car"))
    assert "bus" in host.read_column("choice")


def import_diaries(host, diaries, pattern, step=1, **options):
    """Each diary is a list of values, whose trips are numbered from 1. None has no row."""
    rows = [
        f"r{index},{pattern.format(number)},bus,{value}\n"
        for index, values in enumerate(diaries)
        for number, value in enumerate(values, 1)
        if value is not None
    ][::step]
    residents = [ResidentRow(f"r{index}", (), 1.0) for index in range(len(diaries))]
    text = "resident_id,trip_id,choice,time\n" + "".join(rows)
    return host.import_files(text, residents=residents, **options).trip_count


@pytest.mark.parametrize("pattern", ["{}", "T{}"])
@pytest.mark.parametrize("steps", [(1, 1), (1, -1), (-1, -1)])
@pytest.mark.parametrize(
    "diaries",
    [
        [[10] * 3, [10] * 5],
        [[10] * 4] * 2,
        [[10] * 5] * 2,
        [[10] * 3] * 2,
        [[None, 10, 10, 10], [10] * 5],
        [[10, 10, 12, 10]] * 2,
    ],
)
def test_renumbered_week_is_never_taken_for_a_repeat(host, pattern, steps, diaries):
    import_diaries(host, [[10] * 4] * 2, pattern, steps[0])
    expected = host.store.path.read_bytes()
    with pytest.raises(InputError, match=REUSED):
        import_diaries(host, diaries, pattern, steps[1])
    assert host.store.path.read_bytes() == expected
    row_count = sum(value is not None for diary in diaries for value in diary)
    assert import_diaries(host, diaries, pattern, steps[1], batch_name="week-2") == 8 + row_count


def test_long_row_without_its_resident_id_skips_only_its_trip(host):
    rows = "r001,1,car,1,5\nr001,1,bus,0,6\nr002,2,car,1,7\n,2,bus,0,8\n"
    host.import_files("resident_id,trip_id,mode,chosen,time\n" + rows, mapping=LONG_MAPPING)
    assert host.read_column("time_car") == [5]


@pytest.mark.parametrize(("first", "second"), [("4.1", "4.10"), ("01", "1"), ("1e2", "100")])
def test_texts_that_equal_one_number_are_different_trips(host, first, second):
    for zone in (first, second):
        host.import_files(
            f"resident_id,choice,zone\nr001,bus,{zone}\n", mapping=MERGE + 'text = ["zone"]'
        )
    assert host.read_column("zone") == [first, second]


@pytest.mark.parametrize("id_name", ["trip_id", "number"])
@pytest.mark.parametrize(
    ("cell", "labels", "mapping", "expected"),
    [
        ("-9", '"-9"', "missing_values = [-9]", None),
        ("-9", '"-9"', "missing = {reason = [-9]}", None),
        ("n/a", '"n/a"', "", "n/a"),
    ],
)
def test_cell_that_is_read_differently_later_adds_no_trip(
    host, id_name, cell, labels, mapping, expected
):
    text = f"resident_id,choice,date,{id_name},reason\n" + "".join(
        f"r001,bus,2026-03-0{day},{day},{reason}\n" for day, reason in ((1, "work"), (2, cell))
    )
    host.import_files(text, mapping='text = ["reason"]')
    definitions = f'reason = {{type = "category", labels = ["work", {labels}], optional = true}}'
    dictionary = define_columns(definitions + '\ndate = {type = "date"}\nnumber = {}')
    summary = host.import_files(text, mapping=mapping, dictionary=dictionary)
    assert host.read_column("reason") == ["work", expected]
    assert host.store.load_snapshot().diary_counter == summary.import_counter


@pytest.mark.parametrize("spelling", ["2026-03-02 08:15:00-07", "2026-03-02 08:15-07:00"])
def test_timestamp_with_a_short_negative_offset_identifies_one_trip(host, spelling):
    expected = host.import_files(format_trips([spelling])).trip_count
    assert host.import_files(format_trips(["2026-03-02T08:15:00-07:00"])).trip_count == expected


def test_two_growing_exports_may_be_imported_one_at_a_time(host):
    for day_count in (2, 4):
        for time in (10, 20):
            rows = "".join(f"r001,bus,2026-03-0{day + 1},{time}\n" for day in range(day_count))
            path = host.write_file(f"resident_id,choice,date,time\n{rows}", f"purpose{time}.csv")
            if (day_count, time) == (2, 10):
                host.import_files(path)
            else:  # Without times, a row may correct the other export's trip.
                summary = host.merge_ambiguous_file(path, "that trip with other values")
    assert summary.trip_count == 8


SHORT_OFFSET = "2026-03-02 08:15:00-07"


@pytest.mark.parametrize("is_one_import", [False, True])
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(
    "other", ["2026-03-02T15:15:00Z", "2026-03-02 10:15:00-05", "2026-03-02 08:15-07:00"]
)
def test_short_offset_may_be_respelled_in_either_order(host, is_one_import, order, other):
    files = [format_trips([each]) for each in [SHORT_OFFSET, other][::order]]
    for arguments in [files] if is_one_import else [[each] for each in files * 2]:
        assert host.import_files(*arguments).trip_count == 3


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("day", ["", "2026-03-02"])
@pytest.mark.parametrize("patterns", [("{:03}", "{}"), ("{:03}", "{:04}")])
def test_trip_numbers_may_gain_or_lose_leading_zeros(host, patterns, day, order):
    def import_trips(pattern, trip_count, offset=0):
        rows = (
            f"r001,{day},{pattern.format(trip)},bus,{trip + offset}\n" for trip in range(trip_count)
        )
        mapping = 'trip_id = ["day", "number"]' if day else 'trip_id = "number"\nignore = ["day"]'
        return host.import_files(
            "resident_id,day,number,choice,time\n" + "".join(rows), mapping=GLOBAL + mapping
        ).trip_count

    first, second = patterns[::order]
    assert [import_trips(first, 10), import_trips(second, 12)] == [10, 12]
    with pytest.raises(InputError, match="but for leading zeros"):
        import_trips(second, 12, 1)


@pytest.mark.parametrize("cells", ["not_a_trip,1", ",1", "bus,"])
def test_skipped_row_of_another_day_removes_no_trip(host, cells):
    text = "resident_id,trip_id,choice,available_bus,date\nr002,1,bus,1,2026-03-01\nr001,1,{},{}\n"
    host.import_files(text.format("bus,1", "2026-03-01"), mapping=SKIP_MAPPING)
    with pytest.raises(InputError, match=r"row 3: .* a trip of another day"):
        host.import_files(text.format(cells, "2026-03-20"), mapping=SKIP_MAPPING)
    summary = host.import_files(text.format(cells, "2026-03-01"), mapping=SKIP_MAPPING)
    assert summary.removed_trip_count == 1


@pytest.mark.parametrize("trip_columns", [["date"], []])
@pytest.mark.parametrize("cells", ["bus,0", ",1"])
def test_long_trip_of_another_day_without_a_choice_removes_no_trip(host, trip_columns, cells):
    text = "resident_id,trip_id,mode,chosen,date\nr001,1,{},{}\n"
    text += "r002,1,bus,1,2026-03-01\nr002,2,bus,1,2026-03-02\n"
    mapping = LONG_MAPPING.replace('"chosen"}', f'"chosen", trip_columns = {trip_columns}}}')
    host.import_files(text.format("bus,1", "2026-03-01"), mapping=mapping)
    with pytest.raises(InputError, match="a trip of another day"):
        host.import_files(text.format(cells, "2026-03-20"), mapping=mapping)
    summary = host.import_files(text.format(cells, "2026-03-01"), mapping=mapping)
    assert summary.removed_trip_count == 1


def test_file_with_a_number_in_two_paddings_has_two_trips(host):
    for _ in range(2):
        assert host.import_files(format_trips(["1", "01"]), mapping=GLOBAL).trip_count == 6


def test_identifiers_that_may_be_one_time_but_have_other_values_are_refused(host):
    host.import_files(format_trips([SHORT_OFFSET]))
    assert host.import_files(format_trips([SHORT_OFFSET], 1)).corrected_trip_count == 3
    text = format_trips(["2026-03-02 09:15:00-06"], 2)
    with pytest.raises(InputError, match="if a suffix such as -07 is an offset"):
        host.import_files(text)
    assert host.import_files(text, mapping=MERGE + 'text = ["trip_id"]').trip_count == 6
    assert host.import_files(text).trip_count == 6


def test_verified_file_corrects_a_trip_under_another_offset(host):
    host.import_files(format_trips([SHORT_OFFSET]))
    text = format_trips(["2026-03-02T15:15:00Z"], 1)
    host.import_files(text, mapping='verified = ["diary0.csv"]')
    assert host.read_column("a") == [11] * 3


@pytest.mark.parametrize("earlier_trip_count", [1, 9])
def test_one_renumbered_trip_is_refused(host, earlier_trip_count):
    host.import_files(format_trips(range(1, earlier_trip_count + 1), resident_ids=["r001"]))
    with pytest.raises(InputError, match=REUSED):
        host.import_files(format_trips([1], 1, resident_ids=["r001"]))


@pytest.mark.parametrize("other_rows", ["r001,2,car,1,5\n", ",2,car,1,5\n"])
def test_long_row_that_several_trips_may_own_is_refused(host, other_rows):
    text = f"resident_id,trip_id,mode,chosen,time\nr002,2,car,1,7\n,2,bus,0,8\n{other_rows}"
    with pytest.raises(InputError, match=r"row 3: .* several trips may own the row"):
        host.import_files(text + "r003,1,car,1,5\n", mapping=LONG_MAPPING)
