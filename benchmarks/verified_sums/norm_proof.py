"""A fully linear proof of each node's L2 bound, over replicated masks that do not wrap around."""

import functools
import hashlib
import itertools
import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

from benchmarks.verified_sums import kernels
from benchmarks.verified_sums.kernels import LIMB_BITS, MASK_BITS, PRIMES
from choiceledger.privacy.masks import Keystream
from choiceledger.privacy.units import QUANTIZED_NORM

# The greedy algorithm writes any integer below 2**88 as a sum of 9 squares.
SLACK_WORD_COUNT = 9
# An honest node's noise exceeds its allowance with a probability below 2 * exp(-12**2 / 2).
_NOISE_DEVIATION_COUNT = 12
# With more, the squared norm of a batch's sum could exceed the product of the primes.
MAX_BATCH_NODE_COUNT = 2048
_CHUNK_BLOCK_COUNT = 2**14
_PRIME_COLUMN = PRIMES[:, None]


@dataclass(frozen=True)
class Query:
    """The public fields of a QueryOpened entry. seed_hash commits to the only challenge."""

    hash: bytes
    seed_hash: bytes
    data_word_count: int
    noise_scale: float

    @functools.cached_property
    def shift(self) -> int:
        return max(0, int(self.noise_scale / 8).bit_length() - 1)

    @functools.cached_property
    def wire_count(self) -> int:
        return math.ceil(math.sqrt(self.data_word_count + SLACK_WORD_COUNT) / 2)

    @functools.cached_property
    def column_count(self) -> int:
        return math.ceil((self.data_word_count + SLACK_WORD_COUNT) / self.wire_count)

    @functools.cached_property
    def word_count(self) -> int:
        return self.wire_count * self.column_count

    @functools.cached_property
    def residue_count(self) -> int:
        return self.wire_count + 2 * self.column_count + 1

    @property
    def payload_size(self) -> int:
        return 9 * self.word_count + 24 * (2 * self.column_count + 1)

    @functools.cached_property
    def counters(self) -> bytes:
        block_count = self.word_count + 3 * self.residue_count
        blocks = np.empty(block_count, [("query", "V14"), ("number", ">u2")])
        blocks["query"], blocks["number"] = self.hash[:14], np.arange(block_count)
        return blocks.tobytes()

    def compute_squared_bound(self, resident_count: int) -> int:
        """Return the bound in units of 2**shift. A release must fix this in integer arithmetic."""
        signal = resident_count * QUANTIZED_NORM / 2**self.shift
        # The fractional parts of ten masks and one rounding add a variance of 11 / 12.
        variance = (math.ceil(self.noise_scale) / 2**self.shift) ** 2 + 1
        count, tail = self.data_word_count, _NOISE_DEVIATION_COUNT
        noise = variance * (count + tail * math.sqrt(2 * count) + tail**2)
        return math.ceil(signal**2 + 2 * tail * signal * math.sqrt(variance) + noise)

    def bound_statistical_distance(self, resident_counts: Sequence[int]) -> float:
        """Return a bound on the distance between the masked words and uniform masks alone."""
        bounds = sum(math.sqrt(self.compute_squared_bound(count)) for count in resident_counts)
        return math.sqrt(self.word_count) * bounds / 2**MASK_BITS


class Challenge(NamedTuple):
    wire_weights: np.ndarray
    proof_weights: np.ndarray


class Answer(NamedTuple):
    node_index: int
    resident_count: int
    payload: bytes
    signature: bytes

    def compute_digest(self, query: Query) -> bytes:
        header = query.hash + self.node_index.to_bytes(8) + self.resident_count.to_bytes(8)
        return hashlib.sha256(header + self.payload).digest()


class PartialSum(NamedTuple):
    """A relay sends this before it learns the seed. digest commits to the batch's answers."""

    node_indices: np.ndarray
    resident_counts: np.ndarray
    limbs: np.ndarray
    residues: np.ndarray
    digest: bytes


@dataclass
class Verification:
    node_indices: list[int] = field(default_factory=list)
    rejected_node_indices: list[int] = field(default_factory=list)
    faulty_relay_indices: list[int] = field(default_factory=list)
    masked_sums: list[np.ndarray] = field(default_factory=list)


