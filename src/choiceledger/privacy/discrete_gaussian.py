"""An exact sampler of the discrete Gaussian, in integer arithmetic on whole arrays.

This is Algorithm D of Karney (2016), with the Bernoulli(exp(-x)) trials of Canonne, Kamath and
Steinke (2020, Algorithm 1). A magnitude is (k + f) * scale, with an integer k >= 0 and f in [0, 1):

1. Propose k with a probability in proportion to exp(-k / 2), and f uniformly.
2. Keep k with probability exp(-k * (k - 1) / 2).
3. Keep f with probability exp(-f * (2 * k + f) / 2).

The product of the three is exp(-(k + f)**2 / 2). No probability is rounded.
"""

import itertools
import math
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

# No int64 overflows unless k or a run of trials reaches 2**19, with probability below 1e-100000.
MAX_SCALE = 2**42
_MAX_WORD = 2**63 - 1
# Even, which keeps the parity of the later terms. Its terms' product is far below _MAX_WORD.
_MERGED_TERM_COUNT = 10

_Integers = NDArray[np.int64]
_Flags = NDArray[np.bool_]


class DiscreteGaussianSampler:
    def __init__(self, random_bytes: Callable[[int], bytes]) -> None:
        self._random_bytes = random_bytes

    def draw_values(self, scale: int, count: int) -> _Integers:
        """Return independent x with probabilities in proportion to exp(-(x / scale)**2 / 2)."""
        values = np.zeros(0, np.int64)
        while (missing_count := count - len(values)) > 0:
            # 49% of the proposals are kept, so one pass nearly always suffices.
            proposal_count = math.ceil(2.05 * missing_count + 5 * math.sqrt(missing_count))
            values = np.concatenate([values, self._filter_proposals(scale, proposal_count)])
        return values[:count]

    def _filter_proposals(self, scale: int, count: int) -> _Integers:
        multiples = self._draw_geometric(count)
        indices = np.repeat(np.arange(count), multiples * (multiples - 1))
        multiples = np.delete(multiples, indices[~self._draw_half_exponentials(len(indices))])

        words = self._draw_words(len(multiples), 2 * scale)
        is_negative, remainders = np.divmod(words % (2 * scale), scale)
        # Step 3 is k + 1 trials, each with the exponent f * (2 * k + f) / (2 * k + 2) < 1.
        indices = np.repeat(np.arange(len(multiples)), multiples + 1)

        def draw_terms(trials: _Integers, divisor: int) -> _Flags:
            remainder, doubled = remainders[indices[trials]], 2 * scale * multiples[indices[trials]]
            first = self._draw_bernoulli(remainder, scale * divisor, len(trials))
            second = self._draw_bernoulli(doubled + remainder, doubled + 2 * scale, len(trials))
            return first & second

        magnitudes = multiples * scale + remainders
        is_kept = magnitudes >= is_negative  # Otherwise both signs would produce 0.
        is_kept[indices[~_draw_exponentials(draw_terms, len(indices))]] = False
        values: _Integers = (magnitudes * (1 - 2 * is_negative))[is_kept]
        return values

    def _draw_geometric(self, count: int) -> _Integers:
        """Return the lengths of the first count runs of successes with probability exp(-1 / 2)."""
        outcomes = np.zeros(0, np.bool_)
        while len(failure_indices := np.flatnonzero(~outcomes)) < count:
            outcomes = np.concatenate([outcomes, self._draw_half_exponentials(3 * count)])
        return np.diff(failure_indices[:count], prepend=-1) - 1

    def _draw_half_exponentials(self, count: int) -> _Flags:
        """Return outcomes that are true with probability exp(-1 / 2).

        One uniform integer stands for the first _MERGED_TERM_COUNT terms of `_draw_exponentials`.
        Only its largest value, for which all of them are true, needs further terms.
        """
        products = [2**k * math.factorial(k) for k in range(_MERGED_TERM_COUNT + 1)]
        size = products.pop()
        values = self._draw_words(count, size) // (_MAX_WORD // size)
        threshold = sum((-1) ** k * (size // product) for k, product in enumerate(products))
        outcomes: _Flags = values < threshold
        if undecided_count := np.count_nonzero(is_undecided := values == size - 1):
            outcomes[is_undecided] = _draw_exponentials(
                lambda trials, k: self._draw_bernoulli(
                    1, 2 * (_MERGED_TERM_COUNT + k), len(trials)
                ),
                int(undecided_count),
            )
        return outcomes

    def _draw_bernoulli(
        self, numerators: _Integers | int, denominators: _Integers | int, count: int
    ) -> _Flags:
        return self._draw_words(count, denominators) < _MAX_WORD // denominators * numerators

    def _draw_words(self, count: int, divisors: _Integers | int) -> _Integers:
        """Return uniform integers below the largest multiples of divisors that an int64 holds."""
        limits = _MAX_WORD // divisors * divisors
        words = self._read_words(count)
        while rejected_count := np.count_nonzero(is_rejected := words >= limits):
            words[is_rejected] = self._read_words(int(rejected_count))
        return words

    def _read_words(self, count: int) -> _Integers:
        return np.frombuffer(self._random_bytes(8 * count), np.int64) & _MAX_WORD


def _draw_exponentials(draw_terms: Callable[[_Integers, int], _Flags], count: int) -> _Flags:
    """Return count outcomes that are true with probability exp(-x), for x in [0, 1].

    draw_terms(trials, divisor) is true with probability x[trials] / divisor. The first divisor at
    which it is false is odd with probability 1 - x + x**2 / 2 - ...
    """
    outcomes, trials, divisors = np.ones(count, np.bool_), np.arange(count), itertools.count(1)
    while len(trials):
        divisor = next(divisors)
        trials = trials.compress(draw_terms(trials, divisor))
        outcomes[trials] = divisor % 2 == 0
    return outcomes
