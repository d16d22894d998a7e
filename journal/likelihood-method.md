# Simulating each resident's likelihood

The present kernel is the second. The first, of release 9910925, is recorded at the end. The times here precede the
changes to its loops in [node-cpu.md](node-cpu.md#second-round).

## Problem

The first kernel put candidates in SIMD lanes and returned their log-likelihoods. It failed three needs:

- The estimator whitens by each resident's whole Hessian.
- Its time depended on diary values: Newton's method stopped early, expansions were cached, constant
  attributes were skipped, and overflow selected a slower loop.
- Sixteen draws at the mode miss much of a wide lognormal posterior, which is a plateau that ends in a
  cliff. Every converged fit of `swissmetro_lognormal` at 200,000 residents was a gross error.

The targets were a bias under 0.3 sampling standard errors at 400,000 residents, a small simulation
variance, a mean Hessian within 3%, and an expansion no slower than the first kernel's 64 candidates.
**The last was missed**, by a factor of 3.5.

## Layout

| Option | Outcome |
|---|---|
| Candidates or draws in lanes | Not built. Newton's method needs a second layout and scalar algebra, where a branch on a value is easy to write |
| Trips in lanes | Not built. A one-trip diary wastes 15 of 16 lanes |
| Residents in lanes, long diaries divided among up to 16 | Kept. One code path, and the types allow no branch on a value. Padding adds 16% on a `metro` node |

Residents are grouped by the power of 2 above their own stored length. Packing by rank would waste less, but
one diary's length would then change other residents' draws, and the sensitivity bound would not hold.

## Scores from differences

A probe's log-likelihood difference plus half the Hessian's diagonal leaves a third-order error, which grows
with the resident's attributes and the probe's length. Subtracting instead the probability-weighted mean of
all alternatives' log-probability differences removes the whole remainder. That combination is algebraically
the directional derivative: once factored, it needs utilities at the probes but no log-likelihood there.

## What each part gains

Each row removes one part from the final kernel. A cell is the simulation variance over the sampling variance,
then the error of the mean Hessian, both in percent, from 30 calls of `measure_errors` in
`benchmarks/cases/simulation_error.py`. Hessian errors below 1% are measurement noise.

| Without | Swissmetro lognormal | Times of 99,999 | Sigma 2.5, 4 trips | Sigma 2.5, 150 trips | 6 of 150 trips usable | `metro` |
|---|---|---|---|---|---|---|
| Nothing | 0.03, 0.1 | 0.06, 0.3 | 0.10, 0.9 | 0.9, 1.0 | 0.7, 0.6 | 0.4, 0.4 |
| Motion of the draws (plain Louis) | 0.18, 18 | 160, 8,500 | 0.4, 3.7 | 22, 56 | 1.4, 2.7 | 31, 72 |
| Its acceleration | 0.03, 0.2 | 0.06, 13 | 0.10, 1.4 | 0.9, 2.5 | 0.7, 0.9 | 0.4, 1.7 |
| Full centring near a step | 0.03, 0.1 | 60, 1,900 | 0.3, 0.5 | 1.2, 0.4 | 0.6, 0.6 | 0.4, 0.4 |
| Ridge control variates | 0.03, 0.1 | 0.06, 0.3 | 0.10, 0.9 | 1.0, 1.0 | 0.6, 0.8 | 2.7, 3.4 |
| Defensive density | 0.7, 2.0 | 0.01, 0.1 | 46, 76 | 43, 54 | 1.9, 2.3 | 0.4, 0.4 |
| Separate scale below the mode | 0.05, 0.2 | 0.06, 0.3 | 0.2, 0.9 | 10, 18 | 0.7, 0.6 | 0.8, 1.1 |
| Shear along the ridge | 0.06, 0.2 | 0.06, 0.3 | 0.2, 1.0 | 17, 29 | 0.7, 0.6 | 1.9, 1.5 |
| More draws for wide distributions | 0.2, 0.2 | 0.06, 0.3 | 5.0, 20 | 25, 52 | 17, 14 | 0.4, 0.4 |
| More draws for short diaries | 0.8, 1.4 | 1.0, 1.2 | 5.0, 20 | 0.9, 1.0 | 0.7, 0.6 | 0.5, 0.6 |
| Newton steps after the fourth | 860, 680 | 0.06, 0.3 | 0.10, 0.5 | 95, 220 | 0.8, 0.9 | 1.5, 1.6 |
| Logistic scale 0.7 (0.6 instead) | 0.05, 0.1 | 0.11, 0.8 | 0.2, 0.5 | 1.4, 4.2 | 1.3, 1.4 | 0.7, 3.1 |

The heat-equation control variates serve the second derivative by a *variance*, which is a difference of order
sd² between terms of order 1. At a standard deviation of a tenth of one resident's standard error, its
per-resident noise is 0.03 to 0.6 of the information for a normal coefficient on 8 to 60 trips, up to 4 for a
lognormal one beside a wide normal one, and 0.7 to 11 on one trip.

## Wrong guesses

- **Scrambling alone makes the retained point ergodic.** It does not: a linear scramble keeps the leading
  bits, so 16 points in 6 dimensions stay in the same orthants for ever. `metro` had a bias of 7.6 standard
  errors. Permuting the dimensions, reflecting within the net and adding the ridge controls, measured
  together, brought it to 0.09 ± 0.04.
- **Six Newton steps suffice**, as they do for `metro`. Swissmetro diaries padded to 150 stored trips had a
  variance of 37%. With an initial radius of 1 instead of 2 and ten steps it is 0.2%.
- **The Hessian's heavy tails at a time of 99,999 were rounding.** They came from the cross term of a change in
  the standard deviation and one in z. The acceleration removed them (largest whitened error 51, then 0.7) and
  halved the per-resident noise on `metro`.
- **The information at the mode tells when a standard deviation is small.** On one-trip diaries the heat
  equation's fourth derivative then gave errors of 240. The test now includes information that the draws can reach.

After a move of 190 standard errors, the first call on 150-trip diaries with sigma 2.5 had a bias of
0.74 ± 0.18, before the last changes to the draws. Changing `draw_count` from 16 to 64 between calls left
0.17 ± 0.04 on `metro`. Neither triggers a new warm-up.

## Speed

Times are for 200 `metro` residents, in thread CPU time, on a machine at a load of 15 to 36. Three alternating
runs gave 7.2, 6.8 and 7.3 ms for the first kernel's 64 candidates, and 24.9, 22.8 and 26.2 ms for an expansion.
The first kernel's accurate loop, which its Hessians needed, took 48 ms.

The roofline: an expansion has 8,600 multiply-adds per trip, or 5.7 ms at the measured limit, so the target
needed 80% of the limit. The kernel reaches 23%. Padding and the extra draws of short diaries add 35%, and a
logit evaluation issues about twice as many vector instructions as multiply-adds. The profile is 22% gradients and
information per draw, 18% matrix products, 14% logits, 9% sums of sensitivities and 6% clearing memory.

| Change, timed alone | Expansion |
|---|---|
| Directions that change one alternative, instead of dense probes | -12%; I expected -30% |
| 128 trips per lane instead of 64 | -12%; 32 gave +8% and 256 gave -8% |
| Not kept: constant numbers of alternatives and random coefficients | No gain |
| Experiment: the per-draw loops read one block, so that they stay in the first-level cache | No gain beyond the noise of about 20% |
| Experiment: no division in the softmax | No gain beyond that noise |

So the loops appear bound by instruction issue, and further gains need fewer operations. Not built, with estimates:
keeping each draw's probabilities instead of evaluating them twice (8%, at memory proportional to the draws), and
starting Newton's method from the previous mode (5% of an expansion and 30% of a line search, but a stale start
is slow to leave when a sigma has grown).

