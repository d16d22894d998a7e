"""Responses that nobody reads take bounded memory, and others still arrive whole."""

import asyncio
import contextlib
import socket

import aiohttp
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from choiceledger.operator.http.limits import large_responses
from choiceledger.operator.http.limits.large_responses import LargeResponse, UnsentBodies

BODY = bytes(range(256)) * 2**16


def test_caller_that_reads_nothing_loses_its_oldest_connections_and_no_other_does(monkeypatch):
    monkeypatch.setattr(large_responses, "MAX_UNSENT_BYTES", 4 * len(BODY))
    unsent_bodies, transports = UnsentBodies(), []

    async def send_body(request):
        transports.append(request.transport)
        response = web.Response(body=bytes(bytearray(BODY)), content_type="application/json")
        return LargeResponse(response, request.path, request.transport, unsent_bodies)

    async def run_requests(stack):
        async with RawTestServer(send_body) as server, aiohttp.ClientSession() as http:
            response = await http.get(server.make_url("/slow"))
            for count in range(2, 12):
                connection = stack.enter_context(socket.socket())
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                connection.connect((server.host, server.port))
                connection.sendall(b"GET /flood HTTP/1.1\r\nHost: a\r\n\r\n")
                while len(transports) < count:
                    await asyncio.sleep(0.01)
            assert [each.is_closing() for each in transports] == [False, *[True] * 7, *[False] * 3]
            assert transports[-1].get_write_buffer_size() <= 4 * large_responses.CHUNK_BYTES
            assert (response.content_type, await response.read()) == ("application/json", BODY)
            stack.close()

    with contextlib.ExitStack() as stack:
        asyncio.run(asyncio.wait_for(run_requests(stack), 120))
