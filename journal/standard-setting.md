# The default fit on 486 one-core hosts

**Problem.** The target is 15 s in the [standard setting](../docs/performance.md#community-links), which the derivative-free
fit had never run in. At `c26afe9` it took 60.6 s, and `newton` 23.8 and 21.2 s.

## Where the time goes

Node hosts were about 20% busy, and the leader's consensus process used a third of a core. So latency bounds a fit, not
throughput. `python -m benchmarks.cluster.critical_path` gave these seconds per query. A *dependent* query waits for the
previous result.

| Query | `c26afe9` | `fb44c5d` | With busy hosts |
|---|---|---|---|
| The five that measure the scales, together | 2.6 | 2.5 to 3.2 | 3.3 to 3.4 |
| Quorum, dependent, first differences | 0.75 | 0.70; 0.80 with the 3,280 words of an outer product | 0.94 to 1.06 |
| Quorum, a Hessian's tile in flight | 0.31 to 0.34 | 0.26 | 0.44 to 0.46 |
| Everyone, dependent, first differences | 1.65 | 1.2 to 1.3 | 5.2 to 5.6 |
| Everyone, in flight | 1.07, a tile | 0.69, first differences | |

The planner also changed between the two commits, from 108 iterations to 41 or 42, and that is most of the gain.

## The roofline

A host's core computed 64 candidates for 200 residents in about 28 ms, against 15 ms on an idle core of the development
machine. Padding then takes 1.7 to 2 times the CPU time. The quorum ends near the node with 1,200 residents, and the largest has 4,025.

| Part | Quorum query, s | Query for everyone, s |
|---|---|---|
| Multiply-adds at 70 billion a second, for 2 anchors at 16 draws and 62 probes at one | 0.03 | 0.10 |
| The node's padded time as measured | 0.33 | 0.69 |
| Links and two commits: the rest of a dependent query | 0.37 | 0.55 |

With the present 41 queries, links and commits alone take about 9 s: 17 dependent quorum queries, 4 for everyone, and the
start and end of the tiles. Nodes at the multiply-add limit, padded, would add about 3 s. The measured 23 to 27 s are twice that
sum. Reaching 15 s needs about half as many dependent moves as well as a faster kernel.

On a busy cellular host the nodes together get a thirteenth of the core. That is no padding but CPU time, and the four queries
that wait for everyone take 21 to 22 s.

## Changes kept

| Change | Gain by itself |
|---|---|
| First differences evaluate their probes at one draw | A call with one anchor takes 8.6 instead of 15.3 ms, and with two moved anchors 12.1 instead of 19.1. At the search's 8 draws, 7.9 instead of 10.1 |
| A relay tells a late node so, and the node continues with the newest search query. The grace period is a tenth of one query's time, not of the whole queue's | A Hessian takes 4.4 to 4.5 s instead of 5.3 to 5.7. The two were not timed apart |
| [No shards on a crowded machine](node-memory.md#no-shards-on-a-crowded-machine) | 7 GiB of 65 |

**One draw.** The control variates already replaced the subsample's score by that of all the draws, so the subsample matters only at
second order. With one-sided probes of length 0.001, the simulation variance and the bias agreed to two digits in the 15
cases of `benchmarks/cases/simulation_error.py` that have random coefficients. In a case built against it, with standard deviations near 0 that a
probe changes by 22%, the worst variance rose from 0.10% to 0.71% of the sampling variance. That equals the worst of the other cases.

**The backlog.** A node that is slower than the quorum was late for every query in flight, because it always worked on the oldest.
It now answers a share of them, and so the quorum needs fewer of the other slow nodes. A notice only reorders work, so a lost or stale
one costs time alone. A random order needs no notice, but would leave all 17 seals for the end; it was rejected on paper.

## Not kept

| Option | Outcome |
|---|---|
| Utilities of four probes at a time, sharing the loads, and the first rivals kept in registers | 3 to 7% of a call for 35 lines. The registers alone were within the noise |
| Dropping the rescaling of the inner loop | Not built. It would save about a quarter, but a probe would be wrong for an attribute of 99,999 |
| Sharing an anchor's draws and probabilities between tiles | Not built. The anchor is 3.9 of a tile's 10 ms, so at most 1.5 s a fit, for several times the design's memory |
| A second-order expansion in place of the tiles' probes | Not built. The candidates would no longer be evaluated |
| Resuming Newton's method from a nearby anchor's mode | Not built. It would save 1.3 of 11 ms in the last three queries |
| Not multiplying the calibration's Python time | Not built. It is 12% of a 1,200-resident node's budget, but it also covers the cost per resident of many short diaries |
| A cheaper noise sampler | Not needed: 400 words take 0.6 ms, and 2,500 take 2.8 |

For 1,200 residents, 91 ms of work are padded to 211: 1.23 for the capacity, 1.17 for the sample's overhead, 1.5 for the margin, and
12 ms of calibration. Each factor is part of the protection.

## 2,000 iterations

One run took 636 s. Its 170 queries for everyone took 117 s, and the other 1,830 took 0.28 s each. The median step was 0.25 s, the 99th
percentile 1.0 s and the longest 4.4 s.

## Faults

Under 2,000 reads a second, cutting off the leader made two steps take 1.95 and 1.33 s instead of about 0.75 and 0.8.

Freezing a relay host made one step take 5.75 s. The host carried an eighth of the residents, which is an outage, so the leader abandoned the query
after 1.2 s and could seal none until enough of its 250 nodes had moved. That wait was [traced later](failover.md#a-frozen-relay-host-on-real-processes). The simulation has only 7 nodes, and had
predicted 1.2 s in all.

## 4 million residents

With `--residents 4000000 --nodes 2000 --largest-node-ratio 3`, enrolment took under 3 minutes, and two fits 67.1 and 60.8 s. The first
spent 9.4 s on the scales, 25.9 s on 15 moves, 15.6 s on the Hessian and 14.0 s on 4 queries for everyone. Their audit's result was not collected.

## Limits of the runs

Each condition ran once to three times, on one population and one ledger, and fits were compared with the generating values but not with
`pooled`. The largest nodes were on fibre and cable links. The busy loops had the nodes' niceness, each in its own session.

## The nodes' side at a fifth of the size

100 one-core hosts held 412 nodes and 82,400 residents, at epsilon 5, with four relays on two hosts. The quorum ends at a node of
1,218 residents, as at full size, but the largest has 2,568. The code was `d841f2a`, with logging of the padding. The ledger passed the audit, and every completed fit converged, with root mean
square errors of 0.83 to 1.00 standard errors.

| Condition | Fits, s | A move with outer products, s | The first query for everyone, s |
|---|---|---|---|
| Standard, with BBR; from the first query | 17.2, 17.1 | About 0.67 | 2.0 |
| Reno instead | 19.5; 70.1, of which 49 paused | 0.70 | 3.4, 2.0 |
| BBR, and [mirrored probes packed](query-size.md) (kept) | 18.5, 17.2 | 0.69 | 1.5, 1.4 |
| Also no mirror's copy of answers over 5 KB (not kept) | 18.5, 16.9 | 0.70 | 1.8, 1.6 |
| Busy hosts | 23.4, 30.7 | 0.76 | 3.3, 3.6 |
| `--search-quorum 100`; this fit measured three Hessians, in 77 iterations | 47.0 | 1.4 | |

- **A move is bound by links, not by padding.** The node of 1,218 residents calibrates for 40 ms, on a core that it shares, and pads 62 ms of work to 143.
  A move of 457 words took 0.55 s, against 0.69 with 3,721. That is about the time for a DSL host's four answers at 2 Mbit/s.
- **The first query** takes 1.2 s. That node pads 142 ms for the design to 579, because the sample's page faults and the margin for caches are multiplied.
- **1,000 iterations** took 246 s: 0.206 s for each of 800 further quorum queries, and 0.405 s for each of 166 for everyone. That extrapolates to 450 s for 2,000 at this size.
  At a quorum of 100, a tile in flight took 0.33 s instead of 0.2.
- **The pause** was an outage: among 412 nodes, 3% frozen can hold over 5% of the residents.

**A wrong setup.** I first put the 2 Mbit/s limit between the sites, which also limited what each relay host sent to all DSL hosts together. Nine fits took 20 to 31 s,
with up to 11.6 s for the first query for everyone, and a query for everyone in flight took 1.5 s. I blamed BBR's pacing, but Reno was no better.
It does show that superseded queries in a slow link's TCP buffer delay the estimation.
