# A node's CPU time for one fit

## Problem

Measuring every resident's Hessian made a fit cost a node several times the CPU time of release 9910925. The first
profile replayed the 16 queries of a `metro` fit on a node of 188 residents, without padding, at a load of 45:

| Work | ms |
|---|---|
| Noise: 52,500 words at a measured 12 µs | 630 |
| Kernel: 5 expansions at 16 draws, 5 at 32 | 102, 141 |
| Kernel: 4 line searches, the last query | 80, 7 |
| Clipping, encoding | 35, 29 |
| Packing and other Python | 47 |
| Design arrays | 22 |

On 4,090 residents everything but the noise took 21 times as long, in the same proportions. The padding's calibration
added 140 to 160 ms on nodes of up to 500 residents. Page faults were about 2% of the time.

I expected the kernel to dominate, but on a mean node the noise did. Matrices were 89% of the words, so the planner
now leaves them out of an estimation round once they are settled. That removed 19,700 words from this fit.

## What each change gains

Absolute times on the loaded machine varied by a third. So one process per variant ran at the same time, all pinned to
one core, on the queries of the shortened fit. Figures are the medians of 7 fits in ms of thread CPU time, without noise or padding.
Each row includes those above it. Parts that a change did not touch varied by about 3%.

| Change | Part | Before | After |
|---|---|---|---|
| A quarter of the draws in line searches | Their kernel calls | 106 | 60 |
| Keep a sensitivity in registers while summing the information | All kernel calls | 395 | 371 |
| Row-major blocks, `einsum` for the layers, `vecdot`, truncation in float64 | Encoding and clipping | 65 | 50 |
| Factorize a query's probes once, not for each batch of rows | Packing and other Python | 65 | 61 |
| Skip the Hessian in a query that releases none | The estimation rounds' kernel calls | 183 | 140 |
| Find the sampled trips by comparisons, then compute only their variances | Design arrays | 31 | 24 |
| All | Everything | 601 | 479 |

On 4,090 residents, where a query has dozens of batches, factorizing once cut its part from 1,790 to 1,230 ms.
With noise and calibration, `benchmarks.compute.node_fit` went from 1.40 to 1.32 s for 200 residents and from 15.4 to 12.5 s for 4,000.

With full draws in the line searches, every query's sums equal the earlier ones to a relative 1e-4.

## Draws in a line search

Common random numbers cancel most of the simulation error in a gain. The table covers the 16 moves of the fit's
line searches on 2,629 residents, against 128 draws. The best moves gained 0.04 to 4.2 per resident.

| Draws | Newton steps | Time | Largest error of a mean gain |
|---|---|---|---|
| 16 | 10 | 100% | 0.004 |
| 4 (kept) | 7 | 63% | 0.006 |
| 2 | 6 | 53% | 0.015 |
| 4 | 5 | 48% | 0.006 |
| 4 | 4 | 41% | 0.10 |

Five Newton steps are one step from failure on `metro`, and other diaries need more, so the kernel's rule stays.

| Check | 16 draws | 4 draws |
|---|---|---|
| `town`, 6 seeds: converged, distance, coverage | 6, 0.90, 95.8% | 6, 0.67, 97.2% |
| `swissmetro_normal`, 20 seeds: converged, error ratio, coverage | 20, 3.74, 97.0% | 20, 3.64, 99.0% |
| `swissmetro_lognormal`, the same | 16, 3.92, 90.6% | 19, 4.41, 93.0% |
| A standard deviation from one trip each (`tests/fit`), 48 seeds: passed | 40 | 37 |

The first three cases had equal median step counts. With so few seeds, no difference is established either way.

## Not kept

| Option | Kernel time | Reason |
|---|---|---|
| The information loop written out for 4 alternatives | -10% | One copy of the loop for each number of alternatives |
| The information as a matrix product in 2 x 2 or 3 x 3 tiles | -2% | A second tile size |
| Not clearing the arrays that are written in full | -1% | Within the noise |
| 4 or 8 draws per matrix product; 64 trips per lane | 0% | |
| Clipping in chunks that fit in the cache | | Slower by 4 to 20% |
| Clipping compiled by Numba | | A prototype took 40% of the time, which would save 1% of a mean node's total, and move the sensitivity bound into compiled code |

The kernel remains at 25 to 35% of the multiply-add limit at 16 draws. Per vector of trips, a logit takes as long as 87
multiply-adds and its derivatives as long as 190, whether or not the data are in the first-level cache.

## Second round

2,000 nodes on 32 cores leave a mean node about 0.3 s for a fit's arithmetic, and it took 0.73 s. A profile by compiled function
showed repeated work and memory traffic. Each draw was evaluated twice. A pack's arrays took about 340 vectors a trip, nearly three times the
second-level cache. Of an expansion, 17% was matrix products for 16 draws, 9% sums in memory and 7% clearing memory.

### What each change gains

Variants replayed the 16 queries above on 200 residents, without noise or calibration, at a load of 60 to 260. Unless a row says otherwise,
they ran at the same time on one core. Figures are medians of 11 fits in ms of thread CPU time. They compare only within a row, because
the machine's speed varied by half.

| Change | Part | Before | After |
|---|---|---|---|
| One pass over the draws with running weights; the score from mean probabilities; one compiled call per query | Score queries | 103 | 52 |
| The same, and sums over 16 trips at a time that skip the symmetric half and clear nothing (with resumed modes) | Hessian queries | 365 | 261 |
| Three rivals in registers, and a tile's instructions interleaved (included above; alternating, not pinned) | Everything | 497 | 439 |
| A quarter of the draws for the Hessian | Hessian queries | 261 | 190 |
| Newton's method resumes from the previous modes | Everything | 406 | 374 |
| Clipping the radial code's factors, so that no row is stored | Clipping, which now includes the products | 40 | 26 |
| All | Everything | 677 | 358 |
| Without AVX-512: 8 lanes in 3 x 3 tiles, instead of 16 in 2 x 2 | Everything | 339 | 308 |