def derive_challenge(query: Query, seed: bytes) -> Challenge:
    if hashlib.sha256(seed).digest() != query.seed_hash:
        raise ValueError(f"the seed does not match seed_hash={query.seed_hash.hex()}")
    wire_weights, proof_weights, degree = [], [], query.column_count
    for prime in PRIMES.tolist():
        value = int.from_bytes(hashlib.sha256(b"point" + seed + prime.to_bytes(8)).digest())
        # A point in 1, ..., column_count would open a column of the node's words.
        point = 2 * degree + 1 + value % (prime - 2 * degree - 1)
        wire_weights.append(_compute_weights(degree + 1, point, prime))
        proof_weights.append(_compute_weights(2 * degree + 1, point, prime))
    return Challenge(np.array(wire_weights), np.array(proof_weights))


def compute_key_fingerprint(keystream: Keystream) -> bytes:
    """A session publishes this for each key, so that all holders of a key have the same one."""
    return keystream(bytes(31) + b"\x01")


def select_valid_keys(
    keystreams: Mapping[int, Keystream], fingerprints: Sequence[bytes]
) -> dict[int, Keystream]:
    return {
        key_index: keystream
        for key_index, keystream in keystreams.items()
        if compute_key_fingerprint(keystream) == fingerprints[key_index]
    }


# Node


def create_payload(
    query: Query, keystreams: Sequence[Keystream], noised_sum: np.ndarray, resident_count: int
) -> bytes:
    words, mask_limbs, mask_residues = round_sum(query, keystreams, noised_sum)
    remainder = query.compute_squared_bound(resident_count) - sum(x * x for x in words.tolist())
    if remainder < 0:
        raise ValueError(f"noised_sum exceeds the bound for {resident_count=}")
    for index, root in enumerate(split_into_squares(remainder, SLACK_WORD_COUNT)):
        words[query.data_word_count + index] = root
    proof = create_proof(query, words, mask_residues)
    return encode_payload(query, words, proof, mask_limbs, mask_residues)