**What constant work costs.** Every resident takes 10 Newton steps at 16 draws, where 6 were enough for `metro` and
the first kernel usually took none. They are 18% of an expansion's multiply-adds and 64% of a candidate's. The first
kernel's cached expansions and constant attributes had gained 10% and 4%.

Compiling takes 15 s, against 21 s for the first kernel in alternating runs.

## The first kernel

### Problem

The search takes slopes, curvatures and score products from each resident's log-likelihood
differences. Simulation variance in a slope adds to both the curvature and the score products, so
it makes standard errors too small. It has to be a few percent of the information in every direction.

The starting design drew around the posterior mode, kept the draws fixed across candidates and
reweighted them by the prior. For a coefficient whose posterior has a share r of its precision from
the data, the relative variance of the spread's slope is then about ((1 - r) / r)^2 per antithetic
pair. It is unbounded for short diaries and spreads near zero, and undefined at zero.

### Options

| Option | Outcome |
|---|---|
| Fixed draws with the Laplace integral as a control variate | Not built. It removes the Gaussian part of the variance, but non-Gaussianity in any other coefficient still multiplies the same unbounded factor, and zero remains undefined |
| Detect resident-level columns and move them into the means | Not needed: the mixed derivatives at the mode shift the posterior for every coefficient, by resident |
| Move the draws with each candidate's Laplace approximation (direct loop) | Kept. Right everywhere, at five times the cost of the factorized loop |
| The same draws, factorized, with the candidate-by-draw residual expanded to second order | Kept as the default. The first order uses the exact gradient at each draw, so slopes equal the direct loop's |

