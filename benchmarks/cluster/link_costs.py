"""Measure one server's CPU time and memory per link, with its clients in a second process."""

import asyncio
import multiprocessing
import resource
import tempfile
import time
from pathlib import Path

import click
import psutil
import uvloop

from choiceledger.consensus.entries import Member
from choiceledger.consortium import create_consortium
from choiceledger.simulation.cluster import reserve_addresses
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Role
from choiceledger.transport.links import Link, maintain_link, serve_links

QUERY = bytes(11_000)
ANSWER = bytes(600)
ROUND_COUNT = 200


class AnsweringClient:
    def handle_connect(self, link: Link) -> None:
        link.send(ANSWER)

    def handle_frame(self, link: Link, frame: memoryview | bytes) -> None:
        link.send(ANSWER)

    def handle_disconnect(self, link: Link) -> None:
        pass


class CountingServer:
    def __init__(self, link_count: int) -> None:
        self.links: list[Link] = []
        self._link_count = link_count
        self._answer_count = 0
        self._has_all_answers = asyncio.Event()

    def handle_connect(self, link: Link) -> None:
        self.links.append(link)

    def handle_frame(self, link: Link, frame: memoryview | bytes) -> None:
        self._answer_count += 1
        if self._answer_count % self._link_count == 0:
            self._has_all_answers.set()

    def handle_disconnect(self, link: Link) -> None:
        self.links.remove(link)

    async def wait_for_answers(self) -> None:
        await self._has_all_answers.wait()
        self._has_all_answers.clear()


def run_clients(directory: Path, address: str, link_count: int) -> None:
    async def maintain_links() -> None:
        arguments = [address], Credentials.load(directory), Role.RELAY, AnsweringClient()
        await asyncio.gather(*(maintain_link(*arguments) for _ in range(link_count)))

    uvloop.run(maintain_links())


async def measure_server(directory: Path, address: str, link_count: int) -> None:
    handler, process = CountingServer(link_count), psutil.Process()
    await serve_links(address, Credentials.load(directory), {Role.NODE}, handler)
    initial_bytes, started_at = process.memory_info().rss, time.process_time()
    await handler.wait_for_answers()
    connected_at = time.process_time()
    for _ in range(ROUND_COUNT):
        for link in handler.links:
            link.send(QUERY)
        await handler.wait_for_answers()
    round_seconds = (time.process_time() - connected_at) / ROUND_COUNT
    click.echo(
        f"per link: handshake {(connected_at - started_at) / link_count * 1e3:.1f} ms, "
        f"round {round_seconds / link_count * 1e6:.0f} us, "
        f"memory {(process.memory_info().rss - initial_bytes) / link_count / 1024:.0f} KiB"
    )


@click.command(help=__doc__)
@click.option("--links", "link_count", default=128, show_default=True)
def main(link_count: int) -> None:
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    address, *operator_addresses = reserve_addresses(3)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        consortium = create_consortium(directory, [Member("north", *operator_addresses)], [address])
        for role in (Role.RELAY, Role.NODE):
            consortium.issue_credentials(role, role, directory / role)
        arguments = (directory / Role.NODE, address, link_count)
        multiprocessing.Process(target=run_clients, args=arguments, daemon=True).start()
        uvloop.run(measure_server(directory / Role.RELAY, address, link_count))


if __name__ == "__main__":
    main()
