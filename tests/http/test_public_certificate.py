import asyncio
import contextlib
import socket
import ssl
import time

import pytest
import uvloop

from choiceledger.operator.http.certificates import ContextTable
from choiceledger.transport.authority import create_authority, issue_certificate
from choiceledger.transport.identity import CredentialError, Identity, Role
from choiceledger.transport.listener import listen_for_tls
from tests.transport.support import CredentialFactory


class CertificateEcho(asyncio.Protocol):
    def connection_made(self, transport):
        certificate = transport.get_extra_info("ssl_object").getpeercert(binary_form=True)
        transport.write(certificate or b"none")


@pytest.fixture
def credentials(tmp_path):
    return CredentialFactory(tmp_path).issue_credentials(Role.OPERATOR, "north")


def write_public_certificate(directory, host):
    """Return the (chain, private key) pair, and the certificate of a new authority for it."""
    authority, path = create_authority(), directory / f"{host}.pem"
    key = issue_certificate(authority, Identity(Role.OPERATOR, "public"), [host], 1)
    path.write_bytes(key.encode_pem())
    return (path, path), authority.certificate_der


def fetch_received_certificate(port, client_context, host):
    """Send each flight in two segments, as a browser's long ClientHello arrives."""
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(incoming, outgoing, server_hostname=host)
    with socket.create_connection(("127.0.0.1", port), timeout=60) as connection:
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                return client.read(4096)
            for size in (40, -1):
                connection.sendall(outgoing.read(size))
                time.sleep(0.05)
            content = connection.recv(65536)
            assert content, "the server closed the connection"
            incoming.write(content)


def test_only_the_consortium_address_asks_for_a_client_certificate(credentials, tmp_path):
    public = {host: write_public_certificate(tmp_path, host) for host in ("a.test", "b.test")}
    table = ContextTable(credentials, [paths for paths, _ in public.values()])

    def check_hosts(port):
        context = credentials.create_client_context()  # Presents its certificate if asked.
        assert fetch_received_certificate(port, context, "127.0.0.1") == credentials.certificate_der
        for host, (_, authority_der) in public.items():
            with pytest.raises(ssl.SSLCertVerificationError):
                fetch_received_certificate(port, context, host)
            context.load_verify_locations(cadata=authority_der)
            assert fetch_received_certificate(port, context, host) == b"none"

    async def serve_checks():
        listener = await listen_for_tls("127.0.0.1:0", table.select_context, CertificateEcho)
        with contextlib.closing(listener):
            await asyncio.to_thread(check_hosts, listener.sockets[0].getsockname()[1])

    uvloop.run(serve_checks())


def test_unusable_public_certificate_is_reported(credentials, tmp_path):
    with pytest.raises(CredentialError, match="cannot load"):
        ContextTable(credentials, [(tmp_path / "chain.pem", tmp_path / "key.pem")])
    paths, _ = write_public_certificate(tmp_path, "127.0.0.1")
    with pytest.raises(CredentialError, match="must cover a host name"):
        ContextTable(credentials, [paths])


def test_public_host_name_requires_tls_1_3(credentials, tmp_path):
    paths, _ = write_public_certificate(tmp_path, "a.test")
    context = ContextTable(credentials, [paths]).select_context("a.test")
    assert context.minimum_version == ssl.TLSVersion.TLSv1_3
