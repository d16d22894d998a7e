# A Hessian with every move

## Problem

The search measured a Hessian, or steered by outer products, and then made up to five cheap moves. Traces against the pooled optimum showed that it crept.
Distances are whitened norms; a sampling error is about 0.01 for `metro`.

| Case | Distance after each move | Rounds; budget |
|---|---|---|
| `metro` | 4.9, 4.0, 3.2, 2.7, 2.2, 1.5, 0.76, 0.30, 0.09, 0.05 | 11; 13% |
| `metro` at epsilon 0.18 | 4.9, 4.4, 3.4, 2.8, 2.5, 2.0, 1.4, 0.76, 0.47, 0.32, 0.24, 0.14 | 13; 27% |
| Its plain logit | 5.3, 5.1, 4.8, 4.6, 4.2, ... 0.5 | 25; 22% |
| London's logit, 5,891 households at epsilon 1.5 | 1.56, 1.54, 1.47, 1.45, ... 0.6 | 24; 33% |

- The trust region divided a resident's loss among the trips only as far as the scores' variance showed repetition, so 150 trips counted as one.
- One logarithmic coordinate at its limit shortened the whole move.
- Outer products of long diaries overstate the curvature, and cost ten times the budget of a Hessian, whose norm is smaller.
- Eigenvalues were floored at their noise, so a basis gained a factor of 2 to 4 a round on a condition number of 600.

## Decision

A Hessian is now [one query](joint-hessian-release.md), with the move and the score, so every round has one. Outer products and the moves between Hessians are gone; BFGS only corrects after a loss.

| Part | Why |
|---|---|
| Eigenvalues without their mutual repulsion, floored at half of the noise | Against shrinkage toward the identity, London's slowest coefficient reached 65% of its value, not 54% |
| A move's prior: about half a unit in each parameter | Without it, noise alone moved a rare choice's coefficient by a unit each round, and one nested fit in ten ended over 1.9 away; with it, 0.8 |
| A ridge along every parameter that few residents inform | The same coefficient overshot, which hid its residents |
| A parameter's limit doubles while its derivative does not fall | A constant 16 units from its start took 25 moves |
| Limits as bounds of the step, and a trust region that grows with the root of the trips | See above |

## Starts and ladders

With 150 trips a resident, `metro`'s second move was rejected or gained little in 4 of 5 fits: a normal coefficient started with five times its standard deviation. Starts now fall with the fifth root of
the trips beyond ten. Cells are the mean rounds of five searches, scaling included.

| Variant | Rounds |
|---|---|
| Before | 7.8 |
| Half of the lognormals' start; six times the budget for early Hessians | 8.0; 7.2, for twice the budget |
| That half, and 0.6 of the standard deviations' (about what was chosen) | 6.6 |
| And four times the budget for early Hessians; and a limit of 1.6 on logarithms | 6.4; 7.0 |

The ladders of all parameters are one query instead of five. At epsilon 0.14, a gradient with three times the noise cut the search from 10.5% to 5.6% of the budget, but it ended twice as far from the optimum, so that was not kept.

## Queries of a whole fit

Each is one sequential round. These are single in-process fits of 400,000 residents, resampled from 3,000 (from 1,200 where starred), with the estimation's merged rounds.

| Model | Before: queries; rounds | Now | Node time for 200 residents, s |
|---|---|---|---|
| `metro` (mean of four fits) | 36; 17 | 9.2 | 0.3 |
| At epsilon 0.18 | 25 rounds | 13 | 0.55 |
| With 40,000 residents | 48 rounds | 16 | 0.78 |
| Its plain logit | 43 rounds | 11 | 0.15 |
| Nested | | 12 | 1.1 |
| Box-Cox logit* | | 16 | 3.0 |
| Willingness-to-pay mixed* | | 16 | 6.7 |
| Correlated mixed* | | 12, not converged | 3.9 |
| 120 parameters, 19,200 residents from 400, epsilon 20 | 880 queries, on unsampled diaries | 10 | 8.2 |

A binary logit of 128 parameters and 1,500 residents converged on a local cluster in 12 queries, at epsilon 500.

The correlation's estimate jumped by 0.09 between rounds. The copies of a diary share its simulation error, which is 0.3 standard deviations of a resident's score for that model. With 267 copies, that is 5 sampling errors a query, where a real population has 0.3.
The generic evaluator computes every pair of a Hessian on its own, so those families have few rounds but several times the node time. They should measure fewer Hessians, or get the tuned kernel's pairs.

If the move is short and the budget allows, the search's last Hessian gets up to 8% of it, so that the estimation needs none. That saved 0.8 rounds, and cut the first query that waits for every node from 54 to 17 ms.
Four draws instead of eight in the early moves saved no time.

## Accuracy

On 13 survey specifications with 20,000 residents and 30 fresh seeds, 382 of 390 fits converged, and the 104 coefficients covered the capped estimate in 98.6% of cases; none was rejected. The median error was 2.85 sampling errors and the width 3.21.
Seven of the eight failures were Canada's rare bus, whose separation test had lost its last query; that query is now skipped only for much wider intervals.

These have the same 20 seeds before and after, with other changes of the estimation in between. Cells are converged / error / queries; an error is good to about 8%.

| Case | Before | After |
|---|---|---|
| London's logit, 5,891 households, epsilon 1.5 | 15 / 2.38 / 76 | 19 / 2.40 / 20 |
| `london_lognormal` | 10 / 5.70 / 99 | 18 / 3.35 / 21 |
| `canada_rich` | 19 / 3.37 / 60 | 18 / 3.61 / 20 |
| `optima_rich` | 18 / 3.70 / 68 | 19 / 3.94 / 18 |
| `mtc_small` | 20 / 2.87 / 55 | 20 / 3.12 / 17 |
| `mtc`, 200,000 residents | 19 / 3.62 / 154 | 18 / 2.83 / 25 |
| `swissmetro_lognormal` | 20 / 3.85 / 33 | 20 / 3.52 / 18 |
| `small` | 20 / 1.64 / 33 | 20 / 1.48 / 16 |
| `town` | 20 / 1.43 / 43 | 20 / 1.46 / 16 |
| `rare_mode` | 20 / 1.52 / 53 | 20 / 1.85 / 19 |
| `rare_attribute` | 17 / 1.72 / 50 | 17 / 1.92 / 18 |

On 60 further seeds, `rare_mode`'s error rose from 1.58 to 1.72, at the same width and coverage. The reserve for late changes explains at most a quarter of that; the rest is unexplained.
Canada converged in 56 of 60, against 36 of 40 before. `rare_attribute` converged in 26 of the manual's 30 seeds, against 28.

## What failed

On London's logit, with 20 seeds each; the default's median distance was 0.49.

| Variant | Distance |
|---|---|
| No shrinkage of the gradient | 0.85 |
| Moves 1.4 times as long; momentum of 0.4; a push away from zero | 0.52; 0.59; 1.24 |
| Gradients clipped at the first knot; at 0.6 of it | 0.62; 0.74 |
| The next knot from the layers' traces instead of a released norm | Equal there, but indefinite Hessians have no trace, and a mixed logit of one trip each never arrived |

Several step lengths in one iteration were not built. The probes of an iteration have one centre, so the best length is known only for the next round, whose own Hessian supersedes it.
