"""The simulated consortium's fixed inputs: credentials, residents and a small scripted search."""

import datetime
import functools
import hashlib
from dataclasses import dataclass

import numpy as np
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519
from nacl.signing import SigningKey
from numpy.typing import NDArray

from choiceledger.estimation.task import FitTask
from choiceledger.ledger import entries
from choiceledger.node.store.diary_store import StoredResident
from choiceledger.node.store.store_file import Holdings
from choiceledger.privacy.accounting import DEFAULT_DELTA
from choiceledger.privacy.units import QUANTIZED_NORM
from choiceledger.queries.records import Estimate, JobContext, Move, QueryPlan, StepResult
from choiceledger.transport.identity import Identity, Role, create_subject

START_TIME_MS = 1_800_000_000_000
PURPOSE = "planning"
COLUMN_NAMES = ("secret",)
# One large node can be lost without going below the minimum cohort, but not two.
NODE_SIZES = (180, 180, 180, 180, 9, 0)
# The first residents of each node have real keys and sign requests. The next ones have a small
# allowance, another purpose, or a consent that expires during the run.
SIGNER_COUNT = 2
LARGE_EPSILON, SMALL_EPSILON = 1000.0, 1.2
EXPIRY_MS = START_TIME_MS + 6000
# The spare queries pay for void results.
_SPARE_QUERY_COUNT = 3
# The model_text of a job that has several queries in flight.
PIPELINED_MODEL = "pipelined"
# That of a job whose words outnumber the check words, as in a real one.
WIDE_MODEL = "wide"

# Ed25519 signatures are deterministic, so the ledger's hashes depend only on the seed.
_AUTHORITY_KEY = ed25519.Ed25519PrivateKey.from_private_bytes(bytes(32))
_AUTHORITY_SUBJECT = create_subject(Identity(Role.ADMINISTRATOR, "authority"))


def _create_certificate(subject: x509.Name, public_key) -> bytes:
    validity = datetime.datetime(2026, 1, 1), datetime.datetime(2046, 1, 1)
    builder = x509.CertificateBuilder(_AUTHORITY_SUBJECT, subject, public_key, 1, *validity)
    return builder.sign(_AUTHORITY_KEY, None).public_bytes(serialization.Encoding.DER)


@functools.cache
def create_genesis_payload(format_version: int) -> bytes:
    certificate = _create_certificate(_AUTHORITY_SUBJECT, _AUTHORITY_KEY.public_key())
    return entries.encode_entry(
        entries.Genesis(format_version, certificate, DEFAULT_DELTA, b"nonce")
    )


@functools.cache
class NodeSigner:
    def __init__(self, name: str, genesis_hash: bytes) -> None:
        self._key = ec.derive_private_key(int.from_bytes(name.encode()), ec.SECP256R1())
        subject = create_subject(Identity(Role.NODE, name))
        self.certificate_der = _create_certificate(subject, self._key.public_key())
        self.genesis_hash = genesis_hash

    def sign(self, message: bytes) -> bytes:
        return self._key.sign(message, ec.ECDSA(hashes.SHA256(), deterministic_signing=True))


def get_node_name(node_index: int) -> str:
    return f"node-{node_index}"


@functools.cache
def get_signing_key(resident_id: str) -> SigningKey:
    return SigningKey(hashlib.sha256(resident_id.encode()).digest())


@functools.cache
def get_secret(resident_id: str) -> int:
    """Return a resident's whole diary: one number."""
    return int.from_bytes(hashlib.sha256(resident_id.encode()).digest()[:2], signed=True)


@functools.cache
def get_residents(node_index: int) -> tuple[StoredResident, ...]:
    residents = []
    for position in range(NODE_SIZES[node_index]):
        resident_id = f"{node_index}-{position}"
        public_key = hashlib.sha256(resident_id.encode()).digest()
        if position < SIGNER_COUNT:
            public_key = bytes(get_signing_key(resident_id).verify_key)
        residents.append(
            StoredResident(
                resident_id,
                public_key,
                ("marketing",) if position == SIGNER_COUNT else (PURPOSE,),
                SMALL_EPSILON if position == SIGNER_COUNT + 1 else LARGE_EPSILON,
                expires_at_ms=EXPIRY_MS if position == SIGNER_COUNT + 2 else None,
            )
        )
    return tuple(residents)


