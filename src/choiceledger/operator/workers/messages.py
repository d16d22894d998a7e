"""The messages between an operator's core and its workers.

A worker handles its messages in order. A result's key identifies the input from which it was
computed, so a late or repeated result is never taken for another.
"""

import hashlib
from dataclasses import dataclass, field
from enum import StrEnum

import numpy as np
from numpy.typing import NDArray

from choiceledger.queries.records import (
    Estimate,
    InlineTask,
    JobContext,
    QueryPlan,
    StepResult,
    StoredTask,
)


class WorkerKind(StrEnum):
    PLANNER = "planner"
    MASK = "mask"


@dataclass(frozen=True)
class PlanKey:
    """step_hash is that of the entry that opened the preceding step, or submitted the job."""

    job_id: str
    step_hash: bytes
    remaining_rho_units: int


@dataclass(frozen=True)
class PlannerStart:
    task: StoredTask | InlineTask
    context: JobContext


@dataclass(frozen=True)
class PlanRequest:
    """Asks for the next plans, after applying update to the planner at previous_step_hash.

    checksum is the released one of a StepResult's sums.
    """

    key: PlanKey
    previous_step_hash: bytes
    update: PlannerStart | StepResult | None
    checksum: int | None = None


@dataclass(frozen=True)
class PlanResult:
    """The preceding step's estimate and the next steps' plans, or the failure of either.

    is_corrupt says that the request's sums failed their checksum, so the planner lacks their step.
    """

    key: PlanKey
    estimate: Estimate | None
    plans: tuple[QueryPlan, ...]
    failure: str
    is_corrupt: bool = False


@dataclass(frozen=True)
class JobEnded:
    job_id: str


@dataclass(frozen=True)
class KeyChanged:
    """Replaces the operator's private key, and discards everything derived from the last."""

    private_key: bytes | None = field(repr=False)


@dataclass(frozen=True)
class SessionsStarted:
    """sealed_keys is by session index. operator_index selects this operator's among them."""

    operator_index: int
    sealed_keys: dict[int, tuple[bytes, ...]]


@dataclass(frozen=True)
class SessionsEnded:
    session_indices: set[int]


@dataclass(frozen=True)
class MaskKey:
    query_hash: bytes
    seal_hash: bytes
    key_indices: tuple[int, ...]


@dataclass(frozen=True)
class MaskRequest:
    """Asks for the sum of the sessions' masks under each of key_indices."""

    query_hash: bytes
    session_indices: NDArray[np.int64]
    key_indices: tuple[int, ...]
    word_count: int

    @property
    def key(self) -> MaskKey:
        seal_hash = compute_seal_hash(self.query_hash, self.session_indices)
        return MaskKey(self.query_hash, seal_hash, self.key_indices)


@dataclass(frozen=True)
class MaskResult:
    """shares is by key index. A share is empty if the key of any session is missing."""

    key: MaskKey
    shares: dict[int, bytes] = field(repr=False)


PlannerMessage = PlanRequest | JobEnded
MaskMessage = MaskRequest | KeyChanged | SessionsStarted | SessionsEnded
WorkerMessage = PlannerMessage | MaskMessage
WorkerResult = PlanResult | MaskResult


def compute_seal_hash(query_hash: bytes, session_indices: NDArray[np.int64]) -> bytes:
    """Hash what a seal fixes about a mask: the query, and the sessions of the sealed nodes."""
    return hashlib.sha256(query_hash + session_indices.tobytes()).digest()