def round_sum(
    query: Query, keystreams: Sequence[Keystream], noised_sum: np.ndarray
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return words, mask limbs and mask residues.

    words plus the limbs equals noised_sum plus the masks, rounded after masking.
    """
    totals = np.zeros((len(keystreams), query.data_word_count), np.uint64)
    (limbs,), (residues,) = _expand_keystreams(query, [keystreams], totals)
    fractions = totals.sum(axis=0) - _convert_limbs(query, limbs)
    words = np.zeros(query.word_count, np.int64)
    rounded = (noised_sum + fractions.view(np.int64) + 2**query.shift // 2) >> query.shift
    words[: query.data_word_count] = rounded
    return words, limbs, residues


def split_into_squares(value: int, root_count: int) -> list[int]:
    roots = []
    for _ in range(root_count):
        roots.append(math.isqrt(value))
        value -= roots[-1] ** 2
    return roots


def create_proof(query: Query, words: np.ndarray, mask_residues: np.ndarray) -> np.ndarray:
    wires = np.empty((3, query.wire_count, query.column_count + 1), np.uint64)
    # The public share of a blinding value is 0, so the value is its negated mask.
    wires[..., 0] = (_PRIME_COLUMN - mask_residues[:, : query.wire_count]) % _PRIME_COLUMN
    wires[..., 1:] = words.reshape(-1, query.wire_count).T % PRIMES.view(np.int64)[:, None, None]
    return kernels.compute_proof(wires, _compute_extension_weights(query.column_count))


def encode_payload(
    query: Query,
    words: np.ndarray,
    proof: np.ndarray,
    mask_limbs: np.ndarray,
    mask_residues: np.ndarray,
) -> bytes:
    low = mask_limbs[0].view(np.int64) + words
    high = mask_limbs[1].view(np.int64) + (low >> LIMB_BITS)
    low_words = low & (2**LIMB_BITS - 1) | high << LIMB_BITS
    top_bytes = (high >> (64 - LIMB_BITS)).astype(np.uint8)
    masked_proof = (proof + mask_residues[:, query.wire_count :]) % _PRIME_COLUMN
    return low_words.tobytes() + masked_proof.tobytes() + top_bytes.tobytes()


def sign_answer(
    query: Query, key: SigningKey, node_index: int, resident_count: int, payload: bytes
) -> Answer:
    answer = Answer(node_index, resident_count, payload, b"")
    return answer._replace(signature=key.sign(answer.compute_digest(query)).signature)


# Relay


class Batch:
    """One relay's answers to one query. In a dispute, the leader builds the same object."""

    def __init__(self, query: Query, verify_keys: Sequence[VerifyKey]) -> None:
        self.answers: list[Answer] = []
        self._query, self._verify_keys = query, verify_keys
        self._hash = hashlib.sha256()

    def add_answer(self, answer: Answer) -> bool:
        """Return False, and add nothing, if the size or the signature of answer is invalid."""
        if len(answer.payload) != self._query.payload_size:
            return False
        digest = answer.compute_digest(self._query)
        try:
            self._verify_keys[answer.node_index].verify(digest, answer.signature)
        except (BadSignatureError, ValueError):
            return False
        self.answers.append(answer)
        self._hash.update(digest)
        return True

    def create_partial_sum(self) -> PartialSum:
        self.limbs, self.residues = _decode_payloads(self._query, self.answers)
        return PartialSum(
            np.array([answer.node_index for answer in self.answers], np.int64),
            np.array([answer.resident_count for answer in self.answers], np.int64),
            self.limbs.sum(axis=0),
            kernels.add_residues(self.residues),
            self._hash.digest(),
        )

    def compute_verifier_shares(self, challenge: Challenge) -> np.ndarray:
        return kernels.evaluate_shares(self.limbs, self.residues, *challenge)


# Operator


def compute_operator_shares(
    query: Query, seed: bytes, node_keystreams: Sequence[Sequence[Keystream]]
) -> tuple[np.ndarray, np.ndarray]:
    """Return each node's verifier share for the given keys, and each key's total mask.

    The verifier shares may leave at once. A total may leave only for the sealed cohort.
    """
    challenge, key_count = derive_challenge(query, seed), len(node_keystreams[0])
    totals = np.zeros((key_count, query.data_word_count), np.uint64)
    chunk_size = max(1, _CHUNK_BLOCK_COUNT * 16 // (key_count * len(query.counters)))
    shares = [
        kernels.evaluate_shares(
            *_expand_keystreams(query, node_keystreams[start : start + chunk_size], totals),
            *challenge,
        )
        for start in range(0, len(node_keystreams), chunk_size)
    ]
    return np.concatenate(shares), totals


# Leader


def verify_batches(
    query: Query,
    challenge: Challenge,
    partial_sums: Sequence[PartialSum],
    relay_shares: Sequence[np.ndarray],
    operator_shares: Sequence[np.ndarray],
    verify_keys: Sequence[VerifyKey],
    fetch_answers: Callable[[int], Sequence[Answer]],
    audited_relay_indices: Sequence[int] = (),
) -> Verification:
    """Return the nodes to seal and their masked sums. Only a failure or an audit fetches answers.

    The caller checks the shapes of all arrays, that node_indices are distinct and the relay's own,
    and that resident_counts do not exceed the eligible counts.
    """
    result = Verification()
    counts = np.unique(np.concatenate([each.resident_counts for each in partial_sums]))
    bounds = [query.compute_squared_bound(count) for count in counts.tolist()]
    bound_residues = np.array([[each % p for p in PRIMES.tolist()] for each in bounds], np.uint64)

    def verify_nodes(partial_sum: PartialSum, shares: np.ndarray) -> np.ndarray:
        selected = tuple(each[partial_sum.node_indices] for each in operator_shares)
        squared_bounds = bound_residues[np.searchsorted(counts, partial_sum.resident_counts)]
        return kernels.verify_proofs(shares, selected, squared_bounds).all(axis=1)

    for relay_index, (claimed, shares) in enumerate(zip(partial_sums, relay_shares, strict=True)):
        if (
            relay_index not in audited_relay_indices
            and _matches_partial_sum(challenge, claimed, shares)
            and verify_nodes(claimed, shares).all()
        ):
            result.node_indices += claimed.node_indices.tolist()
            result.masked_sums.append(_convert_limbs(query, claimed.limbs))
            continue
        batch = Batch(query, verify_keys)
        for answer in fetch_answers(relay_index):
            batch.add_answer(answer)
        actual = batch.create_partial_sum()
        actual_shares = batch.compute_verifier_shares(challenge)
        is_equal = [np.array_equal(*pair) for pair in zip(actual[:4], claimed[:4], strict=True)]
        # Answers outside the digest may have been written with knowledge of the challenge.
        is_committed = actual.digest == claimed.digest and all(is_equal[:2])
        if not (is_committed and all(is_equal) and np.array_equal(actual_shares, shares)):
            result.faulty_relay_indices.append(relay_index)
        if is_committed:
            is_valid = verify_nodes(actual, actual_shares)
            result.node_indices += actual.node_indices[is_valid].tolist()
            result.rejected_node_indices += actual.node_indices[~is_valid].tolist()
            result.masked_sums.append(_convert_limbs(query, batch.limbs[is_valid].sum(axis=0)))
    return result


def unmask_sum(masked_sums: Sequence[np.ndarray], mask_totals: Sequence[np.ndarray]) -> np.ndarray:
    return (np.sum(masked_sums, axis=0) - np.vstack(mask_totals).sum(axis=0)).view(np.int64)


def _matches_partial_sum(challenge: Challenge, claimed: PartialSum, shares: np.ndarray) -> bool:
    node_count = len(claimed.node_indices)
    if (
        node_count > MAX_BATCH_NODE_COUNT
        or int(claimed.limbs.max()) > node_count << LIMB_BITS
        or np.any(claimed.residues >= _PRIME_COLUMN)
        or np.any(shares >= _PRIME_COLUMN)
    ):
        return False
    (expected,) = kernels.evaluate_shares(claimed.limbs[None], claimed.residues[None], *challenge)
    return np.array_equal(kernels.add_residues(shares), expected)


def _convert_limbs(query: Query, limbs: np.ndarray) -> np.ndarray:
    """Return the data words times 2**shift, modulo 2**64."""
    return ((limbs[0] + (limbs[1] << LIMB_BITS)) << query.shift)[: query.data_word_count]


def _decode_payloads(query: Query, answers: Sequence[Answer]) -> tuple[np.ndarray, np.ndarray]:
    count = query.word_count
    limbs = np.empty((len(answers), 2, count), np.uint64)
    residues = np.zeros((len(answers), 3, query.residue_count), np.uint64)
    for index, answer in enumerate(answers):
        words = np.frombuffer(answer.payload[:-count], "<u8")
        top_bytes = np.frombuffer(answer.payload[-count:], np.uint8).astype(np.uint64)
        limbs[index, 0] = words[:count] & (2**LIMB_BITS - 1)
        limbs[index, 1] = words[:count] >> LIMB_BITS | top_bytes << (64 - LIMB_BITS)
        residues[index, :, query.wire_count :] = words[count:].reshape(3, -1) % _PRIME_COLUMN
    return limbs, residues


def _expand_keystreams(
    query: Query, node_keystreams: Sequence[Sequence[Keystream]], totals: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    counters = query.counters
    data = b"".join([stream(counters) for streams in node_keystreams for stream in streams])
    blocks = np.frombuffer(data, "<u8").reshape(len(node_keystreams), len(totals), -1)
    return kernels.expand_masks(blocks, query.shift, query.word_count, totals)


def _compute_weights(point_count: int, point: int, prime: int) -> np.ndarray:
    inverses = _invert_denominators(point_count, prime)
    return kernels.compute_lagrange_weights(inverses, np.uint64(point), np.uint64(prime))


@functools.cache
def _invert_denominators(point_count: int, prime: int) -> np.ndarray:
    factorials = list(
        itertools.accumulate(range(1, point_count), lambda a, b: a * b % prime, initial=1)
    )
    denominators = [
        factorials[index] * factorials[-1 - index] * (-1) ** (point_count - 1 - index)
        for index in range(point_count)
    ]
    return np.array([pow(value, -1, prime) for value in denominators], np.uint64)


@functools.lru_cache(maxsize=8)
def _compute_extension_weights(column_count: int) -> np.ndarray:
    points = range(column_count + 1, 2 * column_count + 1)
    return np.array(
        [[_compute_weights(column_count + 1, x, p) for x in points] for p in PRIMES.tolist()]
    )
