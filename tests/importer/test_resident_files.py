import pytest

from choiceledger.importer.errors import InputError
from choiceledger.importer.readers.resident_files import read_residents
from choiceledger.node.store.residents import ResidentRow
from tests.node.hosts import EXAMPLES, Host

CONTENT = (EXAMPLES / "residents.csv").read_text()


def test_example_rules():
    assert read_residents(EXAMPLES / "residents.csv")[:2] == [
        ResidentRow("r001", ("planning", "research"), 3.5),
        ResidentRow(
            "r002",
            ("planning",),
            2.5,
            institutions=("City Transport Office",),
            expires_at_ms=2_066_774_400_000,
        ),
    ]


@pytest.mark.parametrize(
    "content",
    [CONTENT.replace(",,\n", ",NA,NA\n"), CONTENT.replace(",,\n", ",NULL,\n"), CONTENT * 2],
)
def test_missing_value_markers_and_repeated_rows_change_no_rule(tmp_path, content):
    expected = read_residents(EXAMPLES / "residents.csv")
    assert read_residents(Host(tmp_path).write_file(content)) == expected


def test_spreadsheet_export(tmp_path):
    content = (
        "\ufeffParticipants\r\n\r\nResident ID;Node;Purposes;Epsilon Allowance;Columns;Age\r\n"
        '7;north;"a; b";2,5;time drive;40\r\n7;south;;0;;\r\n;;;;;\r\n'
    )
    assert read_residents(Host(tmp_path).write_file(content)) == [
        ResidentRow("7", ("a", "b"), 2.5, "north", columns=("time_drive",)),
        ResidentRow("7", (), 0.0, "south"),
    ]


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("r003", "r001", "row 4, column resident_id: 'r001' is also in row 2"),
        ("r003", "", "row 4, column resident_id: the value is missing"),
        ("r003", "Total", "row 4, column resident_id: 'Total' is not a resident"),
        ("r003", "=A1", "row 4, column resident_id: '=A1' must"),
        ("2.5", "-1", "row 3, column epsilon_allowance: -1.0 is out of range"),
        ("2.5", "nan", "row 3, column epsilon_allowance: expected a number"),
        ("2035-06-30", "06/07/2035", "row 3, column expires_at: '06/07/2035' is not a date"),
        ("planning;research", '"planning, research"', "row 2, column purposes: separate"),
        ("planning;research", "p" * 201, "row 2, column purposes: .* is out of range"),
        ("1.25,,", "1.25,#N/A,soon", "institutions: '#N/A' is a .*\n.*expires_at: 'soon'"),
        ("purposes", "goals", "no column purposes"),
        ("expires_at", "expiry", "has a column expiry; name it expires_at"),
        ("institutions", "public_key", "row 3, column public_key: expected 64 hexadecimal"),
    ],
)
def test_error_names_row_and_column(tmp_path, old, new, message):
    with pytest.raises(InputError, match=message):
        read_residents(Host(tmp_path).write_file(CONTENT.replace(old, new)))
