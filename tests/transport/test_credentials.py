import datetime
import ssl

import pytest

from choiceledger.transport import authority
from choiceledger.transport.addresses import AddressError, parse_address
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import (
    CredentialError,
    Identity,
    Role,
    verify_certificate,
    verify_signature,
)
from tests.transport.support import CredentialFactory


@pytest.fixture
def factory(tmp_path):
    return CredentialFactory(tmp_path)


def perform_handshake(client_context, server_context, host):
    requests, responses = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(responses, requests, server_hostname=host)
    server = server_context.wrap_bio(requests, responses, server_side=True)
    for side in (client, server):
        with pytest.raises(ssl.SSLWantReadError):
            side.do_handshake()
    client.do_handshake()
    server.do_handshake()
    return server


def test_certificate_holds_the_identity(factory):
    credentials = factory.issue_credentials(Role.RESEARCHER, "lab.1", "Université, OU=operator")
    expected = Identity(Role.RESEARCHER, "lab.1", "Université, OU=operator")
    assert verify_certificate(credentials.certificate_der, credentials.authority_der) == expected
    assert (factory.directory / "lab.1/credentials/identity.pem").stat().st_mode & 0o777 == 0o600


def test_changed_or_foreign_certificate_is_rejected(factory):
    credentials = factory.issue_credentials(Role.NODE, "node-1")
    with pytest.raises(CredentialError, match="not issued by this consortium"):
        verify_certificate(
            credentials.certificate_der, authority.create_authority().certificate_der
        )
    for index in range(len(credentials.certificate_der)):
        changed = bytearray(credentials.certificate_der)
        changed[index] ^= 0x10
        with pytest.raises(CredentialError):
            verify_certificate(bytes(changed), credentials.authority_der)


def test_signature_is_deterministic_and_covers_the_message(factory):
    credentials = factory.issue_credentials(Role.NODE, "node-1")
    signature = credentials.sign(b"message")
    assert signature == credentials.sign(b"message")
    verify_signature(credentials.certificate_der, b"message", signature)
    for message, candidate in [(b"other", signature), (b"message", b"")]:
        with pytest.raises(CredentialError, match="signature of node node-1"):
            verify_signature(credentials.certificate_der, message, candidate)


def test_only_an_operator_passes_host_name_verification(factory):
    client = factory.issue_credentials(Role.AUDITOR, "auditor-1").create_client_context()
    operator = factory.issue_credentials(Role.OPERATOR, "north").create_server_context()
    relay = factory.issue_credentials(Role.RELAY, "north.example").create_server_context()
    assert perform_handshake(client, operator, "127.0.0.1").version() == "TLSv1.3"
    for server in (operator, relay):
        with pytest.raises(ssl.SSLCertVerificationError):
            perform_handshake(client, server, "north.example")


def test_client_certificate_can_be_optional(factory):
    operator = factory.issue_credentials(Role.OPERATOR, "north")
    browser = ssl.create_default_context(cadata=operator.authority_der)
    server = perform_handshake(browser, operator.create_server_context(False), "127.0.0.1")
    assert server.getpeercert() is None
    with pytest.raises(ssl.SSLError):
        perform_handshake(browser, operator.create_server_context(), "127.0.0.1")


@pytest.mark.parametrize("name", ["", "..", "a/b", "a b", "a\n", "-a", "é", "a" * 65])
def test_unsafe_name_is_rejected(name):
    with pytest.raises(CredentialError, match="name="):
        Identity(Role.NODE, name)


@pytest.mark.parametrize("file_name", ["identity.pem", "authority.pem", "consortium.json"])
def test_damaged_or_missing_file_is_named(factory, file_name):
    factory.issue_credentials(Role.NODE, "node-1")
    path = factory.directory / "node-1/credentials" / file_name
    path.write_bytes(path.read_bytes()[:40])
    with pytest.raises(CredentialError, match=f"{file_name} is malformed"):
        Credentials.load(factory.directory / "node-1")
    path.unlink()
    with pytest.raises(CredentialError, match=f"{file_name} does not exist"):
        Credentials.load(factory.directory / "node-1")


def test_wrong_role_is_named(factory):
    factory.issue_credentials(Role.NODE, "node-1")
    with pytest.raises(CredentialError, match="identifies node node-1; expected role relay"):
        Credentials.load(factory.directory / "node-1", Role.RELAY)


def test_expired_certificate_is_named(factory, monkeypatch):
    class EarlierDatetime(datetime.datetime):
        @classmethod
        def now(cls, tz):
            return super().now(tz) - datetime.timedelta(days=3)

    with monkeypatch.context() as patch:
        patch.setattr(authority, "datetime", type("Clock", (), vars(datetime).copy()))
        authority.datetime.datetime = EarlierDatetime
        with pytest.raises(CredentialError, match="node node-1 expired on"):
            factory.issue_credentials(Role.NODE, "node-1")


def test_addresses_are_parsed():
    assert parse_address("north.example:7000") == ("north.example", 7000)
    assert parse_address("[::1]:80") == ("::1", 80)


@pytest.mark.parametrize("text", ["north", ":80", "a:65536", "::1:80", "https://a:1", "a b:1"])
def test_malformed_address_is_rejected(text):
    with pytest.raises(AddressError):
        parse_address(text)
