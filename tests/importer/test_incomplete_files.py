import gzip

import pytest

from choiceledger.importer.errors import InputError
from tests.node.hosts import Host, define_columns

HEADER = "resident_id,trip_id,choice,time_bus,available_bus,income\n"
TRIP = "r001,1,bus,10,1,30\n"


@pytest.fixture
def host(tmp_path):
    return Host(tmp_path)


@pytest.mark.parametrize(
    ("row", "cause", "message"),
    [
        ("r001,2,,10,1,30", "unknown or missing mode", "choice: the mode is missing"),
        ("r001,2,bus,,1,30", "missing time_bus", "time_bus: the value is missing"),
        ("r001,2,bus,NaN,1,30", "missing time_bus", "time_bus: the value is missing"),
        ("r001,2,bus,10,,30", "missing available_bus", "available_bus: the value is missing"),
        (",2,bus,10,1,30", "missing resident_id", "resident_id: the value is missing"),
        (" ,2,bus,10,1,30", "missing resident_id", "resident_id: the value is missing"),
        ("r001,NA,bus,10,1,30", "missing trip_id", "trip_id: the value is missing"),
        ("r001,2,bus,.,1,30", "missing time_bus", "time_bus: the value is missing"),
    ],
)
def test_few_incomplete_trips_are_skipped_and_many_are_refused(host, row, cause, message):
    summary = host.import_files(f"{HEADER}{TRIP}{row}\n")
    assert (summary.trip_count, summary.skipped_trips) == (1, {cause: 1})
    with pytest.raises(InputError, match=f"row 3, column {message}.*11 incomplete trips of 12"):
        host.import_files(HEADER + TRIP + f"{row}\n" * 11)


@pytest.mark.parametrize("is_long", [False, True])
@pytest.mark.parametrize("is_concentrated", [False, True])
def test_incomplete_trips_that_are_mostly_of_one_mode_are_refused(host, is_long, is_concentrated):
    """Either way 5% of the trips are incomplete, but that may be half of the bus trips."""
    header = "mode,chosen,time" if is_long else "choice,time_bus,time_car"
    lines, mapping = [f"resident_id,trip_id,{header}"], "modes = {bus = [], car = []}\n"
    for trip in range(1000):
        is_bus = trip % 10 == 0
        time = "" if (trip % 20 == 0 if is_concentrated else trip < 50) else 12
        if is_long:
            lines += [
                f"r001,{trip},bus,{int(is_bus)},{time}",
                f"r001,{trip},car,{int(not is_bus)},7",
            ]
        else:
            lines.append(f"r001,{trip},{'bus' if is_bus else 'car'},{time},7")
    mapping += 'long = {mode = "mode", chosen = "chosen"}' * is_long
    options = {"mapping": mapping, "dictionary": define_columns("time_bus = {}\ntime_car = {}")}
    if is_concentrated:
        with pytest.raises(InputError, match="50 incomplete trips of the 100 that choose bus"):
            host.import_files("\n".join(lines), **options)
    else:
        assert host.import_files("\n".join(lines), **options).trip_count == 950


def test_blank_covariate_is_stored_as_missing(host):
    host.import_files(HEADER + TRIP + "r001,2,bus,10,1,\n")
    assert host.read_column("income") == [30, None]


def test_concatenated_files_may_repeat_their_header(host):
    text = HEADER + TRIP + "\ufeff" + HEADER + "r001,2,bus,10,1,30\n"
    assert host.import_files(text).trip_count == 2


def test_repeated_row_is_one_trip_and_outranks_an_unlabelled_copy(host):
    path = host.write_file(HEADER + TRIP * 2 + TRIP.replace("bus", ""))
    for _ in range(2):
        assert host.import_files(path).trip_count == 1


def test_long_file_drops_repeated_rows_and_trips_without_a_choice(host):
    rows = (
        "r001,1,a,1,5\nr001,1,b,,\n" * 2 + "r001,2,a,0,5\nr001,2,b,0,6\nr001,3,a,1,5\nr001,3,,0,6\n"
    )
    mapping = 'modes = {a = [], b = []}\nlong = {mode = "mode", chosen = "chosen"}'
    summary = host.import_files("resident_id,trip_id,mode,chosen,cost\n" + rows, mapping=mapping)
    assert summary.skipped_trips == {"missing chosen": 1, "missing mode": 1}
    assert (host.read_column("cost_a"), host.read_column("cost_b")) == ([5], [None])


def test_long_file_lists_a_missing_identifier_with_its_other_problems(host):
    text = "resident_id,trip_id,mode,chosen,cost\n,,b,0,6\nr001,1,a,1,$5\n"
    mapping = 'modes = {a = [], b = []}\nlong = {mode = "mode", chosen = "chosen"}'
    with pytest.raises(InputError, match=r"row 2, column resident_id: .*\n.*row 3, column cost"):
        host.import_files(text, mapping=mapping)


def test_compressed_file_may_have_an_upper_case_suffix(host):
    path = host.write_file(gzip.compress((HEADER + TRIP).encode()), "TRIPS.CSV.GZ")
    assert host.import_files(path).trip_count == 1


def test_one_error_lists_the_problems_of_every_column_and_file(host):
    first = HEADER + TRIP + "r001,2,bus,12 min,1,30\nr001,3,bus,10,0,$30\n"
    with pytest.raises(InputError) as caught:
        host.import_files(first, HEADER + TRIP.replace("r001", "r009"))
    lines = str(caught.value).replace(f"{host.directory}/", "").splitlines()
    assert [line.partition(":")[0] for line in lines] == [
        "diary0.csv, row 3, column time_bus",
        "diary0.csv, row 4, column income",
        "diary0.csv, row 4, column available_bus",
        "diary1.csv, row 2, column resident_id",
    ]
