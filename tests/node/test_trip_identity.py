"""The same trips in another spelling are stored once, and different trips are never merged."""

import datetime

import pyarrow as pa
import pytest

from choiceledger.node.inputs import diary_files
from choiceledger.node.inputs.errors import InputError
from choiceledger.node.inputs.resident_files import read_residents
from choiceledger.node.residents import ResidentRow
from tests.node.hosts import Host

SKIP_MAPPING = 'unknown_modes = "skip"\nmodes = {car = [], bus = []}\n'
COMPOSITE_MAPPING = SKIP_MAPPING + 'trip_id = ["day", "start"]'
LONG_MAPPING = 'modes = {car = [], bus = []}\nlong = {mode = "mode", chosen = "chosen"}'
UUID = "0f8fad5b-d9cb-469f-a165-70867728950e"
SPELLINGS = [
    ("2026-03-02,08:15", "2026/03/02,8:15"),
    ("2 Mar 2026,8:15 PM", "2026-03-02 00:00:00,20:15:00"),
    ("1,2026-03-02T08:15:00-07:00", "1.0,2026-03-02 15:15:00+00:00"),
    (f"a-b,{UUID.upper()}", f"a-b,{UUID}"),
    ("Mon,T1", "MON,t1"),
]


@pytest.fixture
def host(tmp_path):
    return Host(tmp_path)


def import_trip(host, trip_id, mode="car"):
    text = f"resident_id,day,start,choice\nr001,{trip_id},{mode}\n"
    return host.import_files(text, mapping=COMPOSITE_MAPPING)


@pytest.mark.parametrize(("first", "second"), SPELLINGS)
def test_respelled_identifier_corrects_and_removes_its_trip(host, first, second):
    import_trip(host, first)
    assert import_trip(host, second, "bus").corrected_trip_count == 1
    assert host.read_column("choice") == ["bus"]
    assert import_trip(host, first, "not_a_trip").trip_count == 0


def test_parquet_dates_and_times_identify_the_trips_of_a_csv_file(host):
    import_trip(host, "2026-03-02,08:15")
    columns = {"day": [datetime.date(2026, 3, 2)], "start": [datetime.time(8, 15)]}
    path = host.write_parquet({"resident_id": ["r001"], "choice": ["car"], **columns})
    assert host.import_files(path, mapping=COMPOSITE_MAPPING).trip_count == 1


@pytest.mark.parametrize(("first", "second"), SPELLINGS)
def test_store_with_hashes_of_spellings_gains_no_duplicate(host, monkeypatch, first, second):
    with monkeypatch.context() as patch:
        patch.setattr(diary_files, "normalize_trip_id_part", str)
        import_trip(host, first)
    assert [import_trip(host, each).trip_count for each in (first, second, first)] == [1, 1, 1]


@pytest.mark.parametrize(("first", "second"), [("1-1,2", "1,1-2"), ("a,Xy", "a,xY")])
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
        (lambda week, trip: f"{10 + week + trip},{2 + week}", "as in 3 of 3 repeated identifiers"),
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
    summary = host.import_files(*files, mapping='verified = ["trip_id"]')
    assert (summary.trip_count, summary.corrected_trip_count, summary.duplicate_trip_count) == (
        3,
        3,
        0,
    )


def test_week_without_identifiers_that_partly_equals_another_is_refused(host):
    header = "resident_id,choice,time\nr001,bus,10\n"
    host.import_files(header + "r001,car,5\n")
    with pytest.raises(InputError, match="row 2: the row equals an earlier trip"):
        host.import_files(header + "r001,car,7\n")


@pytest.mark.xfail(strict=True, reason="nothing tells the second week from a repeated file")
def test_week_without_identifiers_that_wholly_equals_another_is_added(host):
    for name in ("week1.csv", "week2.csv"):
        summary = host.import_files(host.write_file("resident_id,choice\nr001,bus\n", name))
    assert summary.trip_count == 2


def test_dated_trip_without_an_identifier_gets_its_corrected_mode(host):
    text = "resident_id,choice,date,time\nr001,bus,2026-03-02,10\nr001,car,2026-03-03,10\n"
    host.import_files(text)
    assert host.import_files(text.replace("bus", "car")).corrected_trip_count == 1
    assert host.read_column("choice") == ["car", "car"]


def test_repeated_import_of_weekly_files_reports_no_ambiguity(host):
    files = [
        f"resident_id,choice,time\nr001,bus,1{week}\nr001,not_a_trip,2{week}\n" for week in range(3)
    ]
    for _ in range(2):
        summary = host.import_files(*files, mapping=SKIP_MAPPING)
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
