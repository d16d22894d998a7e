import contextlib
import ssl

import pytest

from choiceledger.operator.http.server import create_ssl_context
from choiceledger.transport.authority import create_authority, issue_certificate
from choiceledger.transport.identity import CredentialError, Identity, Role
from tests.transport.support import CredentialFactory

PUBLIC_NAME = "consent.example"


@pytest.fixture
def credentials(tmp_path):
    return CredentialFactory(tmp_path).issue_credentials(Role.OPERATOR, "north")


def write_public_certificate(path, host):
    """Return a client context that trusts only this certificate's authority."""
    authority = create_authority()
    key = issue_certificate(authority, Identity(Role.OPERATOR, "public"), [host], 1)
    path.write_bytes(key.encode_pem())
    return ssl.create_default_context(cadata=authority.certificate_der)


def shake_hands(server_context, client_context, host):
    """Complete a handshake in memory, and return the certificate that the server received."""
    upstream, downstream = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(downstream, upstream, server_hostname=host)
    server = server_context.wrap_bio(upstream, downstream, server_side=True)
    for side in (client, server) * 2:
        with contextlib.suppress(ssl.SSLWantReadError):
            side.do_handshake()
    return server.getpeercert(binary_form=True)


def test_host_name_selects_the_certificate(credentials, tmp_path):
    path = tmp_path / "public.pem"
    browser_context = write_public_certificate(path, PUBLIC_NAME)
    context = create_ssl_context(credentials, (path, path))
    assert shake_hands(context, browser_context, PUBLIC_NAME) is None
    party_context = credentials.create_client_context()
    assert shake_hands(context, party_context, "127.0.0.1") == credentials.certificate_der
    with pytest.raises(ssl.SSLCertVerificationError):
        shake_hands(context, browser_context, "127.0.0.1")


def test_unusable_public_certificate_is_reported(credentials, tmp_path):
    path = tmp_path / "public.pem"
    with pytest.raises(CredentialError, match="cannot load"):
        create_ssl_context(credentials, (path, path))
    write_public_certificate(path, "127.0.0.1")
    with pytest.raises(CredentialError, match="must cover a host name"):
        create_ssl_context(credentials, (path, path))
