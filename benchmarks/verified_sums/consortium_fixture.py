"""Runs one query through nodes, relays, five operators and a leader, in one process."""

import hashlib
import itertools
import os
import time
from collections import defaultdict
from contextlib import contextmanager

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from nacl.signing import SigningKey

from benchmarks.verified_sums import norm_proof as protocol
from choiceledger.privacy.masks import list_key_holders
from choiceledger.privacy.units import QUANTIZED_NORM


def assign_keys(live_operators):
    """Return the key indices of each live operator, evenly as the leader assigns them today."""
    assigned = {index: [] for index in live_operators}
    holder_sets = [set(holders) & set(assigned) for holders in list_key_holders(5)]
    limit = -(-len(holder_sets) // len(assigned))
    choice = next(
        each for each in itertools.product(*holder_sets) if max(map(each.count, each)) <= limit
    )
    for key_index, operator_index in enumerate(choice):
        assigned[operator_index].append(key_index)
    return assigned


class Consortium:
    def __init__(self, node_count, batch_size=128):
        self.batch_size = batch_size
        self.keystreams = [
            [
                Cipher(algorithms.AES(os.urandom(16)), modes.ECB()).encryptor().update
                for _ in list_key_holders(5)
            ]
            for _ in range(node_count)
        ]
        self.signing_keys = [SigningKey.generate() for _ in range(node_count)]
        self.verify_keys = [key.verify_key for key in self.signing_keys]


class QueryRun:
    """Its methods are the protocol's phases, so that a test can change the state between them."""

    def __init__(self, consortium, word_count, noise_scale, resident_count=200):
        self.consortium, self.resident_count = consortium, resident_count
        self.seed, self.generator = os.urandom(32), np.random.default_rng()
        seed_hash = hashlib.sha256(self.seed).digest()
        self.query = protocol.Query(os.urandom(32), seed_hash, word_count, noise_scale)
        self.seconds = defaultdict(list)
        self.sums, self.answers = [], []

    @contextmanager
    def measure_time(self, name):
        start = time.process_time()
        yield
        self.seconds[name].append(time.process_time() - start)

    def draw_vector(self, norm):
        vector = self.generator.normal(size=self.query.data_word_count)
        return (vector * norm / np.linalg.norm(vector)).astype(np.int64)

    def answer_query(self):
        """Every node has the longest honest sum, with all its residents in one direction."""
        for index, keystreams in enumerate(self.consortium.keystreams):
            noise = self.generator.normal(0, self.query.noise_scale, self.query.data_word_count)
            vector = self.draw_vector(self.resident_count * QUANTIZED_NORM) + noise.astype(np.int64)
            with self.measure_time("node"):
                payload = protocol.create_payload(
                    self.query, keystreams, vector, self.resident_count
                )
                self.answers.append(self.sign_payload(index, payload))
            self.sums.append(vector)

    def sign_payload(self, index, payload):
        key = self.consortium.signing_keys[index]
        return protocol.sign_answer(self.query, key, index, self.resident_count, payload)

    def run_relays(self):
        self.challenge, size = (
            protocol.derive_challenge(self.query, self.seed),
            self.consortium.batch_size,
        )
        self.retained_answers, self.partial_sums, self.relay_shares = [], [], []
        for start in range(0, len(self.answers), size):
            batch = protocol.Batch(self.query, self.consortium.verify_keys)
            with self.measure_time("relay_receive"):
                for answer in self.answers[start : start + size]:
                    batch.add_answer(answer)
            with self.measure_time("relay_sum"):
                self.partial_sums.append(batch.create_partial_sum())
            with self.measure_time("relay_evaluate"):
                self.relay_shares.append(batch.compute_verifier_shares(self.challenge))
            self.retained_answers.append(batch.answers)

    def select_keystreams(self, node_indices, key_indices):
        return [[self.consortium.keystreams[i][k] for k in key_indices] for i in node_indices]

    def run_operators(self, live_operators=range(5)):
        self.operator_shares = []
        for key_indices in assign_keys(live_operators).values():
            keystreams = self.select_keystreams(range(len(self.consortium.keystreams)), key_indices)
            with self.measure_time(f"operator_of_{len(live_operators)}"):
                shares, _ = protocol.compute_operator_shares(self.query, self.seed, keystreams)
            self.operator_shares.append(shares)

    def run_leader(self, audited_relay_indices=()):
        with self.measure_time("leader"):
            return protocol.verify_batches(
                self.query,
                self.challenge,
                self.partial_sums,
                self.relay_shares,
                self.operator_shares,
                self.consortium.verify_keys,
                self.retained_answers.__getitem__,
                audited_relay_indices,
            )

    def measure_sum_error(self, verification, live_operators=range(5)):
        """Unmask the cohort. Return the largest error in standard deviations of the rounding."""
        cohort = verification.node_indices
        totals = [
            protocol.compute_operator_shares(
                self.query, self.seed, self.select_keystreams(cohort, keys)
            )[1]
            for keys in assign_keys(live_operators).values()
        ]
        error = protocol.unmask_sum(verification.masked_sums, totals) - sum(
            self.sums[i] for i in cohort
        )
        return np.abs(error).max() / (2**self.query.shift * np.sqrt(len(cohort) / 12))
