import json

import pytest
from msgspec.structs import replace

from choiceledger.api.receipts import ReceiptError, create_receipt, verify_receipt
from choiceledger.api.residents import Confirmation
from choiceledger.api.times import read_wall_clock_ms
from choiceledger.consensus.entries import Member
from choiceledger.consortium import create_consortium
from choiceledger.ledger.entries import Revocation
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Role

DAY_MS = 86_400_000
STATEMENT = Confirmation(
    "ab" * 32, bytes(32), 17, "cd" * 32, read_wall_clock_ms(), Revocation("request"), "Zoë"
)


def create_operator(directory):
    consortium = create_consortium(directory, [Member("a", "127.0.0.1:1", "127.0.0.1:2")], [])
    return consortium, Credentials.load(consortium.get_operator_directory("a"))


def sign_receipt(credentials) -> bytes:
    return create_receipt(STATEMENT, credentials.certificate_der, credentials.sign).encode_json()


@pytest.fixture
def operator(tmp_path):
    return create_operator(tmp_path / "consortium")[1]


def test_receipt_verifies_after_reformatting(operator):
    reformatted = json.dumps(json.loads(sign_receipt(operator)), indent=8, sort_keys=True)
    assert verify_receipt(reformatted.encode("utf-8-sig"), operator.authority_der) == (
        operator.identity,
        STATEMENT,
    )


def test_altered_statement_is_rejected(operator):
    receipt = sign_receipt(operator).replace(b'commit_index\\":17', b'commit_index\\":16')
    with pytest.raises(ReceiptError, match="signature of operator a is invalid"):
        verify_receipt(receipt, operator.authority_der)


def test_receipt_of_another_consortium_is_rejected(operator, tmp_path):
    _, foreign_operator = create_operator(tmp_path / "other")
    with pytest.raises(ReceiptError, match="not issued by this consortium"):
        verify_receipt(sign_receipt(foreign_operator), operator.authority_der)


@pytest.mark.parametrize("day_count", [-30, 370])
def test_statement_from_outside_the_certificates_lifetime_is_rejected(operator, day_count):
    statement = replace(STATEMENT, time_ms=STATEMENT.time_ms + day_count * DAY_MS)
    receipt = create_receipt(statement, operator.certificate_der, operator.sign).encode_json()
    with pytest.raises(ReceiptError, match="not at the time of the statement"):
        verify_receipt(receipt, operator.authority_der)


def test_only_operators_sign_receipts(tmp_path):
    consortium, operator = create_operator(tmp_path / "consortium")
    consortium.issue_credentials(Role.NODE, "host", tmp_path / "host")
    with pytest.raises(ReceiptError, match="signed by node host"):
        verify_receipt(sign_receipt(Credentials.load(tmp_path / "host")), operator.authority_der)


@pytest.mark.parametrize("content", [b"", b"\xff\xfe", b"[]", b'{"format_version": 2}'])
def test_malformed_receipt_is_rejected(operator, content):
    with pytest.raises(ReceiptError, match="malformed"):
        verify_receipt(content, operator.authority_der)
