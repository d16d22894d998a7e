"""A recorded history in memory, and the violations found in it."""

import collections
import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

from tests.history.export import Entry, read_export
from tests.history.session import NO_ANSWER, NOT_SENT, OK


@dataclass(slots=True)
class Request:
    """Times are seconds on the recorder's clock. A receipt's body is its statement."""

    kind: str
    operator: str
    start: float
    end: float
    outcome: str
    body: Any
    job_id: str | None = None
    public_key: str | None = None
    request_id: str | None = None
    revocation_id: str | None = None
    job_count: int | None = None
    earlier_job_count: int | None = None
    # The part of end - start in which the sender's own event loop lagged. No check subtracts it.
    recorder_lag_seconds: float = 0.0

    @property
    def is_answered(self) -> bool:
        return self.outcome not in (NOT_SENT, NO_ANSWER)

    def __str__(self) -> str:
        return f"{self.kind} at {self.operator} from {self.start:.3f} to {self.end:.3f}"


@dataclass
class History:
    """stop_time is when faults had ended. faults is empty unless the local driver wrote it."""

    directory: Path
    ledger_id: str
    operators: list[str]
    offline_fraction: float
    stop_time: float
    max_recorder_lag_seconds: float
    requests: list[Request]
    exports: dict[str, list[Entry]]
    faults: list[dict[str, Any]]

    @classmethod
    def load(cls, directory: Path) -> Self:
        header, requests, stop_time, lags = {}, [], float("inf"), [0.0]
        for path in directory.glob("requests*.jsonl"):
            bodies, lag_intervals, first_index = [], [], len(requests)
            for line in _read_lines(path):
                match line:
                    case {"kind": "header", "format_version": 1}:
                        header = line
                    case {"kind": "body", "body": {"statement": statement}}:
                        bodies.append(json.loads(statement))
                    case {"kind": "body"}:
                        bodies.append(line["body"])
                    case {"kind": "stop"}:
                        stop_time = line["time"]
                    case {"kind": "lag"}:
                        lags.append(line["seconds"])
                        lag_intervals.append((line["start"], line["start"] + line["seconds"]))
                    case _:
                        requests.append(Request(body=bodies[line.pop("body_id")], **line))
            lag_intervals.sort()
            for request in requests[first_index:]:
                if request.kind == "revoke":
                    request.recorder_lag_seconds = _measure_overlap(request, lag_intervals)
        faults_path = directory / "faults.jsonl"
        return cls(
            directory,
            header["ledger_id"],
            header["operators"],
            header["offline_fraction"],
            stop_time,
            max(lags),
            sorted(requests, key=lambda request: request.start),
            {path.stem: read_export(path) for path in sorted(directory.glob("*.export"))},
            _read_lines(faults_path) if faults_path.exists() else [],
        )

    @property
    def ledger(self) -> list[Entry]:
        return max(self.exports.values(), key=len, default=[])

    def select_requests(self, *kinds: str) -> list[Request]:
        return [request for request in self.requests if request.kind in kinds]

    def select_successes(self, *kinds: str) -> list[Request]:
        return [request for request in self.select_requests(*kinds) if request.outcome == OK]


class Violations(collections.defaultdict[str, list[str]]):
    """Messages by code. A code starts with its promise, as in "P5.stale"."""

    def __init__(self) -> None:
        super().__init__(list)

    def require(self, condition: object, code: str, message: str) -> bool:
        if not condition:
            self[code].append(message)
        return bool(condition)


def _measure_overlap(request: Request, intervals: list[tuple[float, float]]) -> float:
    """Return the seconds of request that lie in the union of the sorted intervals."""
    total_seconds, position = 0.0, request.start
    for start, end in intervals:
        total_seconds += max(0, min(end, request.end) - max(start, position))
        position = max(position, end)
    return total_seconds


def _read_lines(path: Path) -> list[dict[str, Any]]:
    with path.open() as file:
        return [json.loads(line) for line in file]
