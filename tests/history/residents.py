"""Residents who revoke, read their record and grant again, each with the resident's own key.

They run in a process of their own. While an operator is paused, the researcher's reads open
hundreds of TLS connections, which on a shared event loop would delay the timed revocations.
"""

import asyncio
import base64
import contextlib
import hmac
import itertools
import json
import os
import random
import uuid
from collections.abc import Coroutine
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import uvloop
from nacl.signing import SigningKey

from tests.history.session import NO_ANSWER, NOT_SENT, OK, Response, Session, create_stop_event

_HEDGE_DELAY_SECONDS = 0.4
_NICENESS = -10
_MAX_RESIDENT_COUNT = 2000
_STATUS_INTERVAL_SECONDS = 0.2
_RECORD_READ_INTERVAL_SECONDS = 0.1
_PAGED_READ_INTERVAL_SECONDS = 0.5
_PAGE_JOB_COUNTS = (1, 3, 10, 20)
_SINGLE_REVOCATION_INTERVAL_SECONDS = 0.25
_BURST_INTERVAL_SECONDS = 5.0


def run_residents(
    session_arguments: tuple[Path, Path, float],
    rules: dict[str, dict],
    burst_size: int,
    seed: int,
    stop_pipe: Connection,
) -> None:
    """Act as residents, and poll each operator's status, until stop_pipe's other end closes."""

    async def run_schedules() -> None:
        stop_event = create_stop_event(stop_pipe)
        async with Session(*session_arguments) as session:
            residents = _Residents(session, rules, random.Random(seed), stop_event)
            operators = itertools.cycle(session.addresses)

            def read_status() -> Coroutine:
                return session.send_request("public", next(operators), "/v1/status", kind="status")

            schedules = [
                (read_status, _STATUS_INTERVAL_SECONDS, len(session.addresses)),
                (residents.read_random_record, _RECORD_READ_INTERVAL_SECONDS, 1),
                (residents.read_record_pages, _PAGED_READ_INTERVAL_SECONDS, 1),
                (residents.change_consent, _SINGLE_REVOCATION_INTERVAL_SECONDS, 1),
                (residents.change_consent, _BURST_INTERVAL_SECONDS, burst_size),
            ]
            await asyncio.gather(
                *(session.start_periodically(*schedule, stop_event) for schedule in schedules)
            )

    # A session of its own has its own share of the CPU, and gets no SIGINT from the terminal.
    os.setsid()
    # Time spent waiting for a core would be recorded as the operators' latency.
    with contextlib.suppress(OSError):  # Raising the priority needs privileges.
        os.setpriority(os.PRIO_PROCESS, 0, _NICENESS)
        Path("/proc/self/autogroup").write_text(str(_NICENESS))
    uvloop.run(run_schedules())


class _Residents:
    """Acts for at most a fifth of the population, so that cohorts stay large enough."""

    def __init__(
        self,
        session: Session,
        rules: dict[str, dict],
        generator: random.Random,
        stop_event: asyncio.Event,
    ) -> None:
        """rules holds the enrolled rule of every resident, by identifier."""
        self._session, self._rules, self._generator = session, rules, generator
        self._stop_event = stop_event
        self._all_ids = sorted(rules)
        self._active_ids = generator.sample(
            self._all_ids, min(_MAX_RESIDENT_COUNT, len(rules) // 5)
        )

    async def read_random_record(self) -> None:
        population = self._generator.choice([self._all_ids, self._active_ids])
        await self._read_record(self._generator.choice(population))

    async def read_record_pages(self) -> None:
        """Read one record from its latest jobs to its first, each page at a random operator."""
        resident_id = self._generator.choice(self._active_ids)
        query = {"job_count": self._generator.choice(_PAGE_JOB_COUNTS)}
        while (page := await self._read_record(resident_id, **query)) and page["earlier_job_count"]:
            if self._stop_event.is_set():
                return
            query["earlier_job_count"] = page["earlier_job_count"]

    async def change_consent(self) -> None:
        """Revoke for one resident. Two calls may pick the same resident, and then they race."""
        generator = self._generator
        resident_id = generator.choice(self._active_ids)
        await self._revoke_consent(resident_id)
        record = await self._read_record(resident_id)
        await asyncio.sleep(generator.uniform(0, 4))
        if record is None or self._stop_event.is_set() or generator.random() < 0.3:
            return
        rule, version = dict(self._rules[resident_id]), record["version"]
        variant = generator.random()
        if variant < 0.3:  # The allowance runs out during a job, which must refuse the resident.
            rule["epsilon_allowance"] = record["epsilon_spent"] * generator.uniform(0.9, 1.05)
        elif variant < 0.4:
            rule["expires_at_ms"] = round(1000 * (self._session.read_clock() + 2))
        elif variant < 0.5:
            rule[generator.choice(["purposes", "institutions", "columns"])] = ["other"]
        elif variant < 0.6:  # A delayed grant, which must not undo the revocation.
            version -= 1
        message = {
            "action": "grant",
            "request_id": uuid.uuid4().hex,
            "ledger_id": self._session.ledger_id,
            "replaces_version": version,
            "rule": rule,
        }
        await self._send_message("grant", resident_id, message)
        await self._read_record(resident_id)

    async def _revoke_consent(self, resident_id: str) -> None:
        """Try further operators until one answers.

        Half of the revocations keep one request_id, which must take effect once. The others give
        each attempt its own, so that every single `refused` can be checked against the ledger.
        """
        generator, revocation_id = self._generator, uuid.uuid4().hex
        has_shared_id = generator.random() < 0.5
        operators = generator.sample(list(self._session.addresses), len(self._session.addresses))
        answered = asyncio.Event()

        async def send_attempt(operator: str) -> None:
            request_id = revocation_id if has_shared_id else uuid.uuid4().hex
            message = {"action": "revoke", "request_id": request_id}
            response = await self._send_message(
                "revoke", resident_id, message, operator, revocation_id=revocation_id
            )
            if response.outcome not in (NOT_SENT, NO_ANSWER):
                answered.set()

        async with asyncio.TaskGroup() as attempts:
            for operator in operators:
                attempt = attempts.create_task(send_attempt(operator))
                await asyncio.wait([attempt], timeout=_HEDGE_DELAY_SECONDS)
                if answered.is_set():
                    break
        if has_shared_id and generator.random() < 0.2:
            await send_attempt(generator.choice(operators))

    async def _read_record(self, resident_id: str, **query: int) -> dict[str, Any] | None:
        message = {"action": "read", "time_ms": round(1000 * self._session.read_clock())}
        response = await self._send_message("record", resident_id, message, **query)
        return json.loads(response.body["statement"]) if response.outcome == OK else None

    async def _send_message(
        self, kind: str, resident_id: str, message: dict, operator: str = "", **context: Any
    ) -> Response:
        key = SigningKey(hmac.digest(self._session.resident_secret, resident_id.encode(), "sha256"))
        encoded = json.dumps(message).encode()
        fields = {
            "public_key": bytes(key.verify_key),
            "message": encoded,
            "signature": key.sign(encoded).signature,
        }
        query = f"?{urlencode(context)}" if kind == "record" and context else ""
        return await self._session.send_request(
            "revoker" if kind == "revoke" else "public",
            operator or self._generator.choice(list(self._session.addresses)),
            f"/v1/resident/{kind}{query}",
            {name: base64.b64encode(value).decode() for name, value in fields.items()},
            kind=kind,
            public_key=fields["public_key"].hex(),
            request_id=message.get("request_id"),
            **context,
        )
