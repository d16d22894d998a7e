"""Prints CPU times and message sizes on one core: measure_costs.py NODE_COUNT WORD_COUNT..."""

import sys

import numpy as np

from benchmarks.verified_sums.consortium_fixture import Consortium, QueryRun, assign_keys
from choiceledger.privacy.masks import sum_masks
from choiceledger.privacy.units import QUANTIZED_NORM
from choiceledger.privacy.word_packing import choose_word_format, pack_words

# The noise in a released sum, over the clip norm, in a `metro` fit at epsilon 1.
SUM_NOISE = {56: 508, 212: 240, 441: 18, 2081: 126, 3726: 17, 16384: 17}


def measure_query(consortium, word_count):
    node_count = len(consortium.keystreams)
    noise_scale = SUM_NOISE[word_count] * QUANTIZED_NORM / np.sqrt(node_count)
    run = QueryRun(consortium, word_count, noise_scale)
    query, nodes = run.query, range(node_count)
    run.answer_query()
    run.run_relays()
    word_format = choose_word_format(word_count, 200 * node_count, node_count, noise_scale)
    for keystreams, vector in zip(consortium.keystreams[:200], run.sums, strict=False):
        with run.measure_time("today_node"):
            pack_words(
                vector.view(np.uint64) + sum_masks(keystreams, query.hash, word_count), word_format
            )
    for live_operators in range(3), range(5):
        run.run_operators(live_operators)
    for key_indices in assign_keys(range(5)).values():
        with run.measure_time("today_operator_of_5"):
            for key_index in key_indices:
                sum_masks(
                    [consortium.keystreams[i][key_index] for i in nodes], query.hash, word_count
                )
    for _ in range(3):
        result = run.run_leader()
    assert len(result.node_indices) == node_count and run.measure_sum_error(result) < 6
    run.seconds["leader_without_dispute"] = run.seconds.pop("leader")
    for _ in range(3):
        run.run_leader(audited_relay_indices=[0])
    run.seconds["leader_with_dispute"] = run.seconds.pop("leader")
    run.seconds["operator_of_3"] = [max(run.seconds["operator_of_3"])]
    sizes = {
        "answer": query.payload_size + 64,
        "today_answer": word_format.compute_size(word_count),
        # The leader's own verifier shares do not travel.
        "verifier_shares_to_leader": 5 * run.operator_shares[0].nbytes,
        "partial_sums": sum(each.limbs.nbytes + each.residues.nbytes for each in run.partial_sums),
    }
    linear_bound = 200 * QUANTIZED_NORM / 2**query.shift
    print(f"{node_count=} {word_count=}: all accepted, and the sum is correct")
    print("  ms:", {name: round(1000 * float(np.median(x)), 2) for name, x in run.seconds.items()})
    print("  bytes:", sizes)
    print(
        f"  bound / (200 Q): {np.sqrt(query.compute_squared_bound(200)) / linear_bound:.2f};"
        f" statistical distance: {query.bound_statistical_distance([200] * node_count):.1e}",
        flush=True,
    )


if __name__ == "__main__":
    warm_up = QueryRun(Consortium(2), 56, QUANTIZED_NORM)
    warm_up.answer_query()
    warm_up.run_relays()
    warm_up.run_operators()
    warm_up.run_leader()
    consortium = Consortium(int(sys.argv[1]))
    for word_count in sys.argv[2:]:
        measure_query(consortium, int(word_count))
