# The generic evaluator with random coefficients

A nested mixed logit on `city` was to take at most four times the plain one. The first evaluator ran all 64 candidates at
all 18 draws, and found modes from finite differences of values, in 12 steps from two starts. A new move took
2,700 ms, against 28 ms for the tuned kernel.

Unless stated, times are CPU milliseconds for 200 `city` residents (30,000 trips, 41 parameters, 6 random coefficients),
from `python -m benchmarks.compute.generic_evaluator`. The machine had a load of 10 to 60 on 32 cores, and repeated
measurements differed by up to a half, so only large differences mean anything.

## The limit

One instruction works on 64 float64 lanes, which are 8 AVX-512 vectors. I expected 8 cycles for a light one. A C loop with
the same 16 loads and 8 stores took 5.4 ns on this machine, and the interpreter took 6 to 7 ns, so memory operations are
the limit, and not the dispatch.

| Instruction | Time |
|---|---|
| An addition or a multiplication | 6 to 7 ns |
| A multiply-add with a feature | 8 ns, or 3.8 ns if it continues a sum in the processor's registers |
| `exp` | 18 ns |
| `logaddexp` | 42 to 48 ns |

By these prices one trip of the nested model costs 370 ns for 64 lanes, and it took 435 ns. All candidates at 16 draws
therefore cannot take less than about 150 ms, against 18 ms for the tuned kernel. Only less work could reach the target.

## The design

It follows the tuned kernel ([shared-draws](shared-draws.md)), with derivatives from the recorded graph in reverse mode.

1. Newton's method finds each anchor's mode from gradients at K + 1 points. Those fill 8 lanes, so 8 trips run side by side.
2. The anchor's draws are the lanes of one pass, which gives their weights and gradients.
3. The probes are the lanes of a last pass, at one antithetic pair of draws for a long diary, or at one draw for first
   differences. They are evaluated in full, and the gradients serve as control variates.

For a Hessian's tile, the passes take about 10 and 24 ms, and NumPy about 9. A new move adds 4 Newton steps of 6 ms.

## What each change did

| Change | Effect |
|---|---|
| The three passes, with 32 draws and 2 pairs | 236 ms for a new move, and 163 ms resumed |
| A control variate for the second order of the draws' motion | Hessian noise 0.24 to 0.12 |
| Logarithms of the subsample's weights instead of weights with a floor of 1e-130 | London's `lognormal`: score variance from 2.6e7 to 0.2%. A probe could raise a negligible draw by more than the floor had left |
| Sums of products stay in registers | 8 to 3.8 ns a term |
| 16 draws and 1 pair | Resumed 127 to 102 ms; score variance 0.33% to 0.60%; Hessian noise 0.12 to 0.17 |
| Chunks that fit the cache, a cached description of the probes, 4 Newton steps from the incumbent's mode, and secants only for a wide lognormal (not measured apart) | New move 174 to 102 ms, resumed 102 to 78 ms |
| Prefetching the next trips | A Newton step 7.0 to 5.7 ms |
| Keeping the whole proposal of an anchor, not only its mode | Saves one Newton step per kept anchor, about 6 ms |

Tried and dropped:

| Option | Result |
|---|---|
| A tree of bit tests instead of a jump table | No difference beyond the noise |
| One load of a feature when all lanes share a trip, instead of eight | 806 against 809 ns a trip |
| Newton steps without the derivatives by the parameters, so that fixed coefficients do not shift the draws | Score variance 0.6% to 17%. I had expected antithetic pairs to cancel that term, but their weights differ too much |
| A Taylor expansion instead of evaluated probes | Not built: the default fit is meant to use log-likelihoods |

## Result

| Case | Tuned: new move, resumed | Generic with a nest | Score variance | Hessian noise |
|---|---|---|---|---|
| `city`, first differences at 8 draws | 10.5, 9.2 | 46, 27 | | |
| `city`, second differences at 16 draws | 20, 18 | 67, 45 | 0.40% (0.03%) | 0.14 (0.05) |
| `town` | 7.1, 6.2 | 29, 23 | 0.06% (0.01%) | 0.09 (0.04) |
| London `normal` | 9.5, 8.4 | 27, 22 | 0.04% (0.00%) | 0.29 (0.13) |
| London `lognormal` | 15, 15 | 127, 115 | 0.35% (0.06%) | 1.00 (0.78) |

Brackets hold the tuned kernel's errors. Over 800 repeats, the mean score's error on `city` was 0.16 standard errors at 400,000
residents, of which noise explains at least 0.11. The draws are two lattices, one fresh and one retained by its weight, which removes
the bias of a ratio. That part's gain was not measured alone.

A wide lognormal coefficient on short diaries is the worst case, at 8 to 14 times the tuned kernel: at 1,024 draws, NumPy's
work on the gradients takes three quarters of the time. Many distant candidates are slow too, since each needs its own modes.

On a local cluster of `city`'s 250 nodes, confined to 10 cores of a loaded machine, with choices drawn from a nested model (parameter
0.7) and at epsilon 2, the plain fit took 159 s for 149 iterations and the nested fit 618 s for 158: **3.9 times**, or 3.7 per iteration.
That is one run of each, so the margin to 4 is within the noise. The nested fit converged, with a largest error of 1.8 standard errors.
A search that uses more moves and fewer Hessians would raise the ratio, since a new move costs 4.4 times the tuned kernel's.

## With the shorter search

`python -m benchmarks.cluster.nested_fit` alternates the two fits. All converged. Other work shared the 32 cores: in the second and third
pairs the cluster got 6 to 10 of them, and in the first its share was not recorded.

| Pair | Plain: seconds, iterations | Nested | Ratio |
|---|---|---|---|
| 1 | 25, 79 | 211, 81 | 8.3 |
| 2 | 67, 59 | 182, 81 | 2.7 |
| 3 | 71, 78 | 199, 82 | 2.8 |

The medians' ratio is 3.0. An earlier single pair gave 3.8. Replaying a whole fit's queries on one node of 200 residents, with its calibration
sample, took 2.7 to 4.0 times the CPU time in six pairs, with a median of 3.0. An idle machine was not available.

One load of a feature for all lanes, dropped above, does show when the variants share one core: the probes' pass fell from 23.4 to 20.7 ms.
It is kept, and was in these runs except for the earlier pair. One load of a coefficient that all lanes share gained 9% of the gradients'
passes, or 3% of a fit, and was not worth another opcode.
