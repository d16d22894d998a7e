import json
import shutil
import tomllib
from contextlib import closing

import pytest
from click.testing import CliRunner

from choiceledger.cli.administration.consortium import consortium_command
from choiceledger.consensus.entries import Member
from choiceledger.consensus.sqlite_storage import SqliteLogStorage
from choiceledger.consortium import (
    Consortium,
    ConsortiumError,
    create_consortium,
    validate_added_operators,
)
from choiceledger.errors import ChoiceLedgerError
from choiceledger.ledger.entries import decode_entry
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Identity, Role

NORTH = Member("north", "north.example:7000", "north.example:7443")
SOUTH = Member("south", "south.example:7000", "south.example:7443")


@pytest.fixture
def consortium(tmp_path):
    return create_consortium(tmp_path / "authority", [NORTH, SOUTH], ["relay.example:7100"], 1e-6)


def run_command(*arguments):
    result = CliRunner().invoke(
        consortium_command, [*map(str, arguments), "--json"], catch_exceptions=False
    )
    return json.loads(result.stdout)


def test_founding_operators_share_one_genesis_entry(consortium):
    for member in (NORTH, SOUTH):
        directory = consortium.get_operator_directory(member.name)
        credentials = Credentials.load(directory, Role.OPERATOR)
        with closing(SqliteLogStorage(directory / "ledger.sqlite")) as storage:
            [entry] = storage.read_entries(1, 2, 0)
        genesis = decode_entry(entry.payload)
        assert entry.hash == credentials.genesis_hash
        assert entry.membership.members == credentials.operators == (NORTH, SOUTH)
        assert (genesis.authority_certificate, genesis.delta) == (credentials.authority_der, 1e-6)


def test_existing_consortium_is_not_overwritten(consortium):
    shutil.rmtree(consortium.directory / "operators")
    with pytest.raises(ChoiceLedgerError, match="already exists"):
        create_consortium(consortium.directory, [NORTH], [])
    assert Consortium.load(consortium.directory).profile == consortium.profile


@pytest.mark.parametrize(
    ("operators", "relay_addresses", "delta", "message"),
    [
        ([], [], 1e-7, "at least one operator"),
        ([NORTH, NORTH], [], 1e-7, "'north' is given 2 times"),
        ([NORTH], [NORTH.peer_address], 1e-7, "'north.example:7000' is given 2 times"),
        ([NORTH], ["relay.example"], 1e-7, "not HOST:PORT"),
        ([Member("../north", "a:1", "a:2")], [], 1e-7, "name="),
        ([NORTH], [], 0.0, "delta="),
    ],
)
def test_invalid_request_writes_nothing(tmp_path, operators, relay_addresses, delta, message):
    with pytest.raises(ChoiceLedgerError, match=message):
        create_consortium(tmp_path / "authority", operators, relay_addresses, delta)
    assert not list(tmp_path.iterdir())


def test_renewal_replaces_the_key_and_keeps_the_institution(consortium, tmp_path):
    directory = tmp_path / "lab"
    first = consortium.issue_credentials(Role.RESEARCHER, "lab", directory, institution="transit")
    consortium.issue_credentials(Role.RESEARCHER, "lab", directory, lifetime_days=700)
    renewed = Credentials.load(directory)
    assert renewed.identity == Identity(Role.RESEARCHER, "lab", "transit")
    assert (renewed.expires_at - first.certificate.not_valid_after_utc).days == 335
    assert tomllib.loads((directory / "client.toml").read_text()) == {"researcher": "."}


def test_credentials_of_another_holder_are_not_overwritten(consortium, tmp_path):
    directory = consortium.get_operator_directory("north")
    with pytest.raises(ChoiceLedgerError, match="credentials of operator north, not of node"):
        consortium.issue_credentials(Role.NODE, "node-1", directory)
    other = create_consortium(tmp_path / "other", [NORTH], [])
    with pytest.raises(ChoiceLedgerError, match="not issued by this consortium"):
        other.issue_credentials(Role.OPERATOR, "north", directory)
    assert Credentials.load(directory).authority_der == consortium.authority.certificate_der


@pytest.mark.parametrize(("role", "hosts"), [(Role.OPERATOR, []), (Role.RELAY, ["east.example"])])
def test_operators_and_only_operators_have_hosts(consortium, tmp_path, role, hosts):
    with pytest.raises(ChoiceLedgerError, match="at least one host"):
        consortium.issue_credentials(role, "east", tmp_path / "east", hosts=hosts)
    assert not (tmp_path / "east").exists()


def test_commands_give_changed_addresses_to_new_credentials(tmp_path):
    directory = tmp_path / "authority"
    created = run_command(
        "create", directory, "--operator", "north", "a:1", "a:2", "--relay", "b:1"
    )
    run_command("addresses", directory, "--relay", "b:2", "--relay", "b:3")
    run_command("addresses", directory, "--public-address", "c:443")
    run_command("issue", directory, "node", "node-1", "--output", tmp_path / "node")
    credentials = Credentials.load(tmp_path / "node", Role.NODE)
    assert credentials.genesis_hash.hex() == created["genesis_hash"]
    assert credentials.operators == (Member("north", "a:1", "a:2"),)
    assert credentials.relay_addresses == ("b:2", "b:3")
    assert credentials.public_addresses == ("c:443",)


def test_name_is_issued_again_only_as_a_renewal_in_the_same_role(consortium, tmp_path):
    arguments = ("issue", consortium.directory, "researcher", "lab", "--output")
    run_command(*arguments, tmp_path / "first")
    with pytest.raises(ChoiceLedgerError, match=r"'lab' was issued before.*--renew"):
        run_command(*arguments, tmp_path / "second")
    with pytest.raises(ChoiceLedgerError, match="'north' belongs to a holder with role operator"):
        consortium.issue_credentials(Role.NODE, "north", tmp_path / "second", is_renewal=True)
    assert not (tmp_path / "second").exists()
    assert run_command(*arguments, tmp_path / "second", "--renew")["name"] == "lab"


def test_only_operators_of_the_credentials_may_exchange_addresses():
    first, second = Member("a", "a:1", "a:2"), Member("b", "b:1", "b:2")
    issued = Member("a", "b:1", "b:2"), Member("b", "a:1", "a:2")
    validate_added_operators([second], [second, issued[0]], issued)
    validate_added_operators([second, issued[0], NORTH], [second, issued[0]], ())
    for current, added, members in [
        (second, issued[0], (first, second)),
        (second, issued[0], issued[:1]),
        (first, issued[0], issued),
    ]:
        with pytest.raises(ConsortiumError, match="given 2 times"):
            validate_added_operators([current], [current, added], members)
