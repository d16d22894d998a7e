"""Loads a running consortium through its HTTP API and records a history.

The output directory gets requests*.jsonl and one OPERATOR.export per operator that serves one.
"""

import asyncio
import contextlib
import dataclasses
import itertools
import multiprocessing
import random
import resource
import signal
import time
import tomllib
import uuid
from pathlib import Path
from typing import Any, BinaryIO

from tests.history.export import decode_payload, write_export
from tests.history.read_bursts import run_read_bursts
from tests.history.residents import run_residents
from tests.history.session import EMPTY_FILTER_JOB_NAME, OK, Response, Session

# This file grows by one byte per job read sent. The log has a read only once it has ended.
READ_COUNTER_NAME = "read-counter"
_RECOVERY_TIMEOUT_SECONDS = 120.0
_RETRY_DELAY_SECONDS = 0.25
# Each read of a backlog opens a connection, whose handshake makes the next backlog longer.
_MAX_READ_BACKLOG_SECONDS = 0.25
_ACTIVE_STATES = ("running", "paused")
_READINESS_INTERVAL_SECONDS = 0.1
_DICTIONARY_INTERVAL_SECONDS = 0.5
_TABULATION_INTERVAL_SECONDS = 15.0
# With a fit, these exceed the quota of 4 started jobs.
_TABULATIONS = (("all", "0 > 1"), ("estimation", None), ("holdout", None), ("all", None))


@dataclasses.dataclass(frozen=True)
class Workload:
    """One fit runs for each of iteration_counts. offline_fraction is the cluster's.

    has_tabulations needs 500 residents in each half of the population. outage_percent replaces
    both outage limits of the fits. Tabulations keep the default limits.
    """

    model_text: str
    purpose: str = "planning"
    epsilon: float = 1.0
    iteration_counts: tuple[int | None, ...] = (None,)
    reads_per_second: float = 200.0
    burst_size: int = 50
    read_burst_size: int = 0
    outage_percent: int | None = None
    offline_fraction: float = 0.03
    has_tabulations: bool = False
    seed: int = 0


