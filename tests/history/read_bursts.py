"""Bursts of simultaneous reads of a job, each read on a new connection.

They run in a process of their own, so that their handshakes delay no other recorded request.
"""

import asyncio
import itertools
from multiprocessing.connection import Connection
from pathlib import Path

import uvloop

from tests.history.session import OK, Session, create_stop_event

# Coprime with the interval of the revocations' bursts, so that some bursts coincide.
_BURST_INTERVAL_SECONDS = 7.0


def run_read_bursts(
    session_arguments: tuple[Path, Path, float], burst_size: int, stop_pipe: Connection
) -> None:
    """Send each burst to the next operator, until stop_pipe's other end closes."""

    async def run_schedule() -> None:
        async with Session(*session_arguments) as session:
            operators = itertools.cycle(session.addresses)
            await session.start_periodically(
                lambda: _send_burst(session, next(operators), burst_size),
                _BURST_INTERVAL_SECONDS,
                1,
                create_stop_event(stop_pipe),
            )

    uvloop.run(run_schedule())


async def _send_burst(session: Session, operator: str, burst_size: int) -> None:
    response = await session.send_request("researcher", operator, "/v1/jobs", kind="list")
    if response.outcome != OK or not response.body["jobs"]:
        return
    job_id = max(response.body["jobs"], key=lambda job: job["state"] == "running")["job_id"]
    async with asyncio.TaskGroup() as requests:
        for _ in range(burst_size):
            requests.create_task(
                session.send_request(
                    "burst_reader", operator, f"/v1/jobs/{job_id}", kind="read", job_id=job_id
                )
            )
