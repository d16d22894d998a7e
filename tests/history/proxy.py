"""Partitions a local cluster through loopback TCP proxies, without privileges.

Each operator's published peer address is a proxy. Across a partition a proxy delivers nothing and
closes nothing, like a cut cable, and it delivers what it holds when the partition ends.
"""

import asyncio
import contextlib
import functools
import threading
from collections.abc import Callable, Collection, Iterator

import uvloop

_HOST = "127.0.0.1"
_POLL_INTERVAL_SECONDS = 0.02


class Proxies:
    def __init__(self, find_process_name: Callable[[int], str | None]) -> None:
        """find_process_name returns the process that owns a local port."""
        self._find_process_name = find_process_name
        self._sides: dict[str, int] = {}
        self._discards_held_data = False

    def set_partition(self, *sides: Collection[str], discards_held_data: bool = False) -> None:
        """Processes on different sides cannot communicate. One on no side reaches all.

        discards_held_data closes the connections that the previous partition was delaying.
        """
        self._discards_held_data = discards_held_data
        self._sides = {name: index for index, side in enumerate(sides) for name in side}

    @contextlib.contextmanager
    def serve_ports(self, routes: dict[str, tuple[int, int]]) -> Iterator[None]:
        """routes maps an operator to its published port and the port on which it listens."""
        is_listening, is_stopping = threading.Event(), threading.Event()

        async def run_servers() -> None:
            servers = [
                await asyncio.start_server(
                    functools.partial(self._forward_connection, name, target), _HOST, port
                )
                for name, (port, target) in routes.items()
            ]
            is_listening.set()
            while not is_stopping.is_set():
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            for server in servers:
                server.close()

        thread = threading.Thread(target=uvloop.run, args=[run_servers()])
        thread.start()
        try:
            assert is_listening.wait(30), f"the proxies cannot listen on {routes}"
            yield
        finally:
            is_stopping.set()
            thread.join()

    async def _forward_connection(
        self, target: str, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        async def wait_for_route() -> bool:
            """Return whether the data that was just read may be delivered."""
            sides, was_held = self._sides, False
            while source in sides and target in sides and sides[source] != sides[target]:
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
                sides, was_held = self._sides, True
            return not (was_held and self._discards_held_data)

        async def copy_stream(inbound: asyncio.StreamReader, outbound: asyncio.StreamWriter):
            with contextlib.suppress(OSError), contextlib.closing(outbound):
                while True:
                    data = await inbound.read(2**18)
                    if not await wait_for_route() or not data or outbound.is_closing():
                        return
                    outbound.write(data)
                    await outbound.drain()

        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            target_reader, target_writer = await asyncio.open_connection(_HOST, port)
            with contextlib.closing(target_writer):
                source_port = writer.get_extra_info("peername")[1]
                if source := await asyncio.to_thread(self._find_process_name, source_port):
                    await asyncio.gather(
                        copy_stream(reader, target_writer), copy_stream(target_reader, writer)
                    )
