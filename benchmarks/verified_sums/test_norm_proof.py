import itertools
import math
import os

import numpy as np
import pytest
from nacl.public import PrivateKey

from benchmarks.verified_sums import kernels
from benchmarks.verified_sums import norm_proof as protocol
from benchmarks.verified_sums.consortium_fixture import Consortium, QueryRun
from choiceledger.privacy import masks
from choiceledger.privacy.units import QUANTIZED_NORM

NODE_COUNT, BATCH_SIZE, OFFENDER = 24, 8, 11
PRIMES = kernels.PRIMES.tolist()
# Word counts and node noise scales of a `metro` fit at epsilon 1.
QUERIES = [(56, 11.5), (441, 0.4), (2081, 2.9), (3726, 0.4)]


@pytest.fixture(params=QUERIES, ids=str)
def run(request):
    word_count, noise_ratio = request.param
    run = QueryRun(Consortium(NODE_COUNT, BATCH_SIZE), word_count, noise_ratio * QUANTIZED_NORM)
    run.answer_query()
    run.run_operators()
    run.run_relays()
    return run


def assert_outcome(run, rejected=(), faulty_relays=(), absent=(), audited=()):
    result = run.run_leader(audited)
    assert result.rejected_node_indices == list(rejected)
    assert result.faulty_relay_indices == list(faulty_relays)
    assert set(result.node_indices) == set(range(NODE_COUNT)) - {*rejected, *absent}
    assert run.measure_sum_error(result) < 6


def replace_payload(run, payload):
    run.answers[OFFENDER] = run.sign_payload(OFFENDER, payload)
    run.run_relays()


def forge_payload(run, words, adjusts_proof=False):
    """Prove words, whatever their norm. adjusts_proof makes the columns add up to the bound."""
    query, keystreams = run.query, run.consortium.keystreams[OFFENDER]
    _, limbs, residues = protocol.round_sum(query, keystreams, run.sums[OFFENDER])
    padded = np.zeros(query.word_count, np.int64)
    padded[: len(words)] = words
    proof = protocol.create_proof(query, padded, residues)
    if adjusts_proof:
        excess = sum(int(x) ** 2 for x in words) - query.compute_squared_bound(run.resident_count)
        proof[:, 1] = [(int(x) - excess) % p for x, p in zip(proof[:, 1], PRIMES, strict=True)]
    return protocol.encode_payload(query, padded, proof, limbs, residues)


def count_passed_primes(run):
    shares = np.concatenate(run.relay_shares)
    bounds = np.full(
        (NODE_COUNT, 3), run.query.compute_squared_bound(run.resident_count), np.uint64
    )
    return kernels.verify_proofs(shares, tuple(run.operator_shares), bounds)[OFFENDER].sum()


def test_arithmetic_matches_python_integers():
    values = np.random.default_rng(0).integers(0, 2**61, (2, 1000), np.uint64)
    for prime in kernels.PRIMES:
        assert pow(3, int(prime) - 1, int(prime)) == 1
        for first, second in values % prime, np.full((2, 1000), prime - 1):
            expected = sum(int(a) * int(b) for a, b in zip(first, second, strict=True)) % int(prime)
            assert kernels.compute_inner_product(first, second, prime) == expected


def test_honest_nodes_are_accepted(run):
    assert_outcome(run)
    assert_outcome(run, audited=range(3))


def test_any_majority_verifies_and_any_other_unmasks(run):
    majorities = list(itertools.combinations(range(5), 3))
    for verifiers, holders in zip(majorities, reversed(majorities), strict=True):
        run.run_operators(verifiers)
        result = run.run_leader()
        assert len(result.node_indices) == NODE_COUNT
        assert run.measure_sum_error(result, holders) < 6


