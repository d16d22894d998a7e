"""One source's busy connections do not lengthen the event loop's iterations."""

import asyncio
import functools
import socket

import uvloop
from aiohttp import web

from choiceledger.operator.http.connections import HttpConnection, schedule_request
from choiceledger.operator.http.limits import source_scheduler
from choiceledger.operator.http.limits.source_scheduler import SourceScheduler

CONNECTION_COUNT = 400
PIPELINE_DEPTH = 8


def test_callbacks_run_in_order_and_sources_take_turns(monkeypatch):
    monkeypatch.setattr(source_scheduler, "MAX_CALLBACK_COUNT_PER_ITERATION", 2)
    monkeypatch.setattr(source_scheduler, "MAX_SECONDS_PER_ITERATION", 600)

    async def list_batches():
        scheduler, calls, batches = SourceScheduler(), [], []
        for name in ("a1", "a2", "a3", "a4", "a5", "b1", "c1"):
            scheduler.schedule_callback(name[0], functools.partial(calls.append, name))
        while calls:
            batches.append(calls.copy())
            calls.clear()
            await asyncio.sleep(0)
        return batches

    assert asyncio.run(list_batches()) == [["a1", "a2"], ["a3", "b1"], ["c1", "a4"], ["a5"]]


def test_request_overtakes_the_unlimited_requests_of_another_source():
    async def list_served_sources():
        loop, scheduler, sources = asyncio.get_running_loop(), SourceScheduler(), []

        async def record_source(request):
            sources.append(request.protocol.source)
            return web.Response()

        application = web.Application(middlewares=[schedule_request])
        application.router.add_get("/", record_source)
        runner = web.AppRunner(application)
        await runner.setup()
        clients = []
        for source in ["flood"] * CONNECTION_COUNT + ["resident"]:
            client, server = socket.socketpair()
            clients.append(client)
            _, connection = await loop.connect_accepted_socket(
                lambda: HttpConnection(runner.server, scheduler), server
            )
            connection.source = source
        for client in clients:
            client.sendall(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n" * PIPELINE_DEPTH)
        async with asyncio.timeout(120):
            while len(sources) < len(clients) * PIPELINE_DEPTH:
                await asyncio.sleep(0.01)
        await runner.cleanup()
        for client in clients:
            client.close()
        return sources

    sources = uvloop.run(list_served_sources())
    assert sources.count("resident") == PIPELINE_DEPTH
    assert sources.index("resident") < CONNECTION_COUNT / 2
