"""An HTTPS client that logs every request. It shares no code with the product's client.

It sends no checkpoint header and retries nothing, so each operator's answer is judged by itself.
"""

import asyncio
import base64
import contextlib
import json
import math
import ssl
import time
import tomllib
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import aiohttp
from msgspec import msgpack

# Above the 10 s of P3, so that a late answer is recorded as late. The recorder's own lag does not
# count: dropping connections for it would cause more handshakes, and so more lag, without end.
REQUEST_TIMEOUT_SECONDS = 13.0
_LOGGED_LAG_SECONDS = 0.1
OK, NOT_SENT, NO_ANSWER = "ok", "not_sent", "no_answer"
EMPTY_FILTER_JOB_NAME = "empty filter"


@dataclass(frozen=True)
class Response:
    """outcome is OK, NOT_SENT, NO_ANSWER or the operator's error code."""

    outcome: str
    body: Any = None


def create_stop_event(stop_pipe: Connection) -> asyncio.Event:
    """Return an event that is set when stop_pipe's other end closes."""
    stop_event, loop = asyncio.Event(), asyncio.get_running_loop()
    loop.run_in_executor(None, stop_pipe.poll, None).add_done_callback(lambda _: stop_event.set())
    return stop_event


class Session(contextlib.AsyncExitStack):
    """The log has one JSON line per request, and one per distinct response body."""

    def __init__(self, config_path: Path, log_path: Path, clock_offset: float) -> None:
        """clock_offset converts the machine's monotonic clock to Unix time."""
        super().__init__()
        config = tomllib.loads(config_path.read_text())
        self.resident_secret = bytes.fromhex(config["resident_secret"])
        self._directories = {
            role: config_path.parent / config[role] / "credentials"
            for role in ("researcher", "auditor", "administrator")
        }
        profile = json.loads((self._directories["auditor"] / "consortium.json").read_text())
        self.ledger_id = profile["genesis_hash"]
        self.addresses = {name: address for name, _, address in profile["operators"]}
        self._log = self.enter_context(log_path.open("x", buffering=1))
        self._body_ids: dict[str, int] = {}
        self.clock_offset = clock_offset
        self._clients = {
            **{role: self._create_client(role) for role in self._directories},
            "public": self._create_client(None),
            "burst_reader": self._create_client("researcher", force_close=True),
            # A new connection each time tells a request that was not sent from one that was lost.
            "revoker": self._create_client(None, force_close=True),
        }
        self._timeouts: set[asyncio.Timeout] = set()
        self._measure_lag(self.read_clock())
        self.callback(lambda: self._lag_timer.cancel())

    def _measure_lag(self, due_time: float) -> None:
        """Lag of this event loop inflates every recorded latency, so it is logged too."""
        now, interval_seconds = self.read_clock(), _LOGGED_LAG_SECONDS / 2
        if (lag_seconds := now - due_time) > _LOGGED_LAG_SECONDS:
            self.write_line(kind="lag", start=due_time, seconds=lag_seconds)
            for timeout in self._timeouts:
                if not timeout.expired():
                    timeout.reschedule(timeout.when() + lag_seconds)
        self._lag_timer = asyncio.get_running_loop().call_later(
            interval_seconds, self._measure_lag, now + interval_seconds
        )

    def read_clock(self) -> float:
        return time.monotonic() + self.clock_offset

    def write_line(self, **fields: Any) -> None:
        self._log.write(json.dumps(fields) + "\n")

    async def start_periodically(
        self,
        create_request: Callable[[], Coroutine],
        interval_seconds: float,
        count: int,
        stop_event: asyncio.Event,
        max_backlog_seconds: float = math.inf,
    ) -> None:
        """Start count requests per interval, however slowly they are answered.

        Those that this event loop's own lag makes over max_backlog_seconds late are skipped.
        """
        due_time = self.read_clock()
        async with asyncio.TaskGroup() as requests:
            while not stop_event.is_set():
                now = self.read_clock()
                due_time = max(due_time, now - max_backlog_seconds)
                while now >= due_time:
                    due_time += interval_seconds
                    for _ in range(count):
                        requests.create_task(create_request())
                await asyncio.sleep(min(_LOGGED_LAG_SECONDS, interval_seconds) / 2)

    async def send_request(
        self, role: str, operator: str, path: str, document: Any = None, **context: Any
    ) -> Response:
        """GET, or POST if document is given. context has `kind` and what the checker needs."""
        start, text = self.read_clock(), ""
        try:
            status, content = await self._fetch(role, operator, path, document)
            text = content.decode()
            body = json.loads(text)
            response = Response(OK if status == 200 else body["error"]["code"], body)
        except aiohttp.ClientConnectorError:
            response = Response(NOT_SENT)
        except (aiohttp.ClientError, OSError):
            response = Response(NO_ANSWER)
        end = self.read_clock()
        if text not in self._body_ids:
            self._body_ids[text] = len(self._body_ids)
            self.write_line(kind="body", body=response.body)
        self.write_line(
            **context,
            operator=operator,
            start=start,
            end=end,
            outcome=response.outcome,
            body_id=self._body_ids[text],
        )
        return response

    async def download_ledger(self, operator: str) -> tuple[dict[str, Any], list[list[Any]]] | None:
        """Return the head and entries from operator alone, or None if it does not serve them."""
        response = await self.send_request("auditor", operator, "/v1/audit/head", kind="head")
        if response.outcome != OK:
            return None
        head = {
            name: value if name == "index" else base64.b64decode(value)
            for name, value in response.body.items()
        }
        rows: list[list[Any]] = []
        while len(rows) < head["index"]:
            path = f"/v1/audit/entries?start={len(rows) + 1}&stop={head['index'] + 1}"
            try:
                status, content = await self._fetch("auditor", operator, path, None)
            except (aiohttp.ClientError, OSError):
                return None
            if status != 200:
                return None
            rows += await asyncio.to_thread(msgpack.decode, content)
        return head, rows

    async def _fetch(self, role: str, operator: str, path: str, document: Any) -> tuple[int, bytes]:
        method, url = "POST" if document else "GET", f"https://{self.addresses[operator]}{path}"
        async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS) as timeout:
            self._timeouts.add(timeout)
            try:
                async with self._clients[role].request(method, url, json=document) as response:
                    return response.status, await response.read()
            finally:
                self._timeouts.remove(timeout)

    def _create_client(self, role: str | None, force_close: bool = False) -> aiohttp.ClientSession:
        context = ssl.create_default_context(cafile=self._directories["auditor"] / "authority.pem")
        if role:
            context.load_cert_chain(self._directories[role] / "identity.pem")
        client = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=context, limit=0, force_close=force_close),
            timeout=aiohttp.ClientTimeout(),
        )
        self.push_async_callback(client.close)
        return client
