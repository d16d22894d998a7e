import datetime
import decimal
import re

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest

from choiceledger.importer.errors import InputError
from choiceledger.importer.readers.mapping import read_mapping
from choiceledger.node.store.residents import ResidentRow
from tests.node.hosts import EXAMPLES, MERGE, Host

WIDE = (EXAMPLES / "wide.csv").read_text()
LONG = (EXAMPLES / "long.csv").read_text()
LONG_MAPPING = (EXAMPLES / "long-mapping.toml").read_text()
HEADER, BODY = WIDE.split("\n", 1)


@pytest.fixture
def host(tmp_path):
    return Host(tmp_path)


@pytest.fixture(scope="module")
def expected_trips(tmp_path_factory):
    host = Host(tmp_path_factory.mktemp("reference"))
    host.import_files(WIDE)
    return host.read_trips()


def test_example_values(expected_trips):
    assert [len(trips) for trips in expected_trips.values()] == [2, 2, 1]
    assert expected_trips["r001"][1] == {
        "date": "2026-03-02T00:00:00+00:00",
        "choice": "transit",
        "rain": 1,
        "time_drive": 18,
        "cost_drive": 9.2,
        "available_drive": 1,
        "time_transit": 19.5,
        "cost_transit": 2.4,
        "available_transit": 1,
        "time_walk": None,
        "cost_walk": None,
        "available_walk": 0,
    }


VARIANTS = {
    "byte_order_mark": "\ufeff" + WIDE,
    "crlf": WIDE.replace("\n", "\r\n"),
    "cr": WIDE.replace("\n", "\r"),
    "tabs": WIDE.replace(",", "\t"),
    "decimal_commas": WIDE.replace(",", ";").replace(".", ","),
    "spaces": WIDE.replace(",", ", "),
    "quotes": re.sub(r"[^,\n]+", r'"\g<0>"', WIDE),
    "spaces_and_quotes": re.sub(r",([^,\n]+)", r', "\1"', WIDE),
    "title": "Travel diaries, March\n\n" + WIDE,
    "blank_rows": WIDE.replace("\nr002", "\n\n  \nr002") + "," * 13 + "\n,,\n",
    "trailing_separator": WIDE.replace("\n", ",\n"),
    "row_index": "," + HEADER + "\n" + re.sub("(?m)^r", "7,r", BODY),
    "header_words": HEADER.replace("_", " ").title() + "\n" + BODY,
    "value_case": HEADER + "\n" + BODY.replace("drive", "Drive").replace("walk", "WALK"),
    "missing_markers": WIDE.replace(",,,0", ",NA,n/a,0"),
    "booleans": WIDE.replace("drive,0", "drive,FALSE").replace("transit,1", "transit,yes"),
    "no_final_newline": WIDE.rstrip(),
}


@pytest.mark.parametrize("name", VARIANTS)
def test_ordinary_variant_gives_the_same_trips(host, expected_trips, name):
    host.import_files(VARIANTS[name])
    assert host.read_trips() == expected_trips


def test_parquet_gives_the_same_trips(host, expected_trips):
    path = host.directory / "diary.parquet"
    pyarrow.parquet.write_table(pyarrow.csv.read_csv(EXAMPLES / "wide.csv"), path)
    host.import_files(path)
    assert host.read_trips() == expected_trips
    assert host.import_files(WIDE).new_trip_count == 0


def test_parquet_types(host):
    path = host.directory / "diary.parquet"
    columns = {
        "resident_id": pa.array(["r001"], pa.large_string()),
        "choice": pa.DictionaryArray.from_arrays([1], ["unused", "bus"]),
        "is_peak": [True],
        "fare": [decimal.Decimal("2.35")],
        "start": [datetime.datetime(2026, 3, 2, 8, 15)],
        "note": [None],
        "__index_level_0__": [17],
    }
    pyarrow.parquet.write_table(pa.table(columns), path)
    host.import_files(path, mapping='optional = ["note"]\nmodes = {bus = []}')
    start = "2026-03-02T08:15:00+00:00"
    expected = {"choice": "bus", "is_peak": 1, "fare": 2.35, "start": start, "note": None}
    assert host.read_trips()["r001"] == [expected]


def test_unsupported_and_truncated_parquet_are_named(host):
    path = host.directory / "diary.parquet"
    columns = {"resident_id": ["r001"], "choice": ["bus"], "route": [[1, 2]]}
    pyarrow.parquet.write_table(pa.table(columns), path)
    with pytest.raises(InputError, match="column route: values of type list"):
        host.import_files(path)
    with pytest.raises(InputError, match=r"cannot read .*diary0\.csv"):
        host.import_files(path.read_bytes()[:-9])


