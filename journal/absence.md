# Presence weights and replicates

A job that lasts seconds misses the same residents throughout. `benchmarks/accuracy/absence.py` compares a result with that of
all 200,000 residents on 200 nodes, at epsilon 1, for a mixed logit of 4 parameters.

## Weights against a waiting window

This section and the next three describe the first design, in which a node's weight was its inverse presence.
[Calibration](#calibrated-node-weights) replaced that, and the [last section](#the-imbalance-of-a-query) has the current figures.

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

## Calibrated node weights

**The mechanism of the miss.** The cluster did not differ from the harness. Its ten fits were one draw of five nodes, and a weight of
1 / presence is right only on average over such draws. The harness at the same size (one set of diaries, 200 seeds) shows it:

| Unreliable nodes' residents absent | Seeds | Coverage of the constant's mean | Mean error in s.e. | Worst |
|---|---|---|---|---|
| Under 15% | 67 | 100% | 0.9 | 1.4 |
| 15% to 45% | 81 | 100% | 0.0 | 0.7 |
| 45% to 60% | 25 | 96% | -1.0 | -2.2 |
| Over 60% | 27 | 48% | -2.9 | -13.1 |
| All | 200 | 93% | -0.2 | -13.1 |

The error was predictable from which nodes were absent, and the leader knows that. Even a complete fleet gave an error, because
the unreliable nodes kept their weight of 1.43. Tabulations on 200 nodes had the same pattern: 95% overall, 78% at 45% to 60% (300 seeds).

**The change.** A node reports its percentage of absence in its heartbeat. For each query the leader chooses a weight that is linear
in a node's odds, such that the weighted cohort has the eligible population's size and mean percentage (`queries/node_weights.py`).
The replicates' factors follow from those weights and from the absent nodes' actual sizes. The tally no longer carries absent shares.
The harness now runs the local cluster's freeze process between queries, and waits as a job does.

| Change, each on top of the previous | Before | After |
|---|---|---|
| Calibration; harness at 50 nodes, 200 seeds. The harness changed with it | 93%, RMS error 0.031, worst 13.1 s.e. | 100%, 0.0048, 2.2 |
| The same on a running cluster of 50 nodes, 10 fits | 2 of 10 (consecutive, on `town`) | 10 of 10, 40 s apart; worst 0.2 |
| A node that missed the last seal counts as absent; running cluster of 200 nodes | 9 of 10, worst 4.1 | 30 of 30 on two new populations, worst 0.3 |
| The same in the harness, 60 seeds, new ones afterwards | RMS error 0.0048 | 0.0013 |
| Over 5% absent, the replicates treat the absent nodes as one; an outage of the 8.3% who like transit least, one run each | 4.3 s.e. off | 2.0 |

The second mechanism was found by logging each seal against its calibration in 30 fits. They differed only after a freeze: a relay reports
a frozen node as ready for 3 s, and all estimation queries of a small fit take 2 s. The query during which a node freezes still lacks it,
and a term of 5% of each node's odds in the replicates allows for that.

Reasoned and not built:

- **Scaling all odds by the current over the usual absent share.** It needs no report from nodes, but during an outage of reliable
  nodes the unreliable ones would stand for all of them.
- **Waiting while absence is well above its usual level.** It costs up to two minutes, and leaves the error of ordinary draws.
- **Treating every unusual absence as one node.** A replicate also holds the sampling variance within nodes. By arithmetic, 3% of
  `metro`'s nodes frozen without a history would widen the intervals by 70%.
- **The window as a job option.** A query's nodes are fixed when it opens, so a window would need new messages for the nodes that return in it.

## Other corrections

- With `--iterations`, the last round's budget was divided among its moves before the replicates took their part. They now
  take it first. With 400 iterations, 30 of 30 fits covered with unreliable nodes.
- A `count` table was a weighted share times the cohort's size, and so too low by the absent share. It is now a total over the eligible
  residents, and the mean diary size is weighted. Sizes are centred on their mean to leave room for the weights, which by arithmetic
  raises that block's noise by at most a factor of 2. Without those weights, the transit trips under 8% offline covered 62% (60 seeds).

## Results

At fb44c5d, on seeds from 3000, which were fixed before the run and not used earlier. The first cluster row is at dc65f20. A cell has
the lowest coverage of the four parameters, and their largest mean error in standard errors.

| Absence | Fit in the harness, 60 seeds | Fit on a cluster of 200 nodes, 10 fits | Tabulated share, 60 seeds | Nothing, 20 seeds | Window of 120 s, 20 seeds |
|---|---|---|---|---|---|
| 3% offline, by preference | 100%, 0.17 | 100%, 0.29 | 98%, 0.06 | 0%, 5.4 | 90%, 1.5 |
| 8% offline, by preference | 100%, 0.14 | 100%, 0.40 | 98%, 0.11 | 0%, 14.8 | 0%, 3.8 |
| 3% of nodes frozen, neighbourhoods | 95%, 0.18 | 100%, 0.33 | 95%, 0.08 | 80%, 0.3 | 100%, 0.2 |
| A tenth of the nodes unreliable | 100%, 0.06 | 100%, 0.22 | 100%, 0.02 | 0%, 8.8 | 85%, 1.0 |

The largest single errors were 2.5 s.e. in the harness's fits, 1.8 on the cluster and 2.8 in tabulations. Counts of trips covered in all 60 seeds.
A window makes a fit take 500 s instead of 8. The cluster's fits were 60 s apart where nodes freeze, and 10 s otherwise.

**Cost.** With uniform dropouts and 3% of nodes frozen, `metro`'s model, 400,000 residents and 2,000 nodes ran in the harness with and without
weights and replicates (8 seeds, a scratch driver, 2,000 shared diaries). The intervals widened by 0.6% on average and by 1.6% for the worst of 40
parameters. The fits took 52.8 steps against 52.5 and 2.6% more words, and never waited. Weighting took under 8 ms of CPU time per node and fit.
No running `metro` was timed with and without them. With 4 parameters on 200 nodes, the standard deviation's interval widened by 7.8% and the others by at most
2% (60 seeds).

**Beyond the four cases** (tabulations at 0dd2eaa, 100 seeds each). Three kinds of absence at once, and node probabilities that vary continuously with the
preference, covered 96% to 100%, also with a largest node of 11 times the mean, or with half an hour of history, which left a mean error of 0.5 s.e.

**What remains.**

- With only three unreliable nodes, coverage was 96% to 97%, but the worst errors were 5.6 and 9.0 s.e. Too few of them may be present to stand for the rest.
- The replicates include the difference between unreliable nodes and the others, which the weights remove. In that case the constant's standard
  error is 0.015, although its RMS error is 0.0013 and its standard error without absence is 0.003. A node cannot subtract the difference, because it does not know it.
- A region with under 5% of the residents counts as independent nodes.

## The imbalance of a query

**The fault.** The [promise check](promise-check.md) found a converged fit 4.5 standard errors from the pooled fit, during an outage of 6.9%.
The harness reproduced it at once, with 5.7 in five seeds. A grid was then fixed: 20,000 and 200,000 residents; 16, 80 and 200 nodes;
2%, 4%, 7% and 9% of the residents frozen; and three populations.

| Scenario | Variance of the constant between nodes | The frozen region | Other absence |
|---|---|---|---|
| `outage` | 3/10 | The most extreme nodes | 3% offline, by preference |
| `outage-distinct` | None | One standard deviation from the rest | None |
| `outage-churn` | 3/10 | The most extreme nodes | Every node frozen 3% of the time |

It showed errors of up to 35 standard errors, from four mechanisms:

1. Replicates that did not stand out of their noise counted as zero.
2. A small consortium had no replicates, and so no widening.
3. Up to 5%, the nodes of a region counted as independent.
4. Replicates describe the present nodes, and cannot show a region, or a group of unreliable nodes, that is unlike all of them.

**The change.** The leader knows each node's weight and whether it answered, so it records a `NodeImbalance` in the seal. The replicates now
measure only the variance between nodes, at full amplitude, and a fit needs one knot for them instead of three. That replaced the
size ratio, the allowance for undetected freezes and the threshold on singular values.

- Each parameter's variance between nodes is the 80% quantile of a posterior. The prior's standard deviation is zero with probability 1/2, and
  otherwise uniform up to that between residents. Without information the quantile is 0.6. This addresses 1 and 2.
- The surplus over the absence that the histories predict counts as one node. This addresses 3.
- An improbable surplus, and any share that the weights leave moved between reliable and unreliable nodes, adds 0.6 resident standard deviations
  times that share in every direction, whatever the replicates show. This addresses 4.

Each cell has the largest error of a fit's four parameters, in standard errors, on the development seeds.

| Version | Fits per cell | `outage` | `outage-distinct` | `outage-churn` |
|---|---|---|---|---|
| Before | 72 | 34.9 | 30.0 | 33.5 |
| Posterior and surplus, without the outage's term. These two were not measured separately | 24 | 4.5 | 30.7 | 8.6 |
| With that term at 0.5 | 72 | 2.5 | 2.1 | 8.6 |
| At 0.6, and for every surplus once over 5% are absent | 48 | 2.1 | 1.8 | 4.3 |

**Confirmation** at e0c1beb, on new seeds (from 7000, and from 700,000 for the grid). All jobs converged. Each cell has the lowest coverage and the
largest error. The machine's load was 80 to 340 on 32 cores.

| Case | Jobs of each kind | Fits before | Fits | Shares before | Shares |
|---|---|---|---|---|---|
| `outage` | 120; before, 72 | 14%, 34.9 | 99%, 2.1 | 26%, 28.6 | 98%, 2.1 |
| `outage-distinct` | 120; 72 | 8%, 30.0 | 100%, 1.8 | 10%, 24.7 | 100%, 1.9 |
| `outage-churn`, 7% and 9% | 60; 36 | 25%, 33.5 | 88%, 2.2 | 28%, 29.6 | 93%, 2.3 |
| `outage-churn`, 2% and 4% | 60; 36 | 39%, 18.1 | **68%, 5.2** | 47%, 14.0 | **77%, 5.9** |
| Three unreliable nodes of 200, at c8812ab, seeds from 100 | 200; 200 | 96%, 7.2 | 100%, 1.5 | 97%, 5.0 | 100%, 1.5 |
| `churn`, without an outage: 20,000 residents on 80 and 200 nodes | 120; 80 | 93%, 2.2 | 98%, 2.5 | 100%, 1.9 | 100%, 1.9 |

Counts of trips covered in all 72 cells, with a largest error of 1.1. In the four cases of the previous section, with 60 seeds each, all fits covered.
Their largest mean errors were 0.22, 0.15, 0.25 and 0.11 standard errors. Shares covered 100%, 100%, 95% and 100%, and counts at least 98%.
On running clusters of 200 nodes at dcb02bb, all 10 fits of each case covered, with largest mean errors of 0.44, 0.32, 0.26 and 0.18. They were 30 s apart where nodes freeze.

**The failed scenario on a running cluster**, at c8812ab: one machine, 5 operators, and the population and regions of `hosts.py create --seed 2 --node-count 80`,
with raised allowances. The leader was killed during the first wait. Fits had the default number of iterations, 120 or 400.

| Frozen | Fits | Standard error of `asc_transit.mean` | Largest z-score of any parameter | z-score of the tabulated transit share |
|---|---|---|---|---|
| None | 2 | 0.014 to 0.015 | 2.0 | 0.5 |
| 3.8% | 2 | 0.037 to 0.038 | 0.8 | 0.3 |
| 6.9%; all waited and warned | 10 | 0.058 to 0.094 | 1.0 | 0.8 |

**Cost.** With uniform dropouts and 3% of nodes frozen, `metro`'s model and size ran in the harness with and without weights and replicates (20 seeds).
Intervals widened by 2.6% on average, against 0.6% before. The worst fit's average was 5.7%, the worst parameter's 6.7%, and one interval of 800 widened by 78%.
Fits took 38.3 steps against 37.6, and 1.3% more words. An imbalance takes the leader 0.2 ms for 2,000 nodes, and search queries have none.
With 4 parameters, intervals widened by 2% to 3% at 200,000 residents on 200 nodes. At 20,000 on 80 they widened by 7% to 9%, and a share's by 14%.
An outage of 7% widens every interval about twentyfold at 200,000 residents, also for the parameters in which the region does not differ.

A first running `metro` gave no figure: its fit had not ended after six minutes on a shared machine. At 5dbdac5, with the machine to itself, fits with and
without 3% of the nodes frozen alternated three times. All converged. With freezes they took 66.9, 51.6 and 48.2 s, and without them 64.9, 54.1 and 52.7.
Intervals widened by 3.4%, 14.4% and 2.7%, with 2.6%, 4.5% and 2.6% of the residents unreachable. The mean of 6.9% misses the target of 5%, and the worst parameter's was 59%.

**What failed.**

- The test for an improbable surplus first used SciPy's gamma distribution, whose import would stall the leader for 150 ms. It now uses the deviance.
- An extreme region also shifts a standard deviation, by the square of its distance. A floor for each parameter at the square of the largest ratio did not
  help: 58% coverage and a worst error of 7.1 with and without it (48 fits of `outage-churn` at 2% and 4%, on 80 and 200 nodes). With unreliable nodes it
  widened unrelated intervals 4.5-fold.

**What remains.** If 3% of 200 nodes are usually absent, a region of 4% is within their fluctuation, and the shares cannot reveal it. The times could:
a region's nodes fall silent within a second, and the leader knows when it last heard each. That was not built. A local cluster freezes its first 3% of
nodes at one instant, so its early fits would count as outages until the simulator staggers them.

The times are [now used](bug-outage-amid-churn.md), and an outage's allowance is 1 standard deviation instead of 0.6.
