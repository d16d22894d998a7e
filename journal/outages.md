# Outages

## Problem

Release 564bd18 ran a job on whoever answered, down to half of the eligible residents. With a third of the nodes paused, a fit
reported convergence 34 standard errors from everyone's estimate, with no warning.

## Why running nodes were missing from estimation steps

`tests/deterministic/test_outages.py` reproduces three mechanisms. The original fault histories were not available, so which
of them caused each recorded omission is unknown.

| Mechanism | Nodes in the step, of 30 | Change |
|---|---|---|
| A new leader opens queries after 500 ms without arrivals, although a relay has yet to report | 15 | The outage limit holds the query |
| A node that is silent for about a second is cut off without a late mark | 29 | Relays report the silent nodes' residents, and the quorum waits for those that the job cannot spare |
| A node that reconnects declines all queries in flight, and two declines made it a straggler | 29 | Only a decline of the oldest open query counts |

An omission within the job's tolerance can still happen, and is counted as unreachable.

## Decisions

These were reasoned, and the alternatives were not built.

- **The limit covers search queries**, because a search without a region ends at the wrong point.
- **A node past the job's timeout is unreachable**, because its absence causes the same bias.
- **The leader waits up to 1.5 s while nodes are still returning.** Otherwise the next query would lack 5% of the residents,
  or 10% after two minutes, all from one region.
- **`job continue` removes nodes for good.** With a raised limit alone, their return moves the optimum in mid-fit.
- **A small consortium waits for any missing node, unless the ledger lists it as absent for two minutes.** Without that exception,
  one dead node would add two minutes to every job for a week. The same list gives the expected nodes.
- **The participation floor stays**, for residents who are offline on reachable nodes, which the outage limit does not see.

Wrong guess: that offline counts could be derived for old jobs too. That added a study to a resident's record in the released
consortium's test, so it is a rule of format 3.

## Measurements

One run on a shared machine: a local cluster of one operator, 15 nodes and 24,000 residents, with release 564bd18's search, at
epsilon 2. Five nodes, whose residents prefer transit, were stopped with SIGSTOP for 60 s. The observed share is 0.2972.
No job's spending changed between 8 s into an outage and its end.

| Outage | Steps before it: fit, table, forecast | Seconds from the return to a step | `asc_transit` (s.e. 0.009) | Tabulated share (0.0013 to 0.0017) | Predicted share (0.0011) |
|---|---|---|---|---|---|
| None | | | -0.020 | 0.2971 | 0.2972 |
| A third | 0, 0, 0 | 0.57, 0.44, 0.74 | -0.026 | 0.2965 | 0.2974 |
| A third | 1, 1, 0 | 0.75, 0.80, 0.73 | -0.022 | 0.2973 | 0.2972 |
| A third | 6, 2, 0 | 0.17, 1.05, 0.69 | -0.027 | 0.2984 | 0.2975 |
| 6.7%, for good | 0, 0, 0 | Ended after 125 s, with a warning | -0.076 | 0.2886 | 0.2971 |

The last row is six standard errors off. Below the limit, the warning is a small consortium's only protection.

## Measurements with the derivative-free search

`python -m benchmarks.cluster.outages --residents 60000 --nodes 60 --seed 3000`, at fb44c5d, on a shared machine with a load of up to 290 on 32 cores.
The third of the residents whose nodes like transit most was stopped with SIGSTOP for 60 s. No job's spending changed between 8 s into an outage and its end,
and none of these jobs had an unreachable resident in any step.

| Job | Steps before the outage | Seconds from the return to a step | Result | Without an outage | All residents |
|---|---|---|---|---|---|
| Fit, the constant's mean (s.e. 0.0055) | 0, 4, 8, 12, 13 of 16 | 0.49 to 0.79 | 0.3803 to 0.3891 | 0.3835 | 0.3868 |
| Tabulated share (0.0012) | 0, 1, 2 of 3 | 0.09 to 0.16 | 0.5688 to 0.5699 | 0.5686 | 0.5692 |
| Predicted share (0.001) | 0, 1, 2 of 3 | 0.09 to 0.28 | 0.5681 to 0.5683 | 0.5682 | |

When the region stayed away, the job's reason gave its share, its number of nodes and the `job continue` command. The fit then gave 0.203, with
a warning that it omits 33.1%. An outage of 7.8% waited 120 s and warned. Both warnings now say that the intervals may not cover the difference,
and how large a bias one standard deviation would cause. With the outage's nodes [treated as one](absence.md#calibrated-node-weights), an
outage of 8.3% ended 2.0 standard errors off. A small consortium has no replicates, so its intervals do not widen.

A network partition ends more slowly than a freeze. On separate machines, one took 4.4 s from the heal to a step. A node sent no SYN for up to 2 s
between attempts, because the backoff followed the connection timeout. The timeout now counts toward the backoff, which by arithmetic saves up to 1 s.

## The rules as built

It rejects a seal, of a search query too, whose unreachable share exceeds the job's limit at the query's opening. The
leader abandons such a query and opens no other until enough nodes are ready. While nodes are still returning, it waits
up to 1.5 s for the next ones, or a fifth of the outage's duration if that is shorter. It also applies the [two-minute wait](../docs/researchers.md#outages), which starts at a time on
the ledger, so a failover does not repeat it.

The leader lists the nodes that have not been ready for two minutes in `AbsentNodesListed`. A job does not expect those
that have been listed for a week when it starts, or that its researcher removes with `OutageLimitsSet`. Their residents are
not eligible for that job. See [journal/outages.md](outages.md).
