"""Residents' requests against real operators."""

import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import httpx
import msgspec
import pytest
from nacl.signing import SigningKey

from choiceledger.api.receipts import ReceiptError, verify_receipt
from choiceledger.api.residents import SignedRequest
from choiceledger.client.connection import create_anonymous_context
from choiceledger.client.errors import ApiError, ConfigError, UnavailableError
from choiceledger.client.resident import PrivateLink, ResidentClient
from choiceledger.client.resident.receipt_audit import audit_receipt
from choiceledger.simulation.local.processes import format_command
from choiceledger.transport.authority import create_authority, issue_certificate
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Identity, Role
from tests.cluster.harness import get_error_line, run_command
from tests.residents.support import (
    OPERATOR_NAMES,
    connect_resident,
    derive_seed,
    format_link,
    get_address,
    pause_processes,
    wait_for_agreement,
)

REVOCATION_DEADLINE_SECONDS = 10


@pytest.fixture(scope="module")
def authority_path(shared_cluster):
    return shared_cluster.layout.get_data_directory("operator-0") / "credentials" / "authority.pem"


@pytest.fixture(scope="module")
def post_signed(shared_cluster, authority_path):
    """post_signed(route_name, message, signer_id, owner_id) -> the operator's response"""
    with httpx.Client(
        base_url=f"https://{get_address(shared_cluster, 'operator-0')}/v1/resident/",
        verify=create_anonymous_context(authority_path),
        trust_env=False,
    ) as client:

        def post_request(route_name, message, signer_id, owner_id=None):
            signer, owner = (
                SigningKey(derive_seed(shared_cluster, resident_id))
                for resident_id in (signer_id, owner_id or signer_id)
            )
            encoded = json.dumps(message).encode()
            body = SignedRequest(bytes(owner.verify_key), encoded, signer.sign(encoded).signature)
            return client.post(route_name, content=msgspec.json.encode(body))

        yield post_request


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def test_grant_keeps_omitted_fields_and_ends_a_revocation(shared_cluster):
    run_json = shared_cluster.run_json
    run_json("consent", "grant", "r1", "--institution", "City", "--expires", "2100-01-01")
    commit_index = run_json("consent", "revoke", "r1")["commit_index"]
    record = shared_cluster.get_consent("r1")
    assert (record["is_revoked"], record["version"]) == (True, 3)
    assert (record["epsilon_spent"], record["refusals"]) == (0, [])
    assert record["commit_index"] >= commit_index

    run_json("consent", "grant", "r1", "--epsilon", 3, "--unrestrict", "expiry")
    record = shared_cluster.get_consent("r1")
    assert not record["is_revoked"]
    assert record["rule"] == {
        "purposes": ["planning"],
        "epsilon_allowance": 3,
        "institutions": ["City"],
        "columns": None,
        "expires_at_ms": None,
    }


@pytest.mark.parametrize("command", ["show", "grant", "revoke"])
def test_unknown_resident_is_named(shared_cluster, command):
    error_line = get_error_line(shared_cluster.run_command("consent", command, "nobody"))
    assert "'nobody'" in error_line and "not enrolled" in error_line
    assert ("no consent was withdrawn" in error_line) == (command == "revoke")


def test_link_needs_no_configuration_and_receipt_verifies_offline(
    shared_cluster, authority_path, tmp_path
):
    environment = {k: v for k, v in os.environ.items() if k != "CHOICELEDGER_CONFIG"}
    receipt_path = tmp_path / "receipt.json"
    options = ["--authority", authority_path, "--json"]
    link_options = ["--link", format_link(shared_cluster, "r2"), "--receipt", receipt_path]
    revoked = run_command("consent", "revoke", *link_options, *options, environment=environment)
    assert revoked.returncode == 0, revoked.stderr
    verified = run_command("consent", "verify", receipt_path, *options, environment=environment)
    statement = json.loads(verified.stdout)
    assert statement.pop("signed_by") in OPERATOR_NAMES
    assert statement == json.loads(revoked.stdout)
    assert statement["resident_id"] == "r2"

    receipt_path.write_text(receipt_path.read_text().replace('\\"r2\\"', '\\"r3\\"'))
    result = shared_cluster.run_command("consent", "verify", receipt_path)
    assert "not authentic" in get_error_line(result)