@pytest.mark.parametrize("content", ["", "\n \n", HEADER, HEADER + "\n", HEADER + "\n,,,\n"])
def test_empty_file_has_no_trips(host, content):
    assert host.import_files(content).trip_count == 0
    assert host.import_files(content, WIDE, content).trip_count == 5


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("55,0,1", "55,0,1,9", "row 2: the header has 14 fields and this row 15"),
        ("16,walk", "16,drive", "row 4, column available_drive: drive is chosen but unavailable"),
        ("16,walk", "16,taxi", "row 4, column choice: unknown mode 'taxi'"),
        ("r003", "r009", "row 6, column resident_id: unknown resident 'r009'"),
        ("12.5", "fast", "row 2, column time_drive: 'fast' is text, but .* row 3"),
        ("19.5", "inf", "row 3, column time_transit: 'inf' is not a finite number"),
        ("19.5", "19.5 min", "row 3, column time_transit: '19.5 min' is not a number"),
        ("19.5", '"1,950"', "row 3, column time_transit: '1,950' could be 1950 or 1.950"),
        ("19.5", '"19,5"', "row 3, column time_transit: '19,5' does not use the file's decimal"),
        ("2026-03-16", "16/03/2026", "row 4, column date: '16/03/2026' is not a date such as"),
        ("r002,2", "r002,1", "row 5, column trip_id: row 4 has the same resident and trip_id"),
        ("55,0,1", '55,0,"1', "row 2.*(line break|quotation mark)"),
        ("cost_walk", "Time_Walk", "two columns named Time_Walk"),
        ("resident_id", "person", "no header with a column resident_id"),
        ("choice", "mode", "no column choice"),
    ],
)
def test_error_names_file_row_and_column(host, old, new, message):
    with pytest.raises(InputError, match=rf"diary0\.csv.*{message}"):
        host.import_files(WIDE.replace(old, new))
    assert host.store.read_import_counter() == 0


@pytest.mark.parametrize("name", ["date", "Trip Date", "start.timestamp", "date_of_trip"])
def test_serial_date_is_an_error_unless_the_column_is_renamed(host, name):
    text = re.sub(r"2026-03-\d\d", "46083.5", WIDE.replace("date", name))
    with pytest.raises(InputError, match=r"row 2, column .*: 46083\.5 looks like a spreadsheet's"):
        host.import_files(text)
    host.import_files(text, mapping=f'columns.day_number = "{name}"')
    assert set(host.read_column("day_number")) == {46083.5}


def test_serial_date_in_a_long_file_is_an_error(host):
    with pytest.raises(InputError, match="row 2, column date: 46083 looks like"):
        host.import_files(re.sub(r"2026-03-\d\d", "46083", LONG), mapping=LONG_MAPPING)


@pytest.mark.parametrize(("name", "value"), [("date", 20260302), ("income_to_update", 46083)])
def test_other_numbers_are_not_serial_dates(host, name, value):
    host.import_files(re.sub(r"2026-03-\d\d", str(value), WIDE.replace("date", name)))
    assert set(host.read_column(name)) == {value}


def test_store_with_a_numeric_date_column_accepts_serial_dates(host):
    for value in "7", "46083":
        host.import_files(re.sub(r"2026-03-\d\d", value, WIDE), mapping=MERGE)
    assert set(host.read_column("date")) == {46083}


def test_unclosed_quote_in_an_ignored_column_is_an_error(host):
    content = 'resident_id,choice,note\nr001,bus,"late\nr002,bus,\nr003,bus,\n'
    with pytest.raises(InputError, match="row 2, column note: a quotation mark is not closed"):
        host.import_files(content, mapping='ignore = ["note"]')


def test_row_numbers_count_title_and_blank_rows_across_batches(host):
    """The file has 10 MB, which are several batches."""
    rows = [f"r001,bus,1{' ' * 500}", " ", f"r002,bus,2{' ' * 500}", ""]
    lines = ["Title", "resident_id,choice,time", *rows * 10_000]
    with pytest.raises(InputError, match="row 40003, column time: 'slow' is text"):
        host.import_files("\n".join([*lines, "r001,bus,slow", " ", "r001,bus,1"]))


@pytest.mark.parametrize(
    ("delimiter", "mapping", "text", "expected"),
    [
        (",", "", "1,234.5", 1234.5),
        (",", "", "1,234,567", 1234567),
        (",", "", "0,125", 0.125),
        (",", "", "\N{MINUS SIGN}1e-2", -0.01),
        (";", "", "1,250", 1.25),
        (";", "", "1.234,5", 1234.5),
        (";", "", "1\N{NO-BREAK SPACE}234,5", 1234.5),
        (",", 'decimal_separator = "."', "1,250", 1250),
        (",", 'decimal_separator = ","', "1,250", 1.25),
        (";", 'decimal_separator = ","', "1.250", 1250),
        (",", 'missing_values = [-9]\noptional = ["x"]', "-9.0", None),
        (",", 'missing_values = ["-"]\noptional = ["x"]', "-", None),
        (",", 'text = ["x"]', "007", "007"),
        (",", "", "08:15", "08:15"),
        (",", "", "2026-03-02 09:15+01:00", "2026-03-02T08:15:00+00:00"),
    ],
)
def test_cell_value(host, delimiter, mapping, text, expected):
    content = f'resident_id|choice|x\nr001|bus|"{text}"\n'.replace("|", delimiter)
    host.import_files(content, mapping=mapping)
    assert host.read_column("x") == [expected]


