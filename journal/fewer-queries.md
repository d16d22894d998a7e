# Fewer queries for a large fit

## Problem

The largest node's work was 80% of a production fit's time, and 7 Hessians were most of that work. A `metro` fit took 10 queries, and its distance from the optimum fell only by a factor of about 0.55 a round.
Distances are root mean squares in one resident's standard deviations; a sampling error is 0.007 for 19,200 residents, and 0.0016 for 400,000.

In the tuned kernel a Hessian costs only 1.7 times a score (19 against 11 ms for 200 residents), and each query also costs a round trip and commits. So the aim was fewer rounds, not cheaper ones.

## The search

The guess was that Newton's steps were too short, as they are for a plain logit from zero. They were not: the best multiple of each step was 0.75 to 1.2. Without any noise the search still took 6 or 7 rounds, and its first Hessian had eigenvalues from -0.23 to 1.9.
The entry that joins a standard deviation to a mean holds that mean's gradient, so far from the optimum it makes the Hessian indefinite. Eigenvalues that it cancels to near 0 gave long axes, along which the next Hessian had eigenvalues of up to 243.

The expected value of those entries is near 0 on long diaries, so the surrogate leaves them out until a move is shorter than 0.15. Cells are the distances of successive rounds, for 400,000 residents at epsilon 1.

| Variant | Distances |
|---|---|
| Before | 0.71, 0.40, 0.21, 0.12, 0.070, 0.026, 0.009 |
| More budget for the search, alone | 0.71, 0.32, 0.14, 0.10, 0.047, 0.014, 0.005 |
| Decoupled while the Hessian is indefinite, alone | 0.71, 0.44, 0.085, 0.021, 0.008 |
| Both, and decoupled after every long move (chosen) | 0.71, 0.40, 0.060, 0.010, 0.005 |
| More budget, and a variance's step as if its likelihood were exactly a normal sample's | 0.71, 0.32, 0.16, 0.21, 0.31, 0.17 |
| Chosen, with larger starts for the deviations | 0.84, 0.39, 0.14, 0.041, 0.009 |
| Chosen, without a lognormal's own gradient in its curvature; or with a looser prior | No change |

The extra budget follows what it costs: a block may always spend what raises the estimate's variance by 0.1%. That is 1.5% of the budget for the slice, and under 0.2% for a fit to the default precision.
It is limited to models of over 16 parameters. A small model gained no round, and its standard errors rose by 5%, because it then reused the search's Hessian.

Decoupling is limited to such models too, and to diaries of over 15 trips. It also saved rounds in a small one (6.3 against 9.1, for a lognormal on 6 trips). But a rare mode's mean and deviation lie on one ridge,
and with the [floor on a small variance](null-variances.md) that deviation's error rose from under 0.6 to 1.0 in one fit.

## The estimation

A plain logit on the same diaries measured 6 or 7 Hessians in its estimation. Its scores vary up to 40 times as much as its Hessian implies, and very differently by direction, so the rounds were spent on whitening the scores' outer products. Each such round also measured a Hessian that was already known.

| Change | Queries; Hessians; width (400,000 residents, epsilon 1) |
|---|---|
| Decoupling and budget only | 9; 6.5; 2.95 |
| The search measures the outer products, if the scores are that large | 8.5; 5.7; 2.02, but 1 of 4 did not converge |
| And a precise search goes on until its move is under 0.04; and outer products are measured without a known Hessian | 9.2; 5.0; 1.98 |

## Result

A node of 4,000 residents needed 3.9, 4.3 and 4.5 s of CPU for a `metro` fit, against 5.6, 5.2 and 5.6 s with the large models' rules off (`benchmarks.compute.node_fit`, alternately, on a loaded machine).
With 200,000 residents, `mtc` converged in 50 of 52 fits against 49, in 20 queries against 24.

These are the queries of one or two fits of 19,200 residents at epsilon 8, without ranges in a dictionary.

| Mixed | Plain | Correlated | Nested | Willingness to pay | Box-Cox |
|---|---|---|---|---|---|
| 8 to 9 | 9 | 9 to 10 | 13 to 15 | 15 | 18, of which 4 find typical values |

## What failed

- **Outer products in a mixed logit's search.** Its scores are large only far from the optimum, so whitening them there spoiled the estimation's basis. At the default precision the median rho of 24 fits was 0.00162, and 0.00145 without them; the worst was 0.0035 and 0.0050.
  An earlier run, before all these changes, had 0.00138. The guess had been the looser condition number, which changed nothing.
- **Handing over after three rounds.** It saved one query, but the first estimation round, which has half of the budget, lay 10 sampling errors from the optimum. The width rose from 1.22 to 1.36.
- **A larger last Hessian in the search.** At 14% of the budget instead of 8%, the estimation measured more Hessians, not fewer.
- **Score-only moves** were not built. The Hessian changes by a factor of 2 to 5 in each of the first three rounds, and the fourth is the estimation's. So each one that is skipped costs a round, which only the generic evaluator's families could afford.
