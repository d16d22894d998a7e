# Presence weights and replicates

A job that lasts seconds misses the same residents throughout. `benchmarks/accuracy/absence.py` compares a result with that of
all 200,000 residents on 200 nodes, at epsilon 1, for a mixed logit of 4 parameters.

## Weights against a waiting window

Each cell gives, for the transit constant's mean, the mean error in reported standard errors and the coverage.

| Absence | Nothing, 20 seeds | Window of 120 s, 20 seeds | Weights and replicates, 60 seeds |
|---|---|---|---|
| 3% offline, by preference | -5.43, 0% | -1.44, 95% | -0.04, 100% |
| 8% offline, by preference | -14.61, 0% | -3.84, 0% | -0.07, 100% |
| 3% of nodes frozen, a tenth of the variance between nodes | -0.85, 65% | -0.13, 100% | -0.30, 97% |
| A tenth of the nodes different, and frozen 30% of the time | -9.76, 0% | -1.38, 75% | -0.07, 92% |

The window leaves a quarter of the bias, and costs two minutes for each of about five queries. It exists only in the
benchmark. With uniform dropouts and 3% of nodes frozen, weights and replicates widened the four intervals by 1.4%, 8.3%,
2.3% and 1.3% (20 seeds). A tabulated share covered 100%, 97% and 87% under the last three rows (60 seeds). The last is a miss.

## Choices

- The leader counts the samples, so a node needs no wall clock, and a stopped consortium or an outage adds no absence.
- Weights are normalized within a node, and against an average node. Their total is then near a public count, and needs no word.
- Blocks opt in. A flag at its only clip bound would be clipped after weighting, and biased.
- Only singular values above the noise count as variance, so that noise alone seldom widens an interval.

## What failed

- Replicates with two knots at an analysis's clip bound drowned in noise: 85% coverage between neighbourhoods (20 seeds).
  Four knots from a thirty-second of the bound, with the knot that shows the most variance, gave 99% (100 seeds).
- Replicates with 5% of the last round's score had 0.6% of a fit's budget, and often saw nothing: 82% and 78% coverage with
  unreliable nodes. They now get 5% of the whole budget. Also, the error is largest when most unreliable nodes are absent,
  which is when the replicates see the fewest of them, so a node's probability now grows with the current absent share.
  Together the two gave 92% and 95%, on the same 60 seeds that had shown the failure. They were not measured separately.

## A miss on a running cluster

`town` with 30,000 residents on 50 nodes, 15% offline by preference and 5 unreliable nodes, at epsilon 4. Ten consecutive
fits take about a minute, so they share their frozen nodes and are not independent.

| Run | Unreliable nodes' residents missing, from the cohort sizes | Error of the constant's mean, in standard errors |
|---|---|---|
| Before the last two changes, 6 fits | About 25% | -0.5 to 0.9 |
| Before them, 4 fits | About 50% | -2.1 to -3.2 |
| After them, 10 fits | About 70%; 38% in one | -1.7 to -6.2; 2 of 10 covered |

The ten parameters other than that constant's mean and standard deviation covered in all 20 fits. With so few unreliable nodes,
the one or two that remain cannot show the variance of the rest. Not tried: waiting whenever the absent share is well above
its usual value, which the leader's tally already knows.
