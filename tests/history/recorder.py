"""Loads a running consortium through its HTTP API and records a history.

The output directory gets requests.jsonl and one OPERATOR.export per operator that serves one.
"""

import asyncio
import contextlib
import dataclasses
import itertools
import random
import resource
import signal
import uuid
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

from tests.history.export import decode_payload, write_export
from tests.history.residents import Residents
from tests.history.session import OK, Response, Session

_STATUS_INTERVAL_SECONDS = 0.2
_RECORD_READS_PER_SECOND = 10
_TRICKLE_REVOCATIONS_PER_SECOND = 4
_BURST_INTERVAL_SECONDS = 5.0
_RECOVERY_TIMEOUT_SECONDS = 120.0
_RETRY_DELAY_SECONDS = 0.25
_ACTIVE_STATES = ("running", "paused")


@dataclasses.dataclass(frozen=True)
class Workload:
    """job_count fits run at any time. offline_fraction is the cluster's, for the checker."""

    model_text: str
    purpose: str = "planning"
    epsilon: float = 1.0
    iteration_count: int | None = None
    job_count: int = 1
    reads_per_second: float = 200.0
    burst_size: int = 50
    offline_fraction: float = 0.03
    seed: int = 0


async def record_history(
    config_path: Path, output_directory: Path, workload: Workload, duration_seconds: float
) -> None:
    """Record for duration_seconds, or until SIGINT or SIGTERM; then wait for a step and export."""
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    output_directory.mkdir(parents=True, exist_ok=True)
    with (output_directory / "requests.jsonl").open("x", buffering=1) as log:
        async with Session(config_path, log) as session:
            session.write_line(
                kind="header",
                format_version=1,
                ledger_id=session.ledger_id,
                operators=list(session.addresses),
                offline_fraction=workload.offline_fraction,
            )
            await _Recorder(session, workload).run_workload(duration_seconds)
            await asyncio.gather(
                *(_export_ledger(session, name, output_directory) for name in session.addresses)
            )


async def _export_ledger(session: Session, operator: str, output_directory: Path) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_RECOVERY_TIMEOUT_SECONDS):
            while not (ledger := await session.download_ledger(operator)):
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
        write_export(output_directory / f"{operator}.export", *ledger)


