import pytest

from choiceledger.errors import ChoiceLedgerError
from choiceledger.simulation.population_files import read_population


def write_files(directory, diary_names, resident_nodes):
    (directory / "diaries").mkdir()
    for name in diary_names:
        (directory / "diaries" / name).touch()
    rows = [f"{resident_id},{node},planning,1\n" for resident_id, node in resident_nodes]
    header = "resident_id,node,purposes,epsilon_allowance\n"
    (directory / "residents.csv").write_text(header + "".join(rows))


def test_residents_are_grouped_by_diary_file(tmp_path):
    diary_names = ["North.CSV", "south.parquet", "unused.csv", ".hidden.csv", "README.txt"]
    write_files(tmp_path, diary_names, [("a", "north"), ("b", "south"), ("c", "North")])
    groups = {
        node.name: [resident.resident_id for resident in node.residents]
        for node in read_population(tmp_path)
    }
    assert groups == {"North": ["a", "c"], "south": ["b"], "unused": []}


@pytest.mark.parametrize(
    ("diary_names", "resident_nodes", "expected_message"),
    [
        ([], [("a", "north")], "diaries holds no"),
        (["north.csv"], [("a", "nort")], "'a' is on node 'nort'"),
        (["north.csv", "north.parquet"], [("a", "north")], "name the same node"),
        (["north side.csv"], [("a", "north side")], "cannot name a node"),
        (["north.csv", "south.csv"], [("twin", "north"), ("twin", "south")], "twin"),
    ],
)
def test_inconsistent_population_is_refused(
    tmp_path, diary_names, resident_nodes, expected_message
):
    write_files(tmp_path, diary_names, resident_nodes)
    with pytest.raises(ChoiceLedgerError, match=expected_message):
        read_population(tmp_path)
