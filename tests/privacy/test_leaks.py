"""What an adversary learns from masked vectors and released sums, on the nodes' own code.

The noise cannot be seeded. Each statistical bound fails by chance with probability below 1e-6.
"""

import itertools
import math
import random
from types import SimpleNamespace

import numpy as np
import pytest
from nacl.public import PrivateKey
from scipy import stats

from choiceledger.estimation.task import FitTask
from choiceledger.ledger.entries import JobSubmitted, QueryOpened, encode_entry
from choiceledger.node.scoring.padding import sum_vectors_with_checksum
from choiceledger.node.scoring.scorer import Scorer, ScoringTask
from choiceledger.privacy import masks
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units
from choiceledger.privacy.checksums import append_checksum
from choiceledger.privacy.noise import sample_checked_noise, sample_noise
from choiceledger.privacy.units import QUANTIZED_NORM, RHO_UNIT
from choiceledger.queries.records import QueryPlan
from choiceledger.tasks.registry import encode_task

JOB_PAYLOAD = encode_entry(
    JobSubmitted("job", "", "", "", "", encode_task(FitTask("")), (), (), 1, 1, 1, 1, 0)
)


def create_worst_case_accumulator(job, diaries):
    """Treat each diary as the resident's vector, as if the researcher could choose any model."""
    source = SimpleNamespace(compute_vectors=lambda plan, rows: diaries[rows])
    return lambda *arguments: [sum_vectors_with_checksum(source, *arguments)]


def compute_answer(scorer, task):
    *_, noised_sum = scorer.compute_noised_sum(task)
    return noised_sum[:-1]


def create_task(vectors, rows, rho_units, minimum_node_count=1, collusion_bound=0):
    plan = QueryPlan(b"", 1, (), 0.0, b"", vectors.shape[1], 1.0, rho_units)
    entry = QueryOpened("job", 1, plan, minimum_node_count, collusion_bound, 0)
    store = SimpleNamespace(import_counter=1, diaries=vectors)
    return ScoringTask(entry, JOB_PAYLOAD, store, np.array(rows, np.int64))


@pytest.mark.parametrize("operator_count", [1, 2, 3, 4, 5, 7])
def test_every_majority_and_no_minority_unmasks_a_sum(operator_count):
    random_bytes = random.Random(operator_count).randbytes
    private_keys = [random_bytes(masks.PRIVATE_KEY_SIZE) for _ in range(operator_count)]
    public_keys = [masks.derive_public_key(key) for key in private_keys]
    sessions = [masks.create_session_keys(public_keys, random_bytes) for _ in range(3)]
    query_hash, word_count = random_bytes(32), 1024
    true_sum = np.arange(word_count, dtype=np.uint64)
    masked_sum = true_sum + sum(
        masks.sum_masks(keys, query_hash, word_count) for keys, _ in sessions
    )

    for size in range(operator_count + 1):
        for coalition in itertools.combinations(private_keys, size):
            residual = masked_sum.copy()
            for _, sealed_keys in sessions:
                # The coalition tries each of its private keys on every operator's sealed keys.
                known = {}
                for key, index in itertools.product(coalition, range(operator_count)):
                    known |= masks.open_session_keys(sealed_keys, index, PrivateKey(key))
                residual -= masks.sum_masks(known.values(), query_hash, word_count)
            if 2 * size > operator_count:
                np.testing.assert_array_equal(residual, true_sum)
            else:
                error_bytes = (residual - true_sum).view(np.uint8)
                assert stats.chisquare(np.bincount(error_bytes, minlength=256)).pvalue > 1e-6


@pytest.mark.parametrize("answering_count", [10, 8])
def test_noise_of_the_honest_nodes_covers_the_charge(answering_count):
    """Of 10 nodes, 2 may drop out in mid-query and 2 reveal their noise."""
    rho_units, word_count = 10**6, 16384
    task = create_task(np.zeros((0, word_count)), [], rho_units, 8, 2)
    scorer = Scorer(create_worst_case_accumulator, sample_checked_noise)
    honest_noise = sum(compute_answer(scorer, task) for _ in range(answering_count - 2))
    required_variance = (2 * QUANTIZED_NORM) ** 2 / (2 * rho_units * RHO_UNIT)
    tolerance = 5.5 * math.sqrt(2 / word_count)
    expected_ratio = (answering_count - 2) / 6
    assert honest_noise.var() / required_variance == pytest.approx(expected_ratio, rel=tolerance)


class DifferencingAttack:
    """A job repeats one query. Halfway through, the target revokes; nobody else changes.

    Subtracting the second half from the first leaves the target's vector, which is as large as
    possible and positive for one diary and negative for the other.
    """

    EPSILON = 1.0
    QUERY_COUNT = 2000

    def __init__(self, sample):
        self.budget = convert_epsilon_to_rho_units(self.EPSILON, DEFAULT_DELTA)
        self.signs = np.tile([1, -1], 65)
        trials = [self._run_job(sign, sample) for sign in self.signs]
        # Shape (trial_count, QUERY_COUNT / 2).
        self.before, self.after = np.hsplit(np.array(trials, float), 2)
        guesses = np.sign((self.before - self.after).sum(axis=1))
        self.accuracy = np.mean(guesses == self.signs)

    def _run_job(self, sign, sample):
        vectors = np.array([[sign * 1e9], [0.25], [-0.75]])
        scorer = Scorer(create_worst_case_accumulator, sample)
        tasks = [
            create_task(vectors, rows, self.budget // self.QUERY_COUNT)
            for rows in ([0, 1, 2], [1, 2])
        ]
        return [
            compute_answer(scorer, task)[0] for task in tasks for _ in range(self.QUERY_COUNT // 2)
        ]


def create_batched_sampler():
    """Return sample_noise for single words, with its per-call overhead spread over a batch."""
    batches = {}

    def sample_word(scale, count):
        if not batches.get(scale):
            batches[scale] = list(sample_noise(scale, 1000).reshape(-1, count))
        return append_checksum(batches[scale].pop())

    return sample_word


def test_differencing_across_a_revocation_is_bounded_by_epsilon():
    attack = DifferencingAttack(create_batched_sampler())
    odds = math.exp(attack.EPSILON)
    assert attack.accuracy <= (odds + DEFAULT_DELTA) / (odds + 1)

    # A success rate is a coarse measure. The measured noise gives the loss itself: replacing the
    # target's diary moves each sum before the revocation by 2 * QUANTIZED_NORM at most.
    noise_variance = attack.before.var(axis=1, ddof=1).mean()
    measured_rho = attack.before.shape[1] * (2 * QUANTIZED_NORM) ** 2 / (2 * noise_variance)
    assert measured_rho == pytest.approx(attack.budget * RHO_UNIT / 2, rel=0.025)


def test_differencing_succeeds_without_noise(monkeypatch):
    monkeypatch.setattr(DifferencingAttack, "QUERY_COUNT", 20)
    attack = DifferencingAttack(lambda scale, count: np.zeros(count, np.int64))
    assert attack.accuracy == 1
    differences = (attack.before - attack.after) * attack.signs[:, None]
    assert (differences >= QUANTIZED_NORM - 1).all() and (differences <= QUANTIZED_NORM).all()