def test_receipts_agree_with_an_export(shared_cluster, tmp_path):
    paths = {action: tmp_path / f"{action}.json" for action in ("revoke", "show")}
    shared_cluster.run_json("consent", "grant", "r2")
    shared_cluster.fit_model(iteration_count=12)
    for action, path in paths.items():
        shared_cluster.run_json("consent", action, "r2", "--receipt", path)
    export_path = shared_cluster.export_ledger()
    for path in paths.values():
        statement = shared_cluster.run_json("consent", "verify", path, "--export", export_path)
        assert statement["resident_id"] == "r2"

    authority_der = Credentials.load(
        shared_cluster.layout.get_data_directory("operator-0")
    ).authority_der
    confirmation, record = (
        verify_receipt(p.read_bytes(), authority_der)[1] for p in paths.values()
    )
    replace, [study, *_] = msgspec.structs.replace, record.studies
    for forgery in (
        replace(confirmation, resident_id="r3"),
        replace(confirmation, resident_id=None),
        replace(record, resident_id="r3"),
        replace(record, node="node-9"),
        replace(record, is_expired=True),
        replace(record, is_erased=True),
        replace(record, epsilon_spent=80.0),
        replace(record, spent_fraction=1.0),
        replace(record, revoked_at_ms=1),
        replace(record, changes=(replace(record.changes[0], action="grant"),)),
        replace(record, studies=(replace(study, epsilon_charged=0.0),)),
        replace(record, studies=(replace(study, job_id="unknown"),)),
        replace(record, reserved_fraction=0.5),
        *(
            replace(record, studies=(replace(study, **{name: 7}),))
            for name in study.__struct_fields__
        ),
    ):
        with export_path.open("rb") as export, pytest.raises(ReceiptError):
            audit_receipt("operator-0", forgery, export, authority_der)

    first_release_study = type(study)(*msgspec.structs.astuple(study)[:9])
    first_release_record = replace(record, studies=(first_release_study,), reserved_fraction=None)
    with export_path.open("rb") as export:
        audit_receipt("operator-0", first_release_record, export, authority_der)


def test_past_expiry_is_not_granted(shared_cluster):
    result = shared_cluster.run_command("consent", "grant", "r13", "--expires", "2020-01-01")
    assert "2020-01-01 00:00:00 UTC, has passed" in get_error_line(result)
    resident = shared_cluster.connect_resident("r13")
    resident.grant_consent(msgspec.structs.replace(resident.get_record().rule, expires_at_ms=1), 1)
    with pytest.raises(ConfigError, match="has passed"):
        resident.change_rule()


def test_receipt_is_obtainable_later_by_its_owner_alone(shared_cluster):
    resident = shared_cluster.connect_resident("r14")
    start_ms = get_time_ms()
    first, repeated = resident.revoke_consent(), resident.revoke_consent("undated")
    record = resident.get_record()
    assert start_ms <= record.revoked_at_ms <= get_time_ms()
    assert [(change.commit_index, change.time_ms) for change in record.changes] == [
        (repeated.commit_index, None),
        (first.commit_index, record.revoked_at_ms),
    ]
    statement = shared_cluster.run_json("consent", "receipt", "r14", "--index", first.commit_index)
    assert statement["entry_hash"] == first.entry_hash
    with pytest.raises(ApiError, match="this key has no change"):
        shared_cluster.connect_resident("r15").get_confirmation(first.commit_index)


def test_link_in_place_of_an_identifier_is_used_as_a_link(shared_cluster):
    link = shared_cluster.run_json("local", "link", shared_cluster.layout.directory, "r2")["link"]
    assert shared_cluster.run_json("consent", "show", link)["resident_id"] == "r2"


def test_truncated_link_is_rejected_without_echoing_it():
    with pytest.raises(ConfigError, match="43-character") as caught:
        PrivateLink.parse("https://127.0.0.1:1/resident#" + "s" * 42)
    assert "sss" not in str(caught.value)


def test_revocation_takes_effect_once_per_request_id(shared_cluster):
    with connect_resident(shared_cluster, "r3", "operator-0") as resident:
        commit_index = resident.revoke_consent("once").commit_index
        resident.change_rule()
    with connect_resident(shared_cluster, "r3", "operator-1") as resident:
        assert resident.revoke_consent("once").commit_index == commit_index
        assert not resident.get_record().is_revoked


def test_delayed_grant_cannot_undo_a_revocation(shared_cluster):
    with connect_resident(shared_cluster, "r4") as resident:
        record = resident.get_record()
        resident.revoke_consent()
        with pytest.raises(ApiError) as caught:
            resident.grant_consent(record.rule, record.version)
        assert caught.value.code == "version_conflict"
        assert resident.get_record().is_revoked


def test_one_resident_cannot_read_or_revoke_another(shared_cluster, post_signed):
    read = {"action": "read", "time_ms": get_time_ms()}
    assert post_signed("record", read, "r5").status_code == 200
    assert post_signed("record", read, "r6", "r5").status_code == 403
    assert (
        post_signed("revoke", {"action": "revoke", "request_id": "x"}, "r6", "r5").status_code
        == 403
    )
    with connect_resident(shared_cluster, "r5") as resident:
        assert not resident.get_record().is_revoked


