import json

import pytest
from click.testing import CliRunner

from choiceledger.cli.hosting.node import node_command
from choiceledger.consensus.entries import Member
from choiceledger.consortium import create_consortium
from choiceledger.errors import ChoiceLedgerError
from choiceledger.transport.identity import Role
from tests.node.hosts import EXAMPLES, Host


def run_command(*arguments):
    result = CliRunner().invoke(node_command, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout


def import_example(directory, *options, residents=EXAMPLES / "residents.csv"):
    arguments = [directory, EXAMPLES / "wide.csv", "--residents", residents, *options, "--json"]
    return json.loads(run_command("import", *arguments, "--link-address", "ledger.example:443"))


def test_import_status_export_and_erase(tmp_path):
    summary = import_example(tmp_path)
    assert (summary["trip_count"], summary["links_path"]) == (5, str(tmp_path / "links.csv"))
    mapping = EXAMPLES / "long-mapping.toml"
    output = run_command("import", tmp_path, EXAMPLES / "long.csv", "--mapping", mapping)
    assert "Trips: 5 (0 new)\nTrips already stored: 5" in output
    assert run_command("export", tmp_path, "r003").splitlines()[1] == (
        "r003,2026-03-20T00:00:00+00:00,drive,0,26.5,7.1,1,,,0,,,0"
    )
    assert json.loads(run_command("erase", tmp_path, "r001", "--json"))["erased_trip_count"] == 2
    assert json.loads(run_command("export", tmp_path, "r001", "--json"))["trips"] == []
    status = json.loads(run_command("status", tmp_path, "--json"))
    assert (status["trip_count"], status["erased_resident_count"]) == (3, 1)
    assert (status["columns"]["choice"], status["columns"]["date"]) == ("text", "time")


def test_residents_file_restores_keys_and_erasures_after_a_lost_disk(tmp_path):
    lost, restored = Host(tmp_path / "lost"), Host(tmp_path / "restored")
    import_example(lost.directory)
    run_command("erase", lost.directory, "r002")
    backup = restored.write_file(run_command("residents", lost.directory))
    assert import_example(restored.directory, residents=backup)["links_path"] is None
    assert restored.store.load_snapshot().residents == lost.store.load_snapshot().residents
    assert restored.read_trips() == lost.read_trips()


def test_residents_of_several_nodes_need_a_node_name(tmp_path):
    rows = "".join(f"r00{index},{'ab'[index > 3]},planning,1\n" for index in range(1, 6))
    path = Host(tmp_path).write_file("resident_id,node,purposes,epsilon_allowance\n" + rows)
    with pytest.raises(ChoiceLedgerError, match="covers 2 nodes; select one with --node"):
        import_example(tmp_path, residents=path)
    assert import_example(tmp_path, "--node", "a", residents=path)["resident_count"] == 3


def test_exported_text_is_not_a_formula(tmp_path):
    Host(tmp_path).import_files("resident_id,choice,note,x\nr001,bus,=SUM(A:A),-1\n")
    assert run_command("export", tmp_path, "r001").splitlines()[1] == "r001,bus,'=SUM(A:A),-1"


@pytest.mark.parametrize("command", ["export", "erase"])
def test_unknown_resident_is_named(tmp_path, command):
    import_example(tmp_path)
    with pytest.raises(ChoiceLedgerError, match="no resident 'r999'"):
        run_command(command, tmp_path, "r999")


@pytest.mark.parametrize(
    ("public_addresses", "expected_address"),
    [
        ([], "host0.example:8443"),
        (["public0.example:443", "public1.example:443"], "public0.example:443"),
    ],
)
def test_links_name_the_first_address_of_the_credentials(
    tmp_path, public_addresses, expected_address
):
    operators = [
        Member(f"operator-{index}", f"host{index}.example:7000", f"host{index}.example:8443")
        for index in range(3)
    ]
    consortium = create_consortium(
        tmp_path / "consortium",
        operators,
        ["relay.example:7100"],
        public_addresses=public_addresses,
    )
    consortium.issue_credentials(Role.NODE, "north", tmp_path / "node")
    run_command("import", tmp_path / "node", "--residents", EXAMPLES / "residents.csv")
    assert f"r001,https://{expected_address}/resident#" in (tmp_path / "node/links.csv").read_text()


def test_first_import_needs_the_credentials_of_a_node(tmp_path):
    operator = Member("operator-0", "host.example:7000", "host.example:8443")
    consortium = create_consortium(tmp_path / "consortium", [operator], ["relay.example:7100"])
    consortium.issue_credentials(Role.RESEARCHER, "lab", tmp_path / "lab")
    for name, message in [("lab", "expected role node"), ("typo", "does not exist")]:
        with pytest.raises(ChoiceLedgerError, match=message):
            run_command("import", tmp_path / name, "--residents", EXAMPLES / "residents.csv")
        assert not (tmp_path / name / "diaries").exists()
