# Scoring 64 candidates with shared draws

## Problem

A derivative-free fit needs 64 log-likelihoods per resident in every iteration, and takes first and second differences of
them. Integrating each candidate around its own mode costs 64 mode searches, and float32 rounds the difference of two
totals. The first kernel shared draws, but expanded part of each value to second order, which left its curvatures 5 to 9%
off ([likelihood-method.md](likelihood-method.md#the-first-kernel)).

## Options

| Option | Outcome |
|---|---|
| Fixed coefficients, reweighted by the prior; 4 multiply-adds per trip, draw and candidate | Not built. Its variance is unbounded as a standard deviation approaches 0 |
| Moved draws, every probe at every draw | Not built. About 70,000 multiply-adds a `metro` trip, and 1,024 draws a probe in London |
| Moved draws, every probe at a subsample, control variates from all draws | **Kept.** Scores have the variance of the analytic ones |

The target of 10,000 multiply-adds a trip was missed: the method takes 22,600 at 16 draws and 13,500 at 8. Every moved draw
needs its own exponentials. About a quarter of the inner loop's instructions rescale each sum, which keeps a value exact when
an attribute of 99,999 changes a utility by hundreds.

## The subsample's size

Short diaries and wide distributions multiply the draws by up to 64. Cells are one resident's Hessian noise, and the time of
a call per 1,000 residents in ms, from single runs on a loaded machine.

| The subsample grows as | Swissmetro, normal | Constants of 8 and 4, 3 trips | Sigma 2.5, 4 trips |
|---|---|---|---|
| The draws | 0.08, 34 | 0.19, 87 | 0.83 |
| Their square root (**kept**) | 0.17, 13 | 0.85, 34 | 2.7 |
| Their cube root | 0.17, 11 | 1.26, 26 | 4.5 |

The kept rule's noise is up to 5 times that of an expansion. It has mean 0, and is at most about as large as the differences
between residents' exact Hessians.

## The length of a second difference

At a whitened length of 0.02, central differences missed the mean Hessian by 5% on one-trip diaries and by 22% with a sigma of
2.5. At 0.005 the errors were 0.4% and 2%. In a weakly identified direction, a short whitened step is a long one in the parameters.

## London's noisy residents

A few households had simulated Hessians with norms above 10,000. Those that I inspected mostly cycle or walk where that is
very unlikely, which a cost coefficient 2 to 3 standard deviations out explains. That is a second, narrow posterior mode,
which 1,024 draws rarely hit. Figures are for all 5,891 households, whitened by the scores' outer products. Each row adds one
change to the row above.

| Change | Score variance, summed over directions | Hessian noise: median | Root mean square | Largest |
|---|---|---|---|---|
| None | 0.75 | 16 | | 37,600 |
| A proposal component at a second mode, whose information enters the draws' motion | 0.025 | 19 | | 6,200 |
| Subsample controls for a coefficient's location too | 0.024 | 2.8 | 52 | 1,600 |
| The defensive density centred at z = 0.8 | 0.013 | 2.2 | 35 | 1,060 |
| The prior's precision in those controls' divisor | 0.013 | 1.8 | 12 | 450 |
| An information of 0.05 for the lognormal tail | 0.011 | 1.3 | 7.5 | 260 |

The control for the standard deviation alone had raised the noise along the ridge of mu and sigma, where the three entries'
errors otherwise cancel. The new controls raised the Hessian noise of the electricity survey from 0.43 to 0.55, and lowered
or kept that of the other cases.

Not kept, each against the fourth row's 0.013 and 35: a centre of 1.3 (0.019, 27), no information from the second mode (0.024, 53),
and a proposal that follows the ridge further (0.013, 34). Half the draws give 0.032 and 12 with all the changes.
