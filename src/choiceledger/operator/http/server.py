"""The HTTPS listener. It keeps no access log, which would record who revoked and from where."""

import asyncio
import collections
import contextlib
import importlib
import logging
import pkgutil
import resource
import socket
from collections.abc import Awaitable, Callable, Sequence

from aiohttp import web

from choiceledger.ledger.outcomes import RejectedError
from choiceledger.operator.http import routes
from choiceledger.operator.http.certificates import ContextTable
from choiceledger.operator.http.connections import (
    HttpConnection,
    get_transport_source,
    guard_request_factory,
    schedule_request,
)
from choiceledger.operator.http.endpoint import Endpoint
from choiceledger.operator.http.errors import convert_errors
from choiceledger.operator.http.health_log import LOG_INTERVAL_SECONDS, HealthLog
from choiceledger.operator.http.limits.admission import create_limiters
from choiceledger.operator.http.limits.large_responses import UnsentBodies
from choiceledger.operator.http.limits.read_scheduler import ReadScheduler
from choiceledger.operator.http.limits.source_scheduler import SourceScheduler
from choiceledger.operator.http.messages import HttpSettings
from choiceledger.operator.http.monitor import MONITOR, PROBE_INTERVAL_SECONDS, Monitor
from choiceledger.operator.http.routing import PUBLIC_ADDRESSES, Route
from choiceledger.operator.http.service import HttpService
from choiceledger.operator.runtime.coroutines import run_until_first_exit
from choiceledger.transport.listener import DedicatedProcess, TlsListener

_logger = logging.getLogger(__name__)

_MAX_CONNECTION_COUNT = 8192


async def serve_http(service: HttpService, settings: HttpSettings) -> None:
    """Serve until cancelled."""
    public_certificates = settings.public_certificates
    contexts = ContextTable(service.credentials, public_certificates)
    context = contexts.select_context if public_certificates else contexts.consortium_context
    monitor, health_log = Monitor(service), HealthLog()
    limiters = create_limiters(settings.process_count)
    unsent_bodies = UnsentBodies()
    scheduler = ReadScheduler(lambda: listener.has_queued_connections)
    application = web.Application(middlewares=[convert_errors, schedule_request])
    application[PUBLIC_ADDRESSES] = settings.public_addresses
    application[MONITOR] = monitor
    application.on_response_prepare.append(_allow_other_origins)
    for route in collect_routes():
        endpoint = Endpoint(service, route, limiters, scheduler, unsent_bodies)
        application.router.add_route(route.method, route.path, endpoint.handle_request)
        if route.accepts_monitoring_token:
            application.router.add_route("OPTIONS", route.path, _answer_preflight)
    runner = web.AppRunner(application, shutdown_timeout=0.5)
    await runner.setup()
    server = runner.server
    assert server is not None, "setup() creates the server"
    guard_request_factory(server)
    source_scheduler = SourceScheduler()
    # Half of the file descriptors stay available for queued connections, links and files.
    descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    max_connection_count = min(_MAX_CONNECTION_COUNT, descriptor_limit // 2)

    def create_protocol() -> asyncio.BaseProtocol:
        handlers = server.connections
        if len(handlers) >= max_connection_count:
            transports = [handler.transport for handler in handlers if handler.transport]
            # Ranking takes linear time, so one call frees capacity for many connections.
            close_surplus_connections(transports, max_connection_count * 15 // 16)
        return HttpConnection(server, source_scheduler)

    async def announce_readiness() -> None:
        await monitor.probe_readiness()
        service.announce_state(monitor.get_state())

    async def log_health() -> None:
        with contextlib.suppress(RejectedError):  # The consensus process is stalled.
            health = (await monitor.create_report()).health
            assert health is not None, "only an earlier release omits the health"
            health_log.record_sample(health, await monitor.list_nodes())

    calls: list[tuple[float, Callable[[], Awaitable[None]]]]
    if settings.process_index == 0:
        calls = [(PROBE_INTERVAL_SECONDS, announce_readiness), (LOG_INTERVAL_SECONDS, log_health)]
    else:
        calls = [(PROBE_INTERVAL_SECONDS, monitor.probe_readiness)]
    sockets = [socket.socket(fileno=descriptor) for descriptor in settings.descriptors]
    process = DedicatedProcess(settings.process_index, settings.process_count, service.is_lagging)
    listener = TlsListener(sockets, context, create_protocol, process, service.source_history)
    try:
        with contextlib.closing(listener):
            await run_until_first_exit(_repeat_call(*call) for call in calls)
    finally:
        await runner.cleanup()


async def _repeat_call(interval_seconds: float, function: Callable[[], Awaitable[None]]) -> None:
    """A fault in monitoring would occur on every operator at once, so it must not stop them."""
    while True:
        try:
            await function()
        except Exception:
            _logger.exception("monitoring failed")
        await asyncio.sleep(interval_seconds)


def close_surplus_connections(transports: Sequence[asyncio.Transport], kept_count: int) -> None:
    """Abort the oldest connections of the sources with the most. transports is oldest first."""
    counts: collections.Counter[str] = collections.Counter()
    ranked = []
    for transport in reversed(transports):
        source = get_transport_source(transport)
        counts[source] += 1
        ranked.append((counts[source], transport))
    ranked.sort(key=lambda item: item[0])
    for _, transport in ranked[kept_count:]:
        transport.abort()


async def _allow_other_origins(request: web.Request, response: web.StreamResponse) -> None:
    """Let one operator's pages read those replies of another that no certificate authorized."""
    path = request.path
    public_paths = "/v1/status", "/v1/dictionary", "/authority.pem"
    is_public = path.startswith("/v1/resident/") or path in public_paths
    has_token = path.startswith("/v1/status/") and "Authorization" in request.headers
    if is_public or has_token or request.method == "OPTIONS":
        response.headers["Access-Control-Allow-Origin"] = "*"


async def _answer_preflight(request: web.Request) -> web.Response:
    headers = {"Access-Control-Allow-Headers": "Authorization", "Access-Control-Max-Age": "7200"}
    return web.Response(status=204, headers=headers)


def collect_routes() -> list[Route]:
    return [
        route
        for module in pkgutil.iter_modules(routes.__path__, f"{routes.__name__}.")
        for route in importlib.import_module(module.name).ROUTES
    ]