@pytest.mark.parametrize("cells", [("1.250", "3,5"), ("3,5", "1.250")])
def test_thousands_point_beside_a_decimal_comma_is_not_misread(host, cells):
    with pytest.raises(InputError, match="decimal separator"):
        host.import_files("resident_id;choice;a;b\nr001;bus;{};{}\n".format(*cells))


def test_later_file_cannot_change_the_kind_of_a_column(host):
    host.import_files("resident_id,choice,x\nr001,bus,1\n")
    with pytest.raises(InputError, match="'high' is text, but the store holds a number"):
        host.import_files("resident_id,choice,x\nr002,bus,high\n")


def test_too_many_texts_are_refused(host):
    rows = "".join(f"r001,bus,a{index}\n" for index in range(100_001))
    with pytest.raises(InputError, match=r"column x: more than 100,?000 different texts"):
        host.import_files(f"resident_id,choice,x\n{rows}")


@pytest.mark.parametrize("encoding", ["cp1252", "utf-16"])
def test_other_encoding_must_be_declared(host, encoding):
    content = "resident_id,choice\nr001,vélo\n".encode(encoding)
    with pytest.raises(InputError, match="save it as CSV in UTF-8"):
        host.import_files(content)
    host.import_files(content, mapping=f'encoding = "{encoding}"')
    assert host.read_column("choice") == ["vélo"]


def test_mapping_renames_joins_and_skips(host):
    content = (
        "PREFIX,NUMBER,MODE,MINUTES,ADDRESS\n"
        "r,1,Drove_Alone,5,1 Main St\nr,1,tow_truck,,x\nr,1,,,x\nr,1,3.0,7,x\n"
    )
    mapping = """
        resident_id = ["prefix", "number"]
        ignore = ["address"]
        unknown_modes = "skip"
        columns = {choice = "mode", time = "minutes"}
        modes = {drive = "drove_alone", bus = [3]}
    """
    summary = host.import_files(content, mapping=mapping, residents=[ResidentRow("r-1", (), 1)])
    assert summary.skipped_trip_count == 2
    expected = [{"choice": "drive", "time": 5}, {"choice": "bus", "time": 7}]
    assert host.read_trips() == {"r-1": expected}


def test_long_file_gives_the_same_trips_in_any_row_order(host, expected_trips):
    header, *rows = LONG.splitlines()
    rows.sort(key=lambda row: row.split(",")[1::3])
    host.import_files("\n".join([header, *rows[::2], *rows[1::2]]), mapping=LONG_MAPPING)
    for resident_id, trips in host.read_trips().items():
        assert sorted(trips, key=lambda trip: trip["rain"]) == expected_trips[resident_id]
    assert host.import_files(WIDE).new_trip_count == 0


def test_long_column_names_do_not_depend_on_the_rows(host, tmp_path):
    host.import_files(LONG, mapping=LONG_MAPPING)
    empty_host = Host(tmp_path / "empty")
    empty_host.import_files(LONG.splitlines()[0], mapping=LONG_MAPPING)
    assert empty_host.store.load_snapshot().column_names == host.store.load_snapshot().column_names


def test_long_file_with_availability_text_and_skipped_modes(host):
    content = (
        "resident_id,trip_id,mode,chosen,ok,line\n"
        "r001,1,bus,1,1,red\nr001,1,rail,0,0,\nr001,1,taxi,0,1,\n"
        "r001,2,taxi,1,1,\nr001,2,bus,0,1,red\n"
        "r002,1,rail,1,1,blue\n"
    )
    mapping = """
        unknown_modes = "skip"
        modes = {bus = [], rail = []}
        long = {mode = "mode", chosen = "chosen", available = "ok"}
    """
    assert host.import_files(content, mapping=mapping).skipped_trip_count == 1
    assert host.read_column("line_bus") == ["red", None]
    assert host.read_column("line_rail") == [None, "blue"]
    assert host.read_column("available_rail") == [0, 1]
    with pytest.raises(InputError, match="row 2, column ok: the mode is chosen but unavailable"):
        host.import_files(content.replace("bus,1,1", "bus,1,0"), mapping=mapping)


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("bus,0,21", "bus,1,21", "row 2, column chosen: exactly one"),
        ("walk,1", "walk,2", "row 8, column chosen: expected 0 or 1"),
        ("walk,0,55", "tram,0,55", "row 3, column mode: this trip has another row"),
        ("0,walk,0,55", "1,walk,0,55", "row 4, column rain: the value differs within one trip"),
        ("tram", "ferry", "row 6, column mode: unknown mode 'ferry'"),
    ],
)
def test_long_error_names_row_and_column(host, old, new, message):
    with pytest.raises(InputError, match=message):
        host.import_files(LONG.replace(old, new), mapping=LONG_MAPPING)


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ('long = {mode = "m", chosen = "c"}', r"\[long\] needs \[modes\]"),
        ('ignored = ["x"]', "unknown field `ignored`"),
        ('encoding = "klingon"', "unknown encoding 'klingon'"),
        ("[modes", "Expected ']'"),
    ],
)
def test_invalid_mapping_names_the_cause(host, content, message):
    with pytest.raises(InputError, match=message):
        read_mapping(host.write_file(content, "mapping.toml"))