### Simulation error

Variance is that of one query's slopes over the variance between residents, in the worst direction,
from 24 queries with `draw_count=16`. Curvature error is the largest over whitened random directions at
radius 0.3, against the direct loop at 256 draws. Synthetic cases have 600 to 4,000 residents.

| Diaries | Slope variance | Curvature error, default | With `exact=True` |
|---|---|---|---|
| `city`, 150 trips, 6 random coefficients | 1.2% | 4.8% | 0.2% |
| `town`, 30 trips | 0.3% | 9.2% | 0.1% |
| 12 alternatives, 30 trips | 0.3% | 8.0% | 0.3% |
| A mode with a 1% share, 60 trips | 0.3% | 3.9% | 0.3% |
| A spread of zero scored at 0.05, 60 trips | 0.1% | 0.2% | 0.3% |
| 10 trips | 0.2% | 0.3% | 0.1% |
| 2 trips | 2.1% | 3.3% | 3.0% |
| Swissmetro, 1 random coefficient | below 0.1% | below 0.1% | 0.1% |
| Swissmetro, 3 random coefficients | 4.1% | 1.9% | 3.8% |
| Electricity, 6 random coefficients | 4.3% | 1.0% | 1.0% |

Mean slopes differed from the pooled estimator's by at most 0.002 of a resident's standard deviation,
which is about what that comparison resolves. With 100 diaries of 3,000 trips and probes of radius 0.002
the difference was 0.009; whether the reference or float32 causes it was not established.

I expected the second-order residual to be accurate enough for standard errors. It is not: it uses the
curvature at the mode, where a skewed posterior needs the average. An early version was off by 22% for
a rare mode's spread. Hence `exact=True` for the queries that measure curvature.

### Lognormal coefficients

The spread of `city`'s cost coefficient had ten times the variance of any other parameter. The data tie
the constants to the coefficient, not to its logarithm, so the posterior is a curved ridge.

| Change | Worst variance, `city` | 2-trip diaries, 16 draws |
|---|---|---|
| Gaussian map | 11.3% | 2.4% |
| Shear along the ridge, faded by the data's share of the precision | 7.8% | 2.5% |
| Shear, not faded | 4.9% | 3.1% |
| Shear, and each candidate linearized again at its own centre | 1.6% | 4.8% |
| The same with logistic scale 0.58, 0.72, 0.78 instead of 0.64 | 2.2%, 1.2%, 1.2% | 7.8%, 4.6%, 5.4% |

The fade was a wrong guess. The scale is 0.75, and short diaries get twice the draws.

### Speed

#### First round

The first version spent 15% of its time in the innermost loop. The machine was too loaded to time
each change alone, so these are shares of a sampling profile and of the multiply-add limit.

| Finding | Change |
|---|---|
| Functions that returned tiles were calls, through memory | Forced inlining; the direct loop went from about 65 to 27 ms |
| LLVM unrolled loops of three iterations, with prologues | Runtime unrolling is off. An `optsize` attribute did not reach every caller |
| Looking up each trip's chosen alternative, 2% and a second pass | Totals per resident, computed once |
| Cache misses on a diary's first read, 5%; derivatives one coefficient at a time, 9%; register spills | Prefetching, tiles of six, one running bound: together from 34% to 51% of the limit |
| Tiles of 8 trips spill under AVX2 | Tiles of 4 there: from 19.5 to 13.8 ms |