@pytest.mark.parametrize("bit_index", [0, 40, 63, -1, -8 * 4000 - 1])
def test_flipped_bit_after_proving_is_rejected(run, bit_index):
    payload = bytearray(run.answers[OFFENDER].payload)
    payload[bit_index // 8 % len(payload)] ^= 1 << bit_index % 8
    replace_payload(run, bytes(payload))
    assert_outcome(run, rejected=[OFFENDER])


def test_flipped_high_bit_before_proving_is_rejected(run):
    vector = run.sums[OFFENDER].copy()
    vector[3] ^= 1 << 40
    with pytest.raises(ValueError, match="exceeds the bound"):
        protocol.create_payload(run.query, run.consortium.keystreams[OFFENDER], vector, 200)
    replace_payload(run, forge_payload(run, vector >> run.query.shift))
    assert_outcome(run, rejected=[OFFENDER])


@pytest.mark.parametrize("adjusts_proof", [False, True])
@pytest.mark.parametrize("ratio", [1.02, 3])
def test_multiple_of_bound_is_rejected(run, ratio, adjusts_proof):
    bound = math.sqrt(run.query.compute_squared_bound(run.resident_count))
    words = run.draw_vector(1000 * ratio * bound) / 1000
    replace_payload(run, forge_payload(run, np.rint(words).astype(np.int64), adjusts_proof))
    assert_outcome(run, rejected=[OFFENDER])


@pytest.mark.parametrize("excess", [0, -1, 1])
def test_bound_is_exact(run, excess):
    squared_norm = run.query.compute_squared_bound(run.resident_count) + excess
    replace_payload(run, forge_payload(run, protocol.split_into_squares(squared_norm, 12)))
    assert count_passed_primes(run) == (0 if excess else 3)


@pytest.mark.parametrize(
    ("modulus", "passed_count"), [(2**64, 0), (PRIMES[0], 1), (PRIMES[0] * PRIMES[1], 2)]
)
def test_wraparound_is_rejected(run, modulus, passed_count):
    squared_norm = run.query.compute_squared_bound(run.resident_count) + modulus
    replace_payload(run, forge_payload(run, protocol.split_into_squares(squared_norm, 12)))
    assert count_passed_primes(run) == passed_count
    assert_outcome(run, rejected=[OFFENDER])


def test_answer_to_another_query_is_rejected(run):
    other = QueryRun(run.consortium, run.query.data_word_count, run.query.noise_scale)
    other.answer_query()
    replace_payload(run, other.answers[OFFENDER].payload)
    assert_outcome(run, rejected=[OFFENDER])


@pytest.mark.parametrize("adjusts_shares", [False, True])
def test_relay_that_alters_its_sum_is_identified(run, adjusts_shares):
    change = np.zeros_like(run.partial_sums[1].limbs)
    change[0, 5] = 1
    run.partial_sums[1].limbs[...] += change
    if adjusts_shares:
        residues = np.zeros_like(run.partial_sums[1].residues)
        (difference,) = kernels.evaluate_shares(change[None], residues[None], *run.challenge)
        run.relay_shares[1][0] = kernels.add_residues(
            np.array([run.relay_shares[1][0], difference])
        )
    assert_outcome(run, faulty_relays=[1])


def test_relay_that_drops_a_listed_answer_is_identified(run):
    batch = protocol.Batch(run.query, run.consortium.verify_keys)
    for answer in run.retained_answers[1][1:]:
        batch.add_answer(answer)
    smaller = batch.create_partial_sum()
    run.partial_sums[1] = run.partial_sums[1]._replace(
        limbs=smaller.limbs, residues=smaller.residues
    )
    run.relay_shares[1][0] = 0
    assert_outcome(run, faulty_relays=[1])


def test_relay_cannot_blame_an_honest_node(run):
    run.relay_shares[1][3, 0, 0] ^= 1
    assert_outcome(run, faulty_relays=[1])
    answer = run.retained_answers[1][3]
    run.retained_answers[1][3] = answer._replace(payload=os.urandom(len(answer.payload)))
    assert_outcome(run, faulty_relays=[1], absent=range(8, 16))


def test_relay_that_withholds_its_answers_loses_its_batch(run):
    run.retained_answers[1] = []
    assert_outcome(run, faulty_relays=[1], absent=range(8, 16), audited=[1])


def find_isotropic_vector(prime):
    """Return three residues whose squares add up to 0."""
    for value in itertools.count(1):
        if prime % 4 == 1:
            vector = [1, pow(value, (prime - 1) // 4, prime), 0]
        else:
            vector = [1, value, pow(-1 - value**2, (prime + 1) // 4, prime)]
        if sum(x * x for x in vector) % prime == 0:
            return np.array(vector, object)
    raise AssertionError("itertools.count does not end")


def test_relay_with_two_colluding_nodes_is_detected_only_by_an_audit(run):
    replace_payload(run, forge_payload(run, [2**35], adjusts_proof=True))
    for prime_index, prime in enumerate(PRIMES):
        shares = run.relay_shares[1][3:5, prime_index]
        mask_shares = sum(each[11:13, prime_index].astype(object) for each in run.operator_shares)
        opened, direction = shares.astype(object) - mask_shares, find_isotropic_vector(prime)
        excess = opened[:, -2].sum() - (opened[:, :-2] ** 2).sum()
        length = excess * pow(2 * direction @ (opened[0, :3] - opened[1, :3]), -1, prime)
        opened[:, :3] += np.array([length * direction, -length * direction])
        opened[:, -2] = (opened[:, :-2] ** 2).sum(axis=1)
        shares[...] = (opened + mask_shares) % prime
    assert OFFENDER in run.run_leader().node_indices
    assert_outcome(run, rejected=[OFFENDER], faulty_relays=[1], audited=[1])


def test_second_challenge_is_refused(run):
    with pytest.raises(ValueError, match="does not match"):
        protocol.compute_operator_shares(run.query, os.urandom(32), run.consortium.keystreams)


def test_inconsistent_session_keys_are_discarded():
    private_keys = [PrivateKey.generate() for _ in range(5)]
    public_keys = [bytes(key.public_key) for key in private_keys]
    keystreams, sealed_keys = masks.create_session_keys(public_keys, os.urandom)
    _, other_sealed_keys = masks.create_session_keys(public_keys, os.urandom)
    fingerprints = [protocol.compute_key_fingerprint(each) for each in keystreams]
    for keys, expected_count in (sealed_keys, 6), (other_sealed_keys, 0):
        opened = masks.open_session_keys(keys, 2, private_keys[2])
        assert len(protocol.select_valid_keys(opened, fingerprints)) == expected_count