@pytest.mark.parametrize(
    ("route_name", "message", "expected_status"),
    [
        ("record", {"action": "read", "time_ms": 0}, 403),
        ("record", {"action": "read", "time_ms": 2**62}, 403),
        ("record", {"action": "revoke", "request_id": "x"}, 400),
        ("revoke", {"request_id": "x"}, 400),
        ("revoke", {"action": "revoke", "request_id": "x", "padding": "x" * 2000}, 413),
        ("grant", {"action": "grant", "request_id": "x"}, 400),
    ],
)
def test_invalid_request_is_rejected(post_signed, route_name, message, expected_status):
    response = post_signed(route_name, message, "r7")
    assert response.status_code == expected_status
    assert response.headers["Access-Control-Allow-Origin"] == "*"


def test_unknown_keys_are_limited_apart_from_revocations(shared_cluster):
    with connect_resident(shared_cluster, "r8", "operator-1") as resident:

        def revoke_unknown_key(index: int) -> str:
            try:
                ResidentClient(index.to_bytes(32), resident.connection).revoke_consent()
            except UnavailableError as error:
                return str(error)
            return ""

        with ThreadPoolExecutor(40) as executor:
            errors = executor.map(revoke_unknown_key, range(160))
            assert next(filter(None, errors)).startswith("refused: too many surplus revocation")
            assert all(resident.revoke_consent().is_enrolled for _ in range(20))


def test_revocation_passes_a_paused_operator(shared_cluster):
    for name in OPERATOR_NAMES:  # One of them leads when it is paused, or becomes the next leader.
        with connect_resident(shared_cluster, "r9") as resident:
            resident.get_record()
            resident.connection._preferred_name = name
            with pause_processes(shared_cluster, name):
                start_time = time.monotonic()
                assert resident.revoke_consent().is_enrolled
                assert time.monotonic() - start_time < REVOCATION_DEADLINE_SECONDS


def test_unanswered_attempt_is_unconfirmed(shared_cluster):
    with connect_resident(shared_cluster, "r10", "operator-2") as resident:
        resident.get_record()  # The open connection delivers the next request to the kernel.
        with pause_processes(shared_cluster, "operator-2"):
            start_time = time.monotonic()
            with pytest.raises(UnavailableError) as caught:
                resident.revoke_consent()
            assert time.monotonic() - start_time < REVOCATION_DEADLINE_SECONDS
    assert caught.value.code == "unconfirmed"


def test_link_works_under_a_public_certificate(shared_cluster, tmp_path):
    public_authority = create_authority()
    (tmp_path / "authority.pem").write_bytes(public_authority.certificate_pem)
    public_key = issue_certificate(
        public_authority, Identity(Role.OPERATOR, "web"), ["localhost"], 1
    )
    key_path = tmp_path / "public.pem"
    key_path.write_bytes(public_key.encode_pem())
    link = format_link(shared_cluster, "r12").replace("127.0.0.1", "localhost")
    address = PrivateLink.parse(link).address
    shared_cluster.kill_processes("operator-0")
    directory = shared_cluster.layout.get_data_directory("operator-0")
    options = ["--public-certificate", key_path, key_path, "--public-address", address]
    command = format_command("choiceledger", "operator", "run", directory, *options)
    with subprocess.Popen(command, env=shared_cluster.environment) as operator:
        try:
            wait_for_agreement(shared_cluster)
            resident = ResidentClient.from_link(link, tmp_path / "authority.pem")
            with resident.connection:
                assert resident.connection.view.get_addresses() == {address: address}
                assert resident.revoke_consent().resident_id == "r12"
                assert resident.get_record().is_revoked
        finally:
            operator.terminate()
    shared_cluster.start_processes()
    wait_for_agreement(shared_cluster)


def test_revocation_without_a_majority_is_refused_and_has_no_effect(shared_cluster):
    leader = shared_cluster.wait_for_leader()
    shared_cluster.kill_processes(*(name for name in OPERATOR_NAMES if name != leader))
    with connect_resident(shared_cluster, "r11") as resident:
        start_time = time.monotonic()
        with pytest.raises(UnavailableError) as caught:
            resident.revoke_consent()
        assert time.monotonic() - start_time < REVOCATION_DEADLINE_SECONDS
        assert caught.value.code == "refused"
        shared_cluster.start_processes()
        wait_for_agreement(shared_cluster)
        assert not resident.get_record().is_revoked