async def record_history(
    config_path: Path, output_directory: Path, workload: Workload, duration_seconds: float
) -> None:
    """Record for duration_seconds, or until SIGINT or SIGTERM; then wait for a step and export."""
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    output_directory.mkdir(parents=True, exist_ok=True)
    clock_offset = time.time() - time.monotonic()
    async with Session(config_path, output_directory / "requests.jsonl", clock_offset) as session:
        session.write_line(
            kind="header",
            format_version=1,
            ledger_id=session.ledger_id,
            operators=list(session.addresses),
            offline_fraction=workload.offline_fraction,
        )
        read_counter = session.enter_context(
            (output_directory / READ_COUNTER_NAME).open("xb", buffering=0)
        )
        await _Recorder(session, workload, read_counter).run_workload(
            config_path, output_directory / "requests-residents.jsonl", duration_seconds
        )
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
    def __init__(self, session: Session, workload: Workload, read_counter: BinaryIO) -> None:
        self._session, self._workload, self._read_counter = session, workload, read_counter
        self._generator = random.Random(workload.seed)
        self._operators = list(session.addresses)
        self._stop_event = asyncio.Event()
        # The latest step and the end of each job whose submission was confirmed.
        self._steps: dict[str, int] = {}
        self._ended: dict[str, asyncio.Event] = {}

    async def run_workload(
        self, config_path: Path, resident_log_path: Path, duration_seconds: float
    ) -> None:
        session, workload, loop = self._session, self._workload, asyncio.get_running_loop()
        stop_requested = asyncio.Event()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            loop.add_signal_handler(signal_number, stop_requested.set)
        context = multiprocessing.get_context("spawn")
        stop_reader, stop_writer = context.Pipe(duplex=False)
        session_arguments = (config_path, resident_log_path, session.clock_offset)
        rules = await self._download_rules()
        residents = context.Process(
            target=run_residents,
            args=(session_arguments, rules, workload.burst_size, workload.seed, stop_reader),
        )
        processes = [residents]
        if workload.read_burst_size:
            log_path = resident_log_path.with_stem("requests-bursts")
            arguments = (config_path, log_path, session.clock_offset), workload.read_burst_size
            processes.append(
                context.Process(target=run_read_bursts, args=(*arguments, stop_reader))
            )
        for process in processes:
            process.start()
        loop.call_later(duration_seconds, stop_requested.set)
        operators = itertools.cycle(self._operators)
        async with asyncio.TaskGroup() as tasks:
            with stop_writer:
                for iteration_count in workload.iteration_counts:
                    tasks.create_task(self._submit_fits(iteration_count))
                if workload.has_tabulations:
                    tasks.create_task(self._submit_tabulations())
                for schedule in (
                    (lambda: self._read_job(next(operators)), 1 / workload.reads_per_second),
                    (self._read_readiness, _READINESS_INTERVAL_SECONDS),
                    (self._revise_dictionary, _DICTIONARY_INTERVAL_SECONDS),
                ):
                    tasks.create_task(
                        session.start_periodically(
                            *schedule, 1, self._stop_event, _MAX_READ_BACKLOG_SECONDS
                        )
                    )
                await stop_requested.wait()
                session.write_line(kind="stop", time=session.read_clock())
                await self._wait_for_steps()
            self._stop_event.set()
            for ended in self._ended.values():
                ended.set()
        for process in processes:
            await asyncio.to_thread(process.join)
            assert process.exitcode == 0, f"{process.name} ended with {process.exitcode=}"
        for job_id in self._steps:
            await self._finish_job(job_id)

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

    async def _submit_fits(self, iteration_count: int | None) -> None:
        workload = self._workload
        task = {"kind": "fit", "model": workload.model_text, "iterations": iteration_count}
        fields = {"task": task, "epsilon": workload.epsilon}
        if (percent := workload.outage_percent) is not None:
            fields |= {"outage_limit_percent": percent, "outage_tolerance_percent": percent}
        while not self._stop_event.is_set():
            if not await self._run_job(**fields):
                return

    async def _submit_tabulations(self) -> None:
        choice_column = tomllib.loads(self._workload.model_text)["choice"]
        task = {"kind": "tabulate", "tables": [f"share {choice_column}"]}
        while not self._stop_event.is_set():
            async with asyncio.TaskGroup() as jobs:
                for sample, trip_filter in _TABULATIONS:
                    name = EMPTY_FILTER_JOB_NAME if trip_filter else ""
                    fields = {"task": task | {"filter": trip_filter}, "sample": sample}
                    jobs.create_task(self._run_job(**fields, name=name, epsilon=0.1))
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._stop_event.wait(), _TABULATION_INTERVAL_SECONDS)

    async def _run_job(self, **fields: Any) -> bool:
        """Submit a job and wait for its end. Return whether the submission was confirmed."""
        job_id = uuid.uuid4().hex
        document = {"job_id": job_id, "purpose": self._workload.purpose, **fields}
        response = await self._retry_request("/v1/jobs", document, "submit", job_id)
        if response.outcome != OK:
            return False
        self._steps[job_id], self._ended[job_id] = 0, asyncio.Event()
        if not self._stop_event.is_set():
            await self._ended[job_id].wait()
        return True

    async def _send_once(self, role: str, path: str, kind: str, document: Any = None) -> Response:
        operator = self._generator.choice(self._operators)
        return await self._session.send_request(role, operator, path, document, kind=kind)

    async def _read_readiness(self) -> None:
        await self._send_once("public", "/readyz", "ready")

    async def _revise_dictionary(self) -> None:
        """Read the dictionary, and sometimes publish it with another description."""
        response = await self._send_once("public", "/v1/dictionary", "dictionary")
        if response.outcome == OK and self._generator.random() < 0.2:
            dictionary = response.body["dictionary"]
            dictionary["columns"][0]["description"] = uuid.uuid4().hex
            document = {"replaces_version": response.body["version"], "dictionary": dictionary}
            await self._send_once("administrator", "/v1/admin/dictionary", "publish", document)

    async def _read_job(self, operator: str) -> None:
        if not self._steps:
            return
        job_ids = self._list_active_jobs()
        if not job_ids or self._generator.random() < 0.02:
            job_ids = list(self._steps)
        job_id = self._generator.choice(job_ids)
        self._read_counter.write(b".")
        response = await self._session.send_request(
            "researcher", operator, f"/v1/jobs/{job_id}", kind="read", job_id=job_id
        )
        if response.outcome == OK:
            self._steps[job_id] = max(self._steps[job_id], response.body["step"])
            if response.body["state"] not in _ACTIVE_STATES:
                self._ended[job_id].set()

    async def _wait_for_steps(self) -> None:
        """Give the search time to resume, which the checker requires."""
        expected_count = sum(self._steps.values()) + 2 * len(self._workload.iteration_counts) + 1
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
            if self._stop_event.is_set():
                deadline = deadline or self._session.read_clock() + _RECOVERY_TIMEOUT_SECONDS / 10
            is_late = deadline is not None and self._session.read_clock() > deadline
            if response.outcome not in retried or is_late:
                return response
            await asyncio.sleep(_RETRY_DELAY_SECONDS)