class _Recorder:
    def __init__(self, session: Session, workload: Workload) -> None:
        self._session, self._workload = session, workload
        self._generator = random.Random(workload.seed)
        self._operators = list(session.addresses)
        self._is_stopping = asyncio.Event()
        self._tasks = asyncio.TaskGroup()
        # The latest step and the end of each job whose submission was confirmed.
        self._steps: dict[str, int] = {}
        self._ended: dict[str, asyncio.Event] = {}

    async def run_workload(self, duration_seconds: float) -> None:
        session, workload, loop = self._session, self._workload, asyncio.get_running_loop()
        residents = Residents(session, await self._download_rules(), self._generator)
        stop_requested = asyncio.Event()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            loop.add_signal_handler(signal_number, stop_requested.set)
        loop.call_later(duration_seconds, stop_requested.set)
        read_targets, status_targets = (itertools.cycle(self._operators) for _ in range(2))

        def change_consent() -> Coroutine:
            return residents.change_consent(self._is_stopping)

        def read_status() -> Coroutine:
            operator = next(status_targets)
            return session.send_request("public", operator, "/v1/status", kind="status")

        schedules = [
            (1 / workload.reads_per_second, 1, lambda: self._read_job(next(read_targets))),
            (_STATUS_INTERVAL_SECONDS, len(self._operators), read_status),
            (1 / _RECORD_READS_PER_SECOND, 1, residents.read_random_record),
            (1 / _TRICKLE_REVOCATIONS_PER_SECOND, 1, change_consent),
            (_BURST_INTERVAL_SECONDS, workload.burst_size, change_consent),
        ]
        async with self._tasks as tasks:
            submitters = [tasks.create_task(self._submit_fits()) for _ in range(workload.job_count)]
            for schedule in schedules:
                tasks.create_task(self._start_periodically(*schedule))
            await stop_requested.wait()
            session.write_line(kind="stop", time=session.read_clock())
            await self._wait_for_steps()
            self._is_stopping.set()
            for job_id in self._list_active_jobs():
                self._ended[job_id].set()
            await asyncio.wait(submitters)
        for job_id in self._steps:
            await self._finish_job(job_id)

    async def _start_periodically(
        self, interval_seconds: float, count: int, create_request: Callable[[], Coroutine]
    ) -> None:
        """An open loop: a slow operator does not lower the rate."""
        due_time = self._session.read_clock()
        while not self._is_stopping.is_set():
            while self._session.read_clock() >= due_time:
                due_time += interval_seconds
                for _ in range(count):
                    self._tasks.create_task(create_request())
            await asyncio.sleep(min(_STATUS_INTERVAL_SECONDS, interval_seconds) / 2)

    async def _download_rules(self) -> dict[str, dict]:
        async with asyncio.timeout(_RECOVERY_TIMEOUT_SECONDS):
            for operator in itertools.cycle(self._operators):
                if ledger := await self._session.download_ledger(operator):
                    break
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
        rules = {}
        for row in ledger[1]:
            if (payload := decode_payload(row[2])).kind == "NodeSigned":
                batch = decode_payload(payload.message)
                if batch.kind == "ResidentsEnrolled":
                    for resident_id, index in zip(
                        batch.resident_ids, batch.rule_indices, strict=True
                    ):
                        rules[resident_id] = batch.rules[index]
        return rules

    def _list_active_jobs(self) -> list[str]:
        return [job_id for job_id, ended in self._ended.items() if not ended.is_set()]

    async def _submit_fits(self) -> None:
        workload = self._workload
        while not self._is_stopping.is_set():
            job_id = uuid.uuid4().hex
            document = {
                "job_id": job_id,
                "purpose": workload.purpose,
                "epsilon": workload.epsilon,
                "task": {
                    "kind": "fit",
                    "model": workload.model_text,
                    "iterations": workload.iteration_count,
                },
            }
            response = await self._retry_request("/v1/jobs", document, "submit", job_id)
            if response.outcome != OK:
                return
            self._steps[job_id], self._ended[job_id] = 0, asyncio.Event()
            if not self._is_stopping.is_set():
                await self._ended[job_id].wait()

    async def _read_job(self, operator: str) -> None:
        if not self._steps:
            return
        job_ids = self._list_active_jobs()
        if not job_ids or self._generator.random() < 0.02:
            job_ids = list(self._steps)
        job_id = self._generator.choice(job_ids)
        response = await self._session.send_request(
            "researcher", operator, f"/v1/jobs/{job_id}", kind="read", job_id=job_id
        )
        if response.outcome == OK:
            self._steps[job_id] = max(self._steps[job_id], response.body["step"])
            if response.body["state"] not in _ACTIVE_STATES:
                self._ended[job_id].set()

    async def _wait_for_steps(self) -> None:
        """Give the search time to resume, which the checker requires."""
        expected_count = sum(self._steps.values()) + 2 * self._workload.job_count + 1
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_RECOVERY_TIMEOUT_SECONDS):
                while sum(self._steps.values()) < expected_count:
                    await asyncio.sleep(0.05)

    async def _finish_job(self, job_id: str) -> None:
        """Cancel the job if it is active, and read its whole trajectory."""
        await self._retry_request(f"/v1/jobs/{job_id}/cancel", {"job": job_id}, "cancel", job_id)
        next_step = 1
        while next_step:
            path = f"/v1/jobs/{job_id}/steps?start={next_step}"
            response = await self._retry_request(path, None, "steps", job_id)
            next_step = response.body["next_step"] if response.outcome == OK else None

    async def _retry_request(self, path: str, document: Any, kind: str, job_id: str) -> Response:
        """Repeat a researcher's request until it succeeds or fails for good."""
        retried = ("not_sent", "no_answer", "refused", "unconfirmed", "rate_limited")
        deadline = None
        while True:
            operator = self._generator.choice(self._operators)
            response = await self._session.send_request(
                "researcher", operator, path, document, kind=kind, job_id=job_id
            )
            if self._is_stopping.is_set():
                deadline = deadline or self._session.read_clock() + _RECOVERY_TIMEOUT_SECONDS / 10
            is_late = deadline is not None and self._session.read_clock() > deadline
            if response.outcome not in retried or is_late:
                return response
            await asyncio.sleep(_RETRY_DELAY_SECONDS)
