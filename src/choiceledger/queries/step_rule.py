"""The Metropolis decision that every operator and auditor recomputes.

Floating-point `exp` and `log` differ between CPUs, so the rule uses exact fractions and the
correctly rounded logarithm of `decimal`.
"""

import hashlib
from collections.abc import Sequence
from decimal import ROUND_HALF_EVEN, Context
from fractions import Fraction

from choiceledger.privacy.units import QUANTIZED_NORM
from choiceledger.queries.records import Move, QueryPlan

_UNIFORM_BYTE_COUNT = 8


def decide_step(plan: QueryPlan, integer_sums: Sequence[int], seed: int, step: int) -> int:
    """Return the index of the accepted candidate, or 0 to keep the incumbent.

    The move with the largest released gain (the first, in a tie) is accepted with probability
    min(1, exp(gain / temperature)).
    """
    if not plan.moves:
        return 0
    sum_unit = Fraction(plan.clip_norm) / QUANTIZED_NORM

    def compute_gain(move: Move) -> Fraction:
        return Fraction(move.gain_scale) * sum_unit * int(integer_sums[move.word_index])

    best_move = max(plan.moves, key=compute_gain)
    threshold = Fraction(plan.temperature) * _draw_log_uniform(seed, step)
    return best_move.candidate_index if compute_gain(best_move) >= threshold else 0


def _draw_log_uniform(seed: int, step: int) -> Fraction:
    """Return the logarithm of a uniform variate in (0, 1] determined by seed and step."""
    digest = hashlib.sha256(f"choiceledger step rule 1:{seed}:{step}".encode()).digest()
    numerator = int.from_bytes(digest[:_UNIFORM_BYTE_COUNT], "big") + 1
    context = Context(prec=40, rounding=ROUND_HALF_EVEN)
    return Fraction(context.ln(context.divide(numerator, 256**_UNIFORM_BYTE_COUNT)))
