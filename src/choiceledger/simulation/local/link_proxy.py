"""Emulates the nodes' network links with loopback proxies in front of the relays.

Run as a program with the cluster directory and a relay's name as its arguments.
"""

import asyncio
import contextlib
import functools
import random
import sys
from pathlib import Path

from choiceledger.base.runtime import run_process
from choiceledger.simulation.cluster import Cluster
from choiceledger.simulation.local.link_profiles import LINK_PROFILES, LinkClass, LinkDirection
from choiceledger.transport.addresses import parse_address

_READ_SIZE = 2**16


async def _copy_stream(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, link_class: LinkClass
) -> None:
    loop, direction = asyncio.get_running_loop(), LinkDirection(link_class, random.Random())
    chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(maxsize=256)

    async def read_chunks() -> None:
        with contextlib.suppress(OSError):
            while chunk := await reader.read(_READ_SIZE):
                await chunks.put((direction.schedule_delivery(len(chunk), loop.time()), chunk))
        await chunks.put((0, b""))

    reading = asyncio.create_task(read_chunks())
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while True:
            due_seconds, chunk = await chunks.get()
            await asyncio.sleep(due_seconds - loop.time())
            if not chunk or writer.is_closing():
                break
            writer.write(chunk)
            await writer.drain()
    reading.cancel()


async def _forward_connection(
    target_address: str,
    link_class: LinkClass,
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
) -> None:
    with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
        target_reader, target_writer = await asyncio.open_connection(*parse_address(target_address))
        await asyncio.gather(
            _copy_stream(reader, target_writer, link_class),
            _copy_stream(target_reader, writer, link_class),
        )


async def _serve_proxies(cluster: Cluster, relay_name: str) -> None:
    relay, link_classes = (
        cluster.processes[relay_name],
        LINK_PROFILES[cluster.workload.link_profile],
    )
    servers = [
        await asyncio.start_server(
            functools.partial(_forward_connection, str(relay.address), link_class),
            *parse_address(address),
        )
        for link_class, address in zip(link_classes, relay.proxy_addresses, strict=True)
    ]
    await asyncio.gather(*(server.serve_forever() for server in servers))


if __name__ == "__main__":
    run_process(_serve_proxies(Cluster.load(Path(sys.argv[1])), sys.argv[2]))