SIGNER_IDS = [
    resident.resident_id
    for node_index in range(len(NODE_SIZES))
    for resident in get_residents(node_index)[:SIGNER_COUNT]
]


@dataclass(frozen=True)
class Store:
    """The parts of a StoreSnapshot that a node's core reads."""

    import_counter: int
    residents: tuple[StoredResident, ...]
    column_names: tuple[str, ...] = COLUMN_NAMES
    diary_counter: int = 1
    incomplete_rows: tuple[int, ...] = ()

    @functools.cached_property
    def holdings(self) -> Holdings:
        return Holdings([0] * len(self.residents))

    @functools.cached_property
    def trip_counts(self) -> list[int]:
        return [1] * len(self.residents)

    @property
    def lineage(self) -> tuple[tuple[int, int], ...]:
        return ((self.import_counter, self.import_counter),)

    @functools.cached_property
    def diaries(self) -> NDArray[np.int64]:
        return np.array([get_secret(resident.resident_id) for resident in self.residents])


class SecretVectorSource:
    """Integer vectors below the clip norm, so that every released sum has one exact value."""

    def __init__(self, task: FitTask, secrets: NDArray[np.int64]) -> None:
        self._secrets = secrets

    def compute_vectors(self, plan: QueryPlan, rows: NDArray[np.int64]) -> NDArray[np.int64]:
        return np.outer(self._secrets[rows], get_weights(plan))


def get_weights(plan: QueryPlan) -> list[int]:
    return [1, int(plan.get_candidates()[1, 0]) % 7 - 3] * (plan.word_count // 2)


class ScriptedPlanner:
    """Reports the total of every sum that it has seen, which exposes a lost or repeated step.

    A pipelined job proposes all its queries as if every move were accepted. Each fifth may not be.
    """

    def __init__(self, task: FitTask, context: JobContext) -> None:
        self._step_count = task.iteration_count
        self._query_rho_units = context.rho_units // (self._step_count + _SPARE_QUERY_COUNT)
        self._is_pipelined = task.model_text == PIPELINED_MODEL
        # The negative scale rejects a move with any sum far above the temperature of 1.
        self._gain_scale = -1.0 if self._is_pipelined and context.seed % 2 else 1e-9
        self._word_count = 64 if task.model_text == WIDE_MODEL else 2
        self._step = 0
        self._incumbent = self._total = 0.0

    def propose_query(self, remaining_rho_units: int) -> QueryPlan:
        rho_units = min(self._query_rho_units, remaining_rho_units)
        return self._create_plan(self._step + 1, self._incumbent, rho_units)

    def propose_independent_queries(self) -> list[QueryPlan]:
        steps = range(self._step + 2, self._step_count + 1) if self._is_pipelined else ()
        return [self._create_plan(step, step - 1, self._query_rho_units) for step in steps]

    def _create_plan(self, step: int, incumbent: float, rho_units: int) -> QueryPlan:
        return QueryPlan(
            candidates=np.array([incumbent, step], "<f4").tobytes(),
            parameter_count=1,
            moves=(Move(1, 1, 0.0 if self._is_pipelined and step % 5 else self._gain_scale),),
            temperature=1.0,
            statistic=b"",
            word_count=self._word_count,
            clip_norm=QUANTIZED_NORM,
            rho_units=rho_units,
            is_search=step < self._step_count,
        )

    def record_result(self, result: StepResult) -> Estimate:
        self._step += 1
        self._total += float(result.sums[0])
        self._incumbent = result.plan.get_candidates()[result.accepted_index, 0]
        return Estimate(self._step / self._step_count, statistics={"total": (self._total, 0.0)})
