"""Every row and column is stored as written, counted as skipped, or stops the import."""

import datetime
import itertools
import json
import lzma
import zipfile

import h5py
import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest

from choiceledger.importer.errors import InputError
from choiceledger.importer.merging import sorter
from choiceledger.importer.readers import table_files, values
from choiceledger.importer.readers.resident_files import read_residents
from choiceledger.importer.skims.network import Network
from choiceledger.importer.skims.skim_files import read_matrices
from choiceledger.importer.skims.zones import Zones
from choiceledger.node.store.exports import export_residents
from choiceledger.node.store.residents import ResidentRow
from tests.node.hosts import APPEND, EXAMPLES, MERGE, Host, define_columns, limit_file_size

RULE_HEADER = "resident_id,purposes,epsilon_allowance"
CODED_TIME = define_columns('time = {unit = "minutes", maximum = 300, missing_values = [999]}')


@pytest.fixture
def host(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return Host(tmp_path)


@pytest.mark.parametrize("middle_row_count", [0, 3])
@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r"])
def test_stray_quote_in_an_ignored_column_is_refused(host, middle_row_count, line_end):
    rows = ["r001,\"Joe's,bus", *["r001,work,bus"] * middle_row_count, 'r002,"Home",car']
    with pytest.raises(InputError, match="row 2, column note: a quotation mark is not closed"):
        host.import_files(
            line_end.join(["resident_id,note,choice", *rows, ""]), mapping='ignore = ["note"]'
        )


@pytest.mark.parametrize(
    "note", ["late, wet, cold\nmilk, eggs, tea, jam", "a, b, c\nd, e, f\ng, h, i", "late\n1,2,3,4"]
)
@pytest.mark.parametrize(
    "template",
    [
        "resident_id,choice,note\nr001,bus,{}\nr002,car,\n",
        "resident_id,note,choice\nr001,{},bus\nr002,,car\n",
    ],
)
def test_ignored_note_may_have_lines_with_commas(host, note, template):
    host.import_files(template.format(f'"{note}"'), mapping='ignore = ["note"]')
    assert host.read_column("choice") == ["bus", "car"]


def test_stray_quote_among_padded_cells_is_refused(host):
    text = 'note, resident_id, choice\n"late, r001, bus\nx, r001, bus\n"y", r002, car\n'
    with pytest.raises(InputError, match="row 2, column note: a quotation mark is not closed"):
        host.import_files(text, mapping='ignore = ["note"]')


@pytest.mark.parametrize("header", ["resident_id,choice,note,time", "resident_id,note,time,choice"])
def test_stray_quote_in_a_row_with_a_right_aligned_number_is_refused(host, header):
    notes = {5: '"late', 14: 'wheel 26"'}
    rows = [
        {"resident_id": "r001", "choice": "bus", "note": notes.get(time, ""), "time": f"{time:2}"}
        for time in range(1, 21)
    ]
    lines = [header, *(",".join(map(row.get, header.split(","))) for row in rows), ""]
    with pytest.raises(InputError, match="row 6, column note: a quotation mark is not closed"):
        host.import_files("\n".join(lines), mapping='ignore = ["note"]')


@pytest.mark.parametrize("is_closed", [False, True])
@pytest.mark.parametrize("separator", [",", ", ", ";", "\t"])
@pytest.mark.parametrize("names", list(itertools.permutations(["resident_id", "choice", "note"])))
def test_stray_quote_loses_no_row_in_any_layout(host, names, separator, is_closed):
    notes = ["", '"late, wet', "x", 'wheel 26"' if is_closed else "y", ""]
    rows = [{"resident_id": "r001", "choice": "bus", "note": note} for note in notes]
    lines = [separator.join(names), *(separator.join(map(row.get, names)) for row in rows)]
    text = "\n".join(lines).replace(' "late', '"late')
    with pytest.raises(InputError, match="row 3"):
        host.import_files(text, mapping='ignore = ["note"]')


@pytest.mark.parametrize(("separator", "last_note"), [(",", "x"), (", ", "x"), (",", 'wheel 26"')])
def test_stray_quote_before_identifiers_of_another_kind_is_refused(host, separator, last_note):
    rows = [separator.join(["ann", "bus", note]) for note in ("x", last_note)]
    text = "\n".join(["resident_id,choice,note", 'r001,bus,"late', *rows])
    with pytest.raises(InputError, match=r"row 2.*: a quotation mark is not closed"):
        host.import_files(text, mapping='ignore = ["note"]')


def test_last_row_may_have_a_note_with_lines_and_commas(host):
    text = 'resident_id,choice,note\nr001,bus,"Late\nwet, cold"\n'
    assert host.import_files(text, mapping='ignore = ["note"]').trip_count == 1


def test_ignored_address_may_span_lines(host):
    text = 'resident_id,note,choice\nr001,"Flat 2, 1 Main St\nDenver\nCO, USA",bus\nr002,,car\n'
    assert host.import_files(text, mapping='ignore = ["note"]').trip_count == 2


@pytest.mark.parametrize(
    "name", ["expiration_date", "consent_expires", "valid_until", "organisations", "ablauf"]
)
def test_unknown_column_of_a_residents_file_is_refused_unless_ignored(host, name):
    path = host.write_file(f"{RULE_HEADER},Email,{name}\nr001,planning,1,a@b.example,2020-01-01\n")
    with pytest.raises(InputError, match=f"has a column {name}; name it"):
        read_residents(path)
    assert read_residents(path, [name]) == [ResidentRow("r001", ("planning",), 1)]


@pytest.mark.parametrize("expiry", ["9999-12-31T23:59:59.9999999", "9999-12-31T23:59:59-05:00"])
def test_far_expiry_can_be_exported(host, expiry):
    residents = read_residents(
        host.write_file(f"{RULE_HEADER},expires_at\nr001,planning,1,{expiry}\n")
    )
    host.import_files(residents=[*residents, ResidentRow("r002", (), 1, expires_at_ms=2**61)])
    expiries = {row["expires_at"] for row in export_residents(host.store.load_snapshot())}
    assert expiries == {"9999-12-31T23:59:59+00:00"}


@pytest.mark.parametrize(
    "text", ["2026-03-02 08.45", "2 Mar 2026 17.30", "2026-03-02+01:00", "2026-03-02 08:45.5"]
)
def test_ambiguous_time_is_refused(text):
    with pytest.raises(ValueError, match="is not a date such as"):
        values.parse_time(text)


@pytest.mark.parametrize(
    "time", [" 08:15:00.000000 PM +01:00", "T191500Z", " 7:15 pm", "T20:15+0100", "t19:15:00,0"]
)
def test_time_of_day_is_read(time):
    assert values.parse_time(f"2026-03-02{time}").timestamp() == 1_772_478_900


@pytest.mark.parametrize(
    "codes", ["missing_values = [-9]", "missing = {band = [-9], choice = [-9]}"]
)
def test_numeric_code_is_missing_in_a_text_column(host, codes):
    text = "resident_id,choice,band\nr001,bus,-9\nr001,bus,older\nr001,-9,older\n"
    assert host.import_files(text, mapping=f'text = ["band"]\n{codes}').skipped_trip_count == 1
    assert host.read_column("band") == [None, "older"]


def test_duration_is_never_a_code(host):
    path = host.write_parquet(
        {"resident_id": ["r001"], "choice": ["bus"], "time": [datetime.timedelta(seconds=999)]}
    )
    host.import_files(path, dictionary=CODED_TIME)
    assert host.read_column("time") == [16.65]


@pytest.mark.parametrize(
    ("remedy", "expected"),
    [
        ('verified = ["time"]', 16.65),
        ('labels."time" = { "999" = [] }', 999),
        ("missing.time = [999]", None),
    ],
)
def test_code_that_may_be_a_quantity_needs_a_declaration(host, remedy, expected):
    text, mapping = "resident_id,choice,time\nr001,bus,999\n", 'units.time = "seconds"\n'
    with pytest.raises(
        InputError, match="row 2, column time: 999 may be the data dictionary's code"
    ):
        host.import_files(text, mapping=mapping, dictionary=CODED_TIME)
    host.import_files(text, mapping=mapping + remedy, dictionary=CODED_TIME)
    assert host.read_column("time") == [expected]


def test_one_source_column_fills_several_stored_ones(host):
    host.import_files(
        "resident_id,choice,km\nr001,bus,3\n", mapping='columns = {a = "km", b = "km"}'
    )
    assert host.read_trips()["r001"] == [{"choice": "bus", "a": 3, "b": 3}]


def test_trip_column_may_be_in_any_row_of_a_long_trip(host):
    text = "resident_id,trip_id,mode,chosen,rain\nr001,1,a,0,1\nr001,1,b,1,\nr001,2,a,1,\n"
    layout = 'long = {mode = "mode", chosen = "chosen", trip_columns = ["rain"]}'
    host.import_files(text, mapping=f"modes = {{a = [], b = []}}\n{layout}")
    assert host.read_column("rain") == [1, None]


def test_keep_selects_among_the_residents_attributes(host):
    host.write_file("resident_id,income,age\nr001,52000,40\n", "people.csv")
    mapping = 'keep = ["toll", "age"]\nresident_attributes = "people.csv"'
    host.import_files("resident_id,choice,toll,note\nr001,bus,2,x\n", mapping=mapping)
    assert host.read_trips()["r001"] == [{"choice": "bus", "toll": 2, "age": 40}]


def test_new_attributes_are_checked_and_reach_stored_trips(host):
    def import_weights(rows, *files):
        host.write_file(f"resident_id,weight\n{rows}", "people.csv")
        dictionary = define_columns("weight = {maximum = 50}\ntime = {}")
        return host.import_files(
            *files, mapping=MERGE + 'resident_attributes = "people.csv"', dictionary=dictionary
        )

    text = "resident_id,choice,time\nr001,bus,1\nr002,bus,1\nr003,bus,1\n"
    import_weights("r001,1\nr002,2\nr003,3\n", text)
    assert import_weights("r002,5\nr001,\n").updated_trip_count == 1
    assert host.read_column("weight") == [1, 5, 3]
    with pytest.raises(InputError, match=r"people\.csv, row 2, column weight: 60 is not permitted"):
        import_weights("r002,60\n")
    import_weights("r001,7\nr002,8\nr003,9\n", text + "r001,bus,2\n")
    assert host.read_column("weight") == [7, 7, 8, 9]


def test_blank_coordinates_count_as_incomplete_trips(host):
    rows = [
        "r001,drive,-105.05,39.75,-104.95,39.75,2026-03-02 08:00",
        *["r001,walk,-105.05,39.75,,,2026-03-02 08:00"] * 11,
    ]
    directory = EXAMPLES.parent / "phone-host"
    mapping = f"""
        locations = {{origin = ["a", "b"], destination = ["c", "d"]}}
        zones = "{directory / "zones.geojson"}"
        skims = "{directory / "skims.toml"}"
    """
    with pytest.raises(InputError, match=r"row 3: a coordinate is missing.*11 incomplete trips"):
        host.import_files(
            "\n".join(["resident_id,choice,a,b,c,d,departure_time", *rows]), mapping=mapping
        )


def write_zones(host, *properties):
    geometry = {"type": "Polygon", "coordinates": [[[0, 0], [1, 0], [1, 1], [0, 0]]]}
    features = [{"properties": each, "geometry": geometry} for each in properties]
    return host.write_file(json.dumps({"features": features}), "zones.geojson")


@pytest.mark.parametrize("name", ["TAZ", "id"])
def test_rival_zone_properties_need_a_choice(host, name):
    path = write_zones(host, {"zone": 1, name: 1}, {"zone": 1, name: 2})
    with pytest.raises(InputError, match=f"the properties 'zone' and '{name.lower()}' differ"):
        Zones(path, None)
    assert len(Zones(path, name).indices) == 2
    assert list(Zones(write_zones(host, {"taz": 7, "id": 0}), None).indices) == [7]


def test_zones_that_are_equal_as_numbers_are_never_merged(host):
    zones = Zones(write_zones(host, {"zone": "1.1"}, {"zone": "1.10"}), None)
    with h5py.File(path := host.directory / "skims.omx", "w") as file:
        file["data/time"] = np.arange(9.0).reshape(3, 3)
        file["lookup/a"], file["lookup/b"] = [b"1.10", b"1.1", b"2"], [b"1.10", b"1.1", b"1.1"]
    assert read_matrices(path, ["time"], zones, "a")["time"].tolist() == [[4, 3], [1, 0]]
    with pytest.raises(InputError, match="lists a zone twice"):
        read_matrices(path, ["time"], zones, "b")
    with pytest.raises(InputError, match="'01' and '1' cannot be told apart"):
        Zones(write_zones(host, {"zone": "01"}, {"zone": "1"}), None)


def test_far_parquet_timestamp_is_located(host):
    times = pa.array([0, 1_772_439_300_000_000], pa.timestamp("ms"))
    path = host.write_parquet({"resident_id": ["r001"] * 2, "choice": ["bus"] * 2, "start": times})
    with pytest.raises(InputError, match=r"row 2, column start: .*out of range"):
        host.import_files(path)


def test_repeated_parquet_text_is_decoded_in_small_batches(host):
    """The column would take 200 MB at once."""
    notes = pa.DictionaryArray.from_arrays(np.zeros(2000, np.int32), ["a" * 100_000])
    path = host.directory / "notes.parquet"
    table = pa.table({"resident_id": ["r001"] * 2000, "note": notes})
    pyarrow.parquet.write_table(table, path, store_schema=False)
    batches = list(table_files.TableFile(path, "resident_id").read_batches())
    assert max(batch.get_cells("note").values.nbytes for batch in batches) < 1.02 * 2**26
    assert np.concatenate([each.row_numbers for each in batches]).tolist() == list(range(1, 2001))


def test_limit_on_texts_applies_to_each_file(host):
    residents = [ResidentRow(f"r{index}", (), 1) for index in range(100)]
    labels = [f"a{index}" for index in range(120_000)]
    for part in (labels[:60_000], labels[60_000:]):
        rows = "".join(f"r{index % 100},bus,{label}\n" for index, label in enumerate(part))
        host.import_files(f"resident_id,choice,x\n{rows}", mapping=APPEND, residents=residents)
    diaries = host.store.load_snapshot().diaries
    stored = np.take(diaries.labels["x"], diaries.columns["x"].astype(int))
    assert sorted(stored.tolist()) == sorted(labels)


def test_longer_export_needs_less_than_twice_the_size_of_the_store(host, monkeypatch):
    monkeypatch.setattr(sorter, "BUFFER_BYTES", 2**18)
    residents = [ResidentRow(f"r{index}", (), 1) for index in range(100)]
    rows = (f"r{trip % 100},{trip},bus{',1' * 8}\n" for trip in range(20_000))
    text = f"resident_id,trip_id,choice,{','.join('abcdefgh')}\n{''.join(rows)}"
    host.import_files(text, residents=residents)
    path = host.write_file(text)
    size = host.store.path.stat().st_size
    with limit_file_size(size // 2), pytest.raises(OSError, match="too large"):
        host.import_files(path, residents=residents, mapping=MERGE)
    with limit_file_size(int(1.4 * size)):
        assert host.import_files(path, residents=residents, mapping=MERGE).trip_count == 20_000


@pytest.mark.parametrize(("mapping", "expected"), [("", "N/A"), ('missing_values = ["n/a"]', None)])
def test_label_of_the_dictionary_is_not_a_missing_value(host, mapping, expected):
    dictionary = define_columns('parking = {labels = ["free", "n/a"], optional = true}')
    text = "resident_id,choice,parking\nr001,bus,N/A\nr001,bus,null\n"
    host.import_files(text, mapping=mapping, dictionary=dictionary)
    assert host.read_column("parking") == [expected, None]


def test_table_may_be_compressed_with_xz_or_zip(host):
    content = b"resident_id,choice\nr001,bus\n"
    with zipfile.ZipFile("diary.zip", "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("diary.csv", content)
    for path in (host.directory / "diary.zip", host.write_file(lzma.compress(content), "diary.xz")):
        assert host.import_files(path, replace_trips=True).trip_count == 1
        with pytest.raises(InputError, match="cannot read"):
            host.import_files(host.write_file(path.read_bytes()[:-30], path.name))


def test_zero_in_the_main_matrix_of_a_sum_is_not_taken_for_a_time(host):
    zones_path = write_zones(host, {"zone": 1}, {"zone": 2})
    host.write_file("origin,destination,walk,ride\n1,1,5,0\n1,2,5,20\n2,1,5,25\n", "skims.csv")
    text = 'periods.day = {start = 00:00:00, file = "skims.csv"}\nmodes.bus.time = %s'
    with pytest.raises(InputError, match="matrix ride: 0 may mean no path"):
        Network(zones_path, host.write_file(text % '["walk", "ride"]', "skims.toml"), None)
    network = Network(zones_path, host.write_file(text % '["ride", "walk"]', "skims.toml"), None)
    columns = network.lookup_trips(np.zeros(2, int), np.zeros(2, int), np.arange(2))
    assert columns["available_bus"].tolist() == [0, 1]


def test_ditto_marks_in_adjacent_rows_lose_no_trip(host):
    text = 'resident_id,choice,note,a,b\nr001,bus,", 9, 9\nr001,bus,",10,10\nr002,car,,11,11\n'
    with pytest.raises(InputError, match="a quotation mark is not closed"):
        host.import_files(text, mapping='ignore = ["note"]')


def test_note_of_two_lines_may_have_a_thousands_separator(host):
    note = "Late.\nPaid 1,200 for bus, tram, train, taxi"
    text = f'resident_id,choice,a,b,note\nr001,bus,1,1,"{note}"\nr002,car,2,2,\n'
    assert host.import_files(text, mapping='ignore = ["note"]').trip_count == 2