That left 7.3 ms for 200 `metro` residents: a quarter in the innermost loop, and 30% in each
candidate's utilities and exponentials.

#### Second round

One process per variant, all pinned to one core, took turns query by query, 60 or 100 times each.
Figures are median changes in thread CPU time against the row above. Ratios varied by about 2% between
runs, while absolute times varied by half. "Fit" replays the 30 queries of a `city` fit (70 nodes,
epsilon 6) on one node, three times.

| Change | 64 candidates | 42 candidates | Fit |
|---|---|---|---|
| Innermost loop over 48 lanes when 64 are not needed | +2% | -4% | 0% |
| Odds in base 2: 5 multiplies per exponential instead of 8 | -1% | 0% | -1% |
| Sum the terms that a diary never varies once per resident | -4% | -4% | -3% |
| Reuse the expansion while the incumbent stays close | -10% | -10% | -3% |
| Transform 8 draws at a time, in the used lanes only | 0% | -3% | -2% |
| Keep workspaces between queries; reduce lanes by shuffles (not timed apart) | -6% | -2% | -3% |
| Give a distant candidate its own pass, with draws in lanes | 0% | +1% | -19% |
| Innermost tiles over candidates and draws, unrolled for 3 and 4 alternatives | -6% | -5% | -2% |
| Store odds so that a tile of trips is contiguous | -4% | -5% | -2% |
| All of these against the start, in one run | -21% | -28% | -30% |
| The same under AVX2 | -28% | -35% | -39% |

The last two changes together gained 10% in one run and 4% in another. Unrolling without the new tiles
gained 2%, and the tiles without unrolling 3%: the loop was bound by loads and by loop overhead at once.

The profile of one repeated query hid the largest gain. In a real fit the previous incumbent is a
candidate, and it alone sent up to 46% of the trips through the direct loop for all 64. The first query
now takes a third of the time. The round has two costs: compiling takes 16 s instead of 10 s, and the
saved expansion takes 1 KB per `metro` resident.

Reuse does not bias slopes, which come from the exact gradient at each draw. A move of 0.045 in a fixed
coefficient changed curvatures by at most 0.05%. Over five late queries of the fit, the mean squared
error against the direct loop at 512 draws was 0.05 to 0.07% of the variance between residents, both
before and after these changes.

| Not kept | Change at 64 candidates | Remark |
|---|---|---|
| Skip alternatives that no trip of a block has | +9% | I expected -10%, but 86% are available and the loops become indirect |
| The same with trips sorted by availability | +5% | |
| Exponentials by `vreduceps` and `vscalefps` | 0% | |
| Estrin's scheme for the polynomial | +3% | |
| LLVM's `ilpmax` scheduler | +1% | |
| Odds for 16 trips at a time | +4% | |
| Odds in tiles over candidates and trips | -2% | Needs four more specializations and a new overflow bound |
| Contiguous tiles for probabilities too | +1% | |
| Prefetch two blocks ahead instead of the next diary | +2% | |
| A constant number of alternatives everywhere | +1% | Against unrolling the innermost loop only |

The curvature test in twelve dimensions turned out to pass by luck: it failed under AVX2 and for half of
other seeds, before these changes too. The oracle's own error was about 0.03 of a tolerance of 0.04, and
float32 sums of weights added noise with a standard deviation of 0.023. The oracle now has four times the
points, and summing weights as differences from candidate 0 cut the noise to 0.011.

Numba's cache key covers only the file of the entry point, so an edit elsewhere silently ran old code.
The key now includes a digest of the whole package.

## Analytic scores and Hessians as built

The inputs are first differences of every alternative's log-probability between a probe and the centre.
At one draw, a trip's score is the chosen alternative's difference minus the probability-weighted mean of
all the differences, and its information is their covariance. The log-sum cancels from both, so the
kernel evaluates only utilities at the probes. This combination **equals the directional derivative**,
at any probe length. The part of a probe that differs by draw enters through that draw's gradient and
information in the random coefficients.

The resident's score is the posterior mean of the draws' scores. The negative Hessian is their mean
information minus the covariance of their scores (Louis 1982). The draws move with each probe as the
posterior does, which keeps the simulation error small for any diary length and for standard deviations
down to zero.

