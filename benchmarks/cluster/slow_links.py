"""Times a query's last answer over the slow community links of 2,000 nodes, with real TCP.

    unshare --map-root-user --net python -m benchmarks.cluster.slow_links

It needs Linux. A TUN device in that private network delays and drops packets, and returns each with
its addresses swapped. The third byte of the address that a node dials selects its class.
"""

import asyncio
import fcntl
import json
import multiprocessing
import os
import random
import struct
import subprocess
import tempfile
from collections import defaultdict, deque
from pathlib import Path

import click
import numpy as np
import uvloop

from choiceledger.base.runtime import run_periodically
from choiceledger.consensus.entries import Member
from choiceledger.consortium import create_consortium
from choiceledger.protocol.presence import HEARTBEAT_INTERVAL_MS
from choiceledger.simulation.local.link_profiles import LINK_PROFILES
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Role
from choiceledger.transport.links import maintain_link, serve_links
from choiceledger.transport.mirrors import MirrorClient, MirrorServer

LINK_CLASSES = LINK_PROFILES["community"]
SLOW_CLASS_INDICES = (2, 3)
CONSORTIUM_SIZE = 2000
PORT = 7000
QUERY_BYTES, HEARTBEAT_BYTES = 7500, 90
COMPUTE_SECONDS = OPERATOR_SECONDS = 0.1
CONNECT_SECONDS = 8
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


def create_device(mtu, congestion_control):
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"links", IFF_TUN_NO_PI))
    for arguments in (
        f"link set links mtu {mtu} txqueuelen 20000 up",
        "address add 10.0.0.1/32 dev links",
        f"route add 10.0.0.0/16 dev links congctl {congestion_control}",
    ):
        subprocess.run(["ip", *arguments.split()], check=True)
    return device


async def reflect_packets(device):
    loop, queues = asyncio.get_running_loop(), defaultdict(deque)
    transmitted_times, delivered_times = defaultdict(float), defaultdict(float)

    def reflect_packet():
        packet = os.read(device, 2**16)
        source, target, ports = packet[12:16], packet[16:20], packet[20:24]
        if packet[0] >> 4 != 4:
            return
        link, direction = LINK_CLASSES[target[2]], (target, ports[:2] == PORT.to_bytes(2))
        if random.random() < link.loss_probability:
            return
        duration = 8e-6 * len(packet) / link.megabits_per_second
        transmitted_times[direction] = max(transmitted_times[direction], loop.time()) + duration
        delay = (link.round_trip_ms + link.jitter_ms * random.random()) / 2000
        delivered_times[ports] = max(delivered_times[ports], transmitted_times[direction] + delay)
        queues[ports].append(packet[:12] + target + source + packet[20:])
        loop.call_at(delivered_times[ports], lambda: os.write(device, queues[ports].popleft()))

    loop.add_reader(device, reflect_packet)
    await asyncio.Event().wait()


class Endpoint:
    """Passes each frame except heartbeats to receive_message."""

    def __init__(self, receive_message):
        self.links, self._receive_message = set(), receive_message
        self.handle_connect, self.handle_disconnect = self.links.add, self.links.remove

    def handle_frame(self, link, frame):
        if len(frame) != HEARTBEAT_BYTES:
            self._receive_message(link)

    def send_frames(self, byte_count=HEARTBEAT_BYTES):
        for link in self.links:
            link.send(bytes(byte_count))


async def run_node(credentials, address, answer_bytes):
    loop = asyncio.get_running_loop()
    node = Endpoint(lambda link: loop.call_later(COMPUTE_SECONDS, link.send, bytes(answer_bytes)))
    await asyncio.sleep(random.random())
    await asyncio.gather(
        maintain_link([address], credentials, Role.RELAY, MirrorClient(credentials, node)),
        run_periodically(HEARTBEAT_INTERVAL_MS, node.send_frames),
    )


async def time_queries(directory, answer_bytes, is_mirrored, query_count):
    """Return the seconds until each answer, with shape (query_count, slow node count)."""
    address, loop = f"10.0.0.1:{PORT}", asyncio.get_running_loop()
    operators = [Member("operator", "unused:1", "unused:2")]
    consortium = create_consortium(directory / "consortium", operators, [address])

    def issue_credentials(role, name):
        consortium.issue_credentials(role, name, directory / name)
        return Credentials.load(directory / name)

    hosts = [
        f"10.0.{class_index}.{index + 1}"
        for class_index in SLOW_CLASS_INDICES
        for index in range(round(CONSORTIUM_SIZE * LINK_CLASSES[class_index].node_share))
    ]
    answer_times, durations = asyncio.Queue(), []
    relay = Endpoint(lambda _: answer_times.put_nowait(loop.time()))
    server = MirrorServer(relay)
    await serve_links(address, issue_credentials(Role.RELAY, "relay"), {Role.NODE}, server)
    tasks = []
    for index, host in enumerate(hosts):
        credentials = issue_credentials(Role.NODE, f"node-{index}")
        tasks.append(asyncio.create_task(run_node(credentials, f"{host}:{PORT}", answer_bytes)))
    while len(relay.links) < len(hosts):
        await asyncio.sleep(1)
    for link in relay.links:
        server.set_mirrored(link.peer.name, is_mirrored)
    await asyncio.sleep(CONNECT_SECONDS)
    for _ in range(query_count):
        start_time = loop.time()
        relay.send_frames(QUERY_BYTES)
        durations.append([await answer_times.get() - start_time for _ in hosts])
        await asyncio.sleep(OPERATOR_SECONDS)
    return np.array(durations)


@click.command(help=__doc__)
@click.option("--mtu", default=1500)
@click.option("--congestion-control", default="cubic")
@click.option("--answer-bytes", type=click.IntRange(HEARTBEAT_BYTES + 1), default=21_000)
@click.option("--mirrors/--no-mirrors", "is_mirrored", default=True)
@click.option("--queries", "query_count", default=60)
def main(mtu, congestion_control, **options):
    device = create_device(mtu, congestion_control)
    multiprocessing.get_context("fork").Process(
        target=lambda: uvloop.run(reflect_packets(device)), daemon=True
    ).start()
    with tempfile.TemporaryDirectory() as directory:
        durations = uvloop.run(time_queries(Path(directory), **options))
    last = durations.max(axis=1)
    result = {
        "median_answer_seconds": np.median(durations),
        "last_answer_seconds": last.mean(),
        "standard_error": last.std(ddof=1) / np.sqrt(len(last)),
    }
    click.echo(json.dumps({name: round(value, 2) for name, value in result.items()}))


if __name__ == "__main__":
    main()
