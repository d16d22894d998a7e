"""Files as surveys, R and spreadsheets write them."""

import struct

import pyarrow as pa
import pyarrow.parquet
import pytest

from choiceledger.importer.errors import InputError
from choiceledger.node.store.residents import ResidentRow
from tests.node.hosts import Host


@pytest.fixture
def host(tmp_path):
    return Host(tmp_path)


def test_flipped_bit_in_a_checksummed_parquet_page_is_refused(host):
    table = pa.table({"resident_id": ["r001"], "choice": ["bus"], "time": [21.37]})
    options = {"compression": "none", "write_statistics": False, "write_page_checksum": True}
    pyarrow.parquet.write_table(table, path := host.directory / "diary.parquet", **options)
    host.import_files(path)
    content = bytearray(path.read_bytes())
    content[content.index(struct.pack("<d", 21.37)) + 6] ^= 8
    with pytest.raises(InputError, match=r"cannot read .*diary\.parquet: .*checksum"):
        host.import_files(host.write_file(bytes(content), path.name), replace_trips=True)
    assert host.read_column("time") == [21.37]


@pytest.mark.parametrize("line_end", ["\n", "\r\n"])
@pytest.mark.parametrize("title", ["", "Survey\n", '"Survey\n'])
@pytest.mark.parametrize(
    ("header", "row"),
    [
        ('resident_id,choice,"time\ndrive"\n', "r001,bus,{}\n"),
        ('"time\n\ndrive";"choice";"resident_id"\n', "{};bus;r001\n"),
    ],
)
def test_header_may_have_a_quoted_line_break(host, line_end, title, header, row):
    def import_text(*parts):
        return host.import_files("".join([title, header, *parts]).replace("\n", line_end))

    assert import_text().trip_count == 0
    for bad_row in (row.format("5 min"), row.format("5,;5")):
        with pytest.raises(InputError, match=rf"row {3 + bool(title)}\b"):
            import_text(row.format(4), bad_row)
    import_text(row.format(4), header, row.format(5))
    assert host.read_column("time_drive") == [4, 5]


@pytest.mark.parametrize(
    ("text", "expected"),
    [("1e+05", "100000"), ("1.2e+07", "12000000"), ("1,2e+07", "12000000")]
    + [(text, None) for text in ("1.23457e+06", "2.02601e+11", "2e+11", "1E+05", "1.00e+05")],
)
def test_identifier_with_an_exponent_is_read_only_if_it_is_exact(host, text, expected):
    content, residents = f"resident_id;choice\n{text};bus\n", [ResidentRow(expected or "x", (), 1)]
    if expected:
        assert host.import_files(content, residents=residents).trip_count == 1
    else:
        with pytest.raises(InputError, match="has rounded"):
            host.import_files(content, residents=residents)


@pytest.mark.parametrize(
    "labels",
    [
        ["18-29", "60+"],
        ["Under £20,000", "£20,000 to £39,999", "£40,000 and over"],
        ["<25k", "25-50k", ">50k", "≥ 75"],
        ["none", "3 or more", "65 plus", "2+ cars"],
    ],
)
def test_labels_of_bands_are_text(host, labels):
    host.import_files("resident_id;choice;band\n" + "".join(f"r001;bus;{x}\n" for x in labels))
    assert host.read_column("band") == labels


def test_open_band_among_numbers_is_refused(host):
    with pytest.raises(InputError, match=r"row 3, column cars: '3\+' is text"):
        host.import_files("resident_id,choice,cars\nr001,bus,2\nr002,bus,3+\n")


@pytest.mark.parametrize("people", ["house,person,cars\n7,1,2\n", "resident_id,cars\n7-1,2\n"])
def test_person_file_may_have_the_identifier_columns_of_the_trips(host, people):
    mapping = 'resident_id = ["house", "person"]\nmissing.person = [99]\n'
    mapping += f'resident_attributes = "{host.write_file(people, "people.csv")}"'
    trips = "house,person,choice\n7,1,bus\n7,99,bus\n"
    host.import_files(trips, mapping=mapping, residents=[ResidentRow("7-1", (), 1)])
    assert host.read_trips() == {"7-1": [{"choice": "bus", "cars": 2}]}