A new node also saves about 45 ms of Sobol scrambling per fit, which a replay hides: 16 bases are now built once, before any job.

| Other shapes, 200 residents | Before | After |
|---|---|---|
| `town` | 170 | 112 |
| `two_alternatives` | 136 | 111 |
| `twelve_alternatives` | 352 | 174 |
| `swissmetro_lognormal` | 207 | 143 |

A fit's peak memory, beyond the diaries, fell from 21 to 16 MiB for 200 residents and from 172 to 119 MiB for 4,000. The cost is a
compilation of 31 s instead of 18 s, timed together, and a kernel that is half as long again.

### Draws for the Hessian

Cells are one resident's whitened error with 4 of 16 draws, before the control variate.

| Selection by weight | `swissmetro_normal` | Electricity | `town` | `metro` |
|---|---|---|---|---|
| None: all the draws | 0.04 | 0.23 | 0.04 | 0.21 |
| One draw per stratum | 0.33 | 0.46 | 0.33 | 0.58 |
| One antithetic pair per stratum | 0.29 | 0.54 | 0.30 | 0.57 |
| One run, itself a Sobol set (kept) | 0.14 | 0.64 | 0.14 | 0.52 |
| Differences between residents | 2.8 | 2.2 | 2.2 | 2.4 |

That norm hid one loss. The second derivative by a *variance* near zero had 2.7 times the standard deviation between 150-trip residents,
instead of 0.8. It is nearly a function of each draw's gradient and diagonal information, which the score needs anyway. As a control
variate, that function restored the precision of all the draws, to two digits, in 16 combinations of length and standard deviation.

| Check | All draws | A quarter |
|---|---|---|
| Two mixed Swissmetro models, 6,000 residents, 60 fits: converged, error ratio, coverage, gross errors | 52, 3.4, 95.4%, 0 | 51, 3.5, 94.2%, 1 |
| The same, 200,000 residents | 60, 1.5, 98.7%, 0 | 59, 1.7, 98.6%, 0 |
| `town`, 20 fits: distance, coverage | 0.84, 97.5% | 0.92, 97.1% |
| `zero_sd`, 12 fits: converged, coverage | 12, 98.6% | 12, 98.6% |
| A standard deviation from one trip each, 40 seeds: passed | 37 | 35 |

Except for `zero_sd`, the first column is the earlier kernel. Rounding alone gives a fit other privacy noise, so these few fits establish no
difference, although most rows lean the same way. The intervals' widths were equal to 1%.

### Wrong guesses

- **A line search's candidates can start from each other's modes**, with half the steps. That held on `metro` and `town`. On
  `swissmetro_lognormal`, at whitened distances of 0.2 to 0.8, a mean gain of 0.16 erred by 0.045 instead of 0.004. Only distances up to 0.05
  resume now. At those, the errors of gains and scores equalled those from z = 0 in every query of four fits.
- **The warm-up passes can share their shifts.** The shifts form a group, so every pass drew the same set, and log-likelihoods were low by 0.002 a resident.
- **Tests with AVX-512 cover the other tile size.** One fold mixed trips under AVX2, and `city` did not converge. A test now compiles for AVX2.

### Not kept

| Option | Change in a fit's time | Reason |
|---|---|---|
| Base-2 odds, and no exponential for the chosen alternative | -1% | I expected -7%: a quarter fewer multiplies in a logit, but as many instructions |
| Also a running product instead of a logarithm per block | -2% | Not worth its code |
| 256 or 64 trips per lane instead of 128 | +5% | Padding, or more packs to project on the probes |

The logits, the draws' gradients and the matrix products now take 1.1 to 1.2 times as long as their instructions need on the multiply-add
units, counting padding (16%) and the extra draws of short diaries. Further gains need fewer operations. Not built, with estimates: attributes
that skip their structural zeros (10%), and a compiled clipping loop (4%).

## Third round: 64 candidates

Replaying a default fit's 43 queries on 200 residents took 914 ms beside 2,000 running nodes: 544 in the kernel, 70 for noise, and
about 180 for calibration, fixed costs included. Probes were half of the kernel. In a running `metro` that had a third of the machine, the
nodes' main threads took another 35% of their CPU time, with about five wake-ups a second each.

Variants ran at the same time on one core, at a load of 56 to 83. Figures are medians of 7 fits, in ms of kernel time.

| Change, cumulative | Before | After |
|---|---|---|
| Steps against the most probable alternative, which saves one of four exponentials, and only the nonzero terms | 430 | 444 |
| The utilities of four probes at a time | 520 | 470 |
| One logarithm for those four, and prefetching the trips | 549 | 484 |

I expected 9% from the first row, which removes a fifth of the inner loop's vector instructions. But its loops over two or three terms
are bound by latency. The last row's changes gained 4.5% by themselves.

| Other change | Gain |
|---|---|
| Noise from an AES keystream, and one word for a trial of exp(-1/2) | About 70 to 23 ms a fit. The later fit had 35 queries, and they did not run side by side |
| A repeated keepalive neither samples presence nor wakes the worker. A thread that waits for the interpreter lock wakes every 50 ms, not 5 | Not timed apart |

Not built: a polynomial without range reduction for short probes would halve the inner loop, but no public bound holds for a lognormal
coefficient's change. [The whole fit's times](single-machine-performance.md#the-derivative-free-fit) include all the changes.
