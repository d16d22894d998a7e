"""The HTTPS listener. It keeps no access log, which would record who revoked and from where."""

import asyncio
import collections
import contextlib
import importlib
import pkgutil
import resource
import ssl
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from aiohttp import web
from cryptography import x509

from choiceledger.operator import http
from choiceledger.operator.http.admission import LIMITS, Limiter
from choiceledger.operator.http.endpoint import Endpoint
from choiceledger.operator.http.errors import convert_errors
from choiceledger.operator.http.routing import PUBLIC_ADDRESSES, Route
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import CredentialError
from choiceledger.transport.listener import get_source, listen_for_tls

if TYPE_CHECKING:
    from choiceledger.operator.service import OperatorService

_MAX_CONNECTION_COUNT = 8192


@contextlib.asynccontextmanager
async def serve_http(
    service: "OperatorService",
    address: str,
    public_certificate: tuple[Path, Path] | None = None,
    public_addresses: tuple[str, ...] = (),
) -> AsyncIterator[None]:
    """Listen on address until the context exits.

    public_certificate is a (chain, private key) pair of PEM files that browsers trust, and
    public_addresses are all the operators' addresses under such certificates.
    """
    ssl_context = create_ssl_context(service.credentials, public_certificate)
    limiters = {name: Limiter(name, limits) for name, limits in LIMITS.items()}
    application = web.Application(middlewares=[convert_errors])
    application[PUBLIC_ADDRESSES] = public_addresses
    application.on_response_prepare.append(_allow_other_origins)
    for route in collect_routes():
        endpoint = Endpoint(service, route, limiters)
        application.router.add_route(route.method, route.path, endpoint.handle_request)
    runner = web.AppRunner(
        application,
        access_log=None,
        auto_decompress=False,
        keepalive_timeout=75,
        shutdown_timeout=0.5,
    )
    await runner.setup()
    server = runner.server
    assert server is not None, "setup() creates the server"
    # Half of the file descriptors stay available for queued connections, links and files.
    descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    max_connection_count = min(_MAX_CONNECTION_COUNT, descriptor_limit // 2)

    def create_protocol() -> asyncio.BaseProtocol:
        handlers = server.connections
        if len(handlers) >= max_connection_count:
            transports = [handler.transport for handler in handlers if handler.transport]
            # Ranking takes linear time, so one call frees capacity for many connections.
            close_surplus_connections(transports, max_connection_count * 15 // 16)
        return server()

    try:
        with contextlib.closing(await listen_for_tls(address, ssl_context, create_protocol)):
            yield
    finally:
        await runner.cleanup()


def close_surplus_connections(transports: Sequence[asyncio.Transport], kept_count: int) -> None:
    """Abort the oldest connections of the sources with the most. transports is oldest first."""
    counts: collections.Counter[str] = collections.Counter()
    ranked = []
    for transport in reversed(transports):
        host, *_ = transport.get_extra_info("peername") or ("",)
        source = get_source(host)
        counts[source] += 1
        ranked.append((counts[source], transport))
    ranked.sort(key=lambda item: item[0])
    for _, transport in ranked[kept_count:]:
        transport.abort()


async def _allow_other_origins(request: web.Request, response: web.StreamResponse) -> None:
    """Let one operator's pages read another's replies on routes that ignore certificates."""
    if request.path.startswith("/v1/resident/") or request.path == "/v1/status":
        response.headers["Access-Control-Allow-Origin"] = "*"


def collect_routes() -> list[Route]:
    return [
        route
        for module in pkgutil.iter_modules(http.__path__, f"{http.__name__}.")
        if module.name.endswith("_routes")
        for route in importlib.import_module(module.name).ROUTES
    ]


def create_ssl_context(
    credentials: Credentials, public_certificate: tuple[Path, Path] | None
) -> ssl.SSLContext:
    """Serve the public certificate under every host name that the consortium's does not cover."""
    context = credentials.create_server_context(require_client_certificate=False)
    if public_certificate is None:
        return context
    chain_path, key_path = public_certificate
    public_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        public_context.load_cert_chain(chain_path, key_path)
        public_names = _read_host_names(x509.load_pem_x509_certificate(chain_path.read_bytes()))
    except (OSError, ValueError) as error:
        raise CredentialError(f"cannot load {chain_path} with key {key_path}: {error}") from error
    consortium_names = _read_host_names(x509.load_der_x509_certificate(credentials.certificate_der))
    if public_names <= consortium_names:
        raise CredentialError(
            f"{chain_path} must cover a host name that the operator's own certificate does not, "
            "because the host name selects the certificate"
        )

    def select_context(connection: ssl.SSLObject, server_name: str | None, _: object) -> None:
        if server_name is not None and server_name.lower() not in consortium_names:
            connection.context = public_context

    context.sni_callback = select_context
    return context


def _read_host_names(certificate: x509.Certificate) -> set[str]:
    return {
        name.lower()
        for extension in certificate.extensions
        if isinstance(extension.value, x509.SubjectAlternativeName)
        for name in extension.value.get_values_for_type(x509.DNSName)
    }