A draw costs several times as much in the Hessian as in the score. So the Hessians of `--proposer newton` use one quarter of the
draws, selected by weight (`hessian_draw_count`), which leaves their expectation unchanged. The noisiest entries, those
of each random coefficient's own two parameters, have a control variate from all the draws.

## Simulation errors by case at c26afe9

    python -m benchmarks.accuracy.kernel_error --differences --repeats 25
    python -m benchmarks.accuracy.kernel_error --hessian-draws 4 --repeats 200

The table shows scores and Hessians taken from `score_candidates` at `draw_count=16`, by central differences of lengths
0.002 and 0.005. Figures in brackets are those of `expand_log_likelihoods`, from the second command.

- *Bias* is the shift of the estimate, in sampling standard errors at 400,000 residents.
- *Variance* is one call's simulation variance over the sampling variance.
- *Hessian* is the relative error of the mean Hessian.
- *Hessian noise* is one resident's whitened error relative to the identity. Residents' exact Hessians differ by 1.7 to 4.5
  in that unit, in the eight cases measured.

The first three are for the worst parameter or direction, so they include the noise of this measurement and of its reference.
With 600 or more expansions and 20 reference calls, the biases were 0.16 ± 0.09 for Electricity and 0.08 ± 0.07 for `metro`.

| Case | Reference | Bias | Variance | Hessian | Hessian noise |
|---|---|---|---|---|---|
| Swissmetro, normal time | Quadrature | 0.03 ± 0.03 | 0.01% | 0.2% (0.0%) | 0.17 (0.06) |
| Swissmetro, lognormal cost and a normal constant | Quadrature | 0.04 ± 0.04 | 0.02% | 1.1% (0.1%) | 0.69 (0.20) |
| Swissmetro, 3 normal coefficients | 4,096 draws | 0.07 ± 0.06 | 0.02% | 0.7% (0.2%) | 0.64 (0.18) |
| Electricity, 6 normal coefficients | 4,096 draws | 0.66 ± 0.54 | 0.55% | 2.7% (0.6%) | 1.25 (0.55) |
| London, sigma 2.5 and two normal constants | 4,096 draws | 0.14 ± 0.09 | 0.68% | 3.7% (0.8%) | 3.79 (1.79) |
| Normal constants with standard deviations 8 and 4, 3 trips | Quadrature | 0.11 ± 0.05 | 0.05% | 1.3% (0.1%) | 0.85 (0.20) |
| One trip | Quadrature | 0.01 ± 0.02 | 0.00% | 0.4% (0.0%) | 0.39 (0.08) |
| Times of 99,999 with a normal coefficient | Quadrature | 0.16 ± 0.12 | 0.06% | 1.7% (0.1%) | 0.45 (0.14) |
| Sigma 2.5 and two normal constants, 4 trips | Quadrature | 0.12 ± 0.14 | 0.04% | 2.0% (0.8%) | 2.67 (0.65) |
| The same, 150 trips | 4,096 draws | 0.36 ± 0.19 | 0.72% | 1.6% (1.5%) | 0.66 (0.35) |
| Two wide normal coefficients, 150 trips | 4,096 draws | 0.08 ± 0.19 | 0.04% | 0.1% (0.1%) | 0.08 (0.07) |
| 6 usable trips of 150, wide constants | 4,096 draws | 0.54 ± 0.56 | 0.62% | 1.9% (0.8%) | 0.88 (0.41) |
| 3,000 trips | 4,096 draws | 0.20 ± 0.20 | 0.01% | 0.1% (0.0%) | 0.01 (0.01) |
| `town` | 4,096 draws | 0.14 ± 0.13 | 0.05% | 0.3% (0.1%) | 0.12 (0.08) |
| `metro` | 4,096 draws | 0.77 ± 0.29 | 0.52% | 4.7% (1.0%) | 0.44 (0.40) |

`--probe-length` compares the differences themselves with quadrature. In five cases, their mean error was below 0.0001 times
the probe's length, up to a length of 0.02. At a length of 0.1 it reached about 0.001 times that length, with a sigma of 2.5.

The least accurate cases known have Hessian errors of 4 to 5% at `draw_count=16`: 150 trips with a sigma
of 1 to 1.4, and 6 random coefficients with 12 usable trips of 150. Quadrupling the draws leaves about 1%.
