# A host with wrong but plausible diaries

## Problem

One host of ten imported `rain` inverted. The fit converged at -0.58 ± 0.014 for -0.80, without a warning. The test had to cost almost no budget, leak nothing by
its timing, and leave honest neighbourhoods alone in 19 fits of 20.

## On the node

| Option | Why not |
|---|---|
| Fit the node's diaries after each job | Unpadded work on diaries delays the next job's answers |
| A padded local query | It costs every node one more query a fit, and keeps the job's arrays |
| **Read the sum of scores of the fit's last query** | Chosen. The node has it before adding noise, the query's centre is the estimate, and its axes are whitened, so the mean score is the step to the node's own optimum |

It takes the Hessian for the identity, and cannot see a node whose scores are too *small*, as when a column is shrunk.

## In the result

A large consortium already buys replicates for absent nodes, and their variance is that between nodes, so the statistic is free. A small one had none: among few nodes they can be
solved for single nodes' noised sums, and those may be of under 500 residents. It now gets them for nodes of 550 or more, if the other nodes together have none or 550. They do not feed
the allowance for absent nodes, for which ten nodes are too few.

A node could instead release how far its sum exceeds a threshold, which has the sum's sensitivity. For one outlier that has the same signal for the same cost, and it would be the first
release that is not linear in the residents' vectors. It was rejected on paper.

Significance is no criterion: with 1,000 residents a node, honest differences are significant. Nor is the ratio to the variance between residents. The inverted host gave about 0.4 of
their standard deviation, and honest constants have 0.55. So constants are exempt, and slopes have a tolerance relative to their size.

## Tuning

`python -m benchmarks.accuracy.wrong_hosts` has 10 nodes with 10,000 residents at epsilon 3, and the wrong host holds about 12%. Warnings in the result:

| Tolerance | Seeds | Slopes vary by 25% | Inverted | Ten times too large |
|---|---|---|---|---|
| 30% of the size, or 0.15 of the fit's unit | 0:6 | 0 of 6 | 4 of 6 | 0 of 6 |
| 30%, or 2.5% of one trip's standard error | 0:20 | 2 of 20 | 20 of 20 | 20 of 20 |

The rescaled host dominates the Hessian, so the estimate falls to a tenth and the nodes differ by far less than a unit that was measured on typical residents. A floor that
follows the Hessian shrinks with it. Two false alarms in 20 were too many, so the tolerance became 40%.

**What that missed.** An independent test fitted `km ** 2` on three nodes whose residents were assigned in turn, and 7 of 8 fits warned. Replicates are clipped at 1.5 times the
typical score. Skewed scores then have a clipped mean that is not zero, and a mean that all nodes share passes for variance under random signs. The score's own layers measure that
mean, and its square is now subtracted: 0 of 8 warn. The case `skewed` reproduces it with 3 trips a resident, but not with 20, which is why tuning never showed it.

[The manual](../docs/degraded-machines.md#measurements) has the results on new seeds.
