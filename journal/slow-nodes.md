# Waiting for slow nodes against cutting them off

## Problem

With a core per node, a query takes as long as the largest node, which has 11 times the mean number of residents.
A deadline would drop the same large nodes from every cohort.

## Measurement

At 9910925, `benchmarks/accuracy/slow_node_cutoff.py` fitted `city` in one process, with all 250 nodes and without the largest 5. That is the
most that a query may lose without being abandoned. The largest included node then has 921 residents instead of 2,203,
and the cohort 42,900 instead of 50,000. In the shifted case, the location of `b_time` is one standard deviation higher
on those 5 nodes. Differences are from the fit that waits, in its standard errors.

| Seed | Residents | Critical path, s: wait, cut off | Steps: wait, cut off | `b_time.mu` | `b_time.sigma` | Standard error ratio |
|---|---|---|---|---|---|---|
| 0 | alike | 4.0, 2.8 | 23, 31 | -0.1 | -0.9 | 1.14 |
| 1 | alike | 3.7, 1.7 | 22, 23 | 0.6 | 0.4 | 1.19 |
| 2 | alike | 4.3, 2.6 | 24, 30 | 0.4 | -0.5 | 1.09 |
| 0 | shifted | 4.3, 2.7 | 25, 31 | -20.2 | -12.1 | 1.11 |
| 1 | shifted | 3.6, 1.5 | 22, 23 | -19.9 | -11.2 | 1.18 |
| 2 | shifted | 4.4, 2.4 | 24, 30 | -18.3 | -10.6 | 1.08 |

The critical path is the largest included node's CPU time over the whole fit. The smaller cohort took more steps, which
gave back part of the gain.

## Decision

A query that feeds the estimate waits for as long as a node sends heartbeats. Cutting off saves about 2 s a fit. If large nodes serve different
residents, as a city centre would, it moves the estimate by up to 20 standard errors, which the standard errors do
not show. A researcher who accepts that can lower the job's query timeout.

## A node slower than the timeout

The leader sized every query for all ready nodes, and a slow node is ready. Each step therefore waited for the
timeout and abandoned a query. With 3 nodes no margin could spare one, so the job never left step 0.

A relay now stops waiting for a node that exceeded a job's timeout, and tells the leader before it sends the sum.
Sending such a straggler every query would not do: the job runs ahead, each query supersedes the last, and a node that
is merely the slowest would never finish one, which is the permanent cutoff measured above. So it gets one query at a
time, and an answer within the timeout restores it even if that query is long sealed. Relays hold this state, so it
survives a change of leader.

On 3 nodes with one stalled, a job abandons one query in all (`tests/cluster/test_node_faults.py`). A node that
meets the timeout on a job's cheap queries and misses it on its expensive ones still costs one query at each change.

## Quorum seals for search queries

On community links, `metro` took 65 to 73 s, and 56 s on good links with 3% of the nodes frozen. Every step waited for
the worst link, the largest node and 3 s of silence. Two thirds of a fit's queries only steer, and need not wait.

| Choice | Rejected without building | Why |
|---|---|---|
| The leader adds the relays' counts, then asks for the sums | A quorum at each relay | The largest node holds a sixth of its relay's residents |
| | Relays resend their sums as they grow | Up to 56 KB per relay and tick on the consensus loop |
| Silence from the intervals between heartbeats | Pings and a round-trip estimate | A link's constant delay says nothing about silence, and replies to pings would show more finely when a node computes |
| The administrator sets the quorum | An option of the job | A researcher could probe any quantile of the nodes' times |

A cutoff names the most residents that the relay may leave out. Otherwise a silent node that spoke again just before
it would become a late node of an estimation query.

### Time

`metro` at 14116eb, with a node 20 times the mean, on 120 eight-core virtual machines: 5 operators, 16 relays on 5, and
18 nodes on each of 110. Community links, servers 15 ms apart, 3% of the nodes frozen, 3% of the residents offline and
1,000 revocations an hour. A slow host's 18 nodes shared 36 Mbit/s. The network was tunnelled with an MTU of 60,000, so
an answer met fewer losses than it would at 1,500. Fits alternated, 55 s or more apart.

| Run | Fit, s | Median step, s |
|---|---|---|
| First fit, under a minute after the nodes started | 21.2 | 0.65 |
| Quorum of 90% | 13.6, 15.8, 13.3 | 0.56 to 0.57 |
| Full waiting | 21.1, 23.6, 20.9 | 1.08 to 1.20 |
| Quorum; the leader and 109 nodes killed after 5 s | 17.7 | 0.66; 2.6 for that step |
| Quorum, 60 iterations, directly after that | 63.8 | 1.05 |

All nine converged, 0.78 to 0.92 standard errors from the generating values (root mean square). The audit verified their
200 steps, and no query was abandoned.

The quorum alone gains about 7.6 s. The step from 65 s to 21 s combines [shards](node-shards.md), the
[noise pool](noise-pool.md), early silence and a new estimator; they were not timed apart on these machines.
Sending the model once saves only about 2 KB of a 10 KB query.

The 13.6 s are 1.4 s for the design arrays, 5.5 s for 11 search queries and 6.4 s for 6 estimation queries. In a
rehearsal with as many nodes per host, a host used about 30 core-seconds a fit, so the processors would allow 4 s. An
estimation query takes about 1.1 s whether it has 7,000 words or 30, which points to the worst link and the silence
timeout, not to bytes or cores. [slow-links.md](slow-links.md) follows that up, and explains the first fit's excess.

### Accuracy

`python -m benchmarks.accuracy.slow_node_cutoff`: a tenth of the residents differ by one standard deviation of `b_time`. Distance
and the error of `b_time.mu` are in standard errors of the pooled fit of everyone. Coverage is of that fit's estimates.

| Population | Slow nodes answer | Distance | Coverage | Error of `b_time.mu` |
|---|---|---|---|---|
| `town`, 40 seeds | Every query | 0.81 ± 0.03 | 99.8% | 0.05 ± 0.10 |
| | Estimation queries | 0.82 ± 0.03 | 99.6% | -0.44 ± 0.10 |
| | None | 2.75 ± 0.04 | 83.8% | -7.1 |
| `city`, 4 seeds | Every query | 0.38 ± 0.02 | 100% | 0.21 ± 0.11 |
| | Estimation queries | 0.42 ± 0.02 | 100% | -0.24 ± 0.14 |
| | None | 2.99 ± 0.08 | 95.0% | -15.9 |

About half a standard error of the shift remained, probably because the first estimation round lies at the quorum's
optimum. These runs preceded the estimator's last changes. At 4acb930, the quorum's `b_time.mu` differed from full
waiting's by -0.02 ± 0.16 reported standard errors on 30 `town` seeds, against -0.34 above; that neither confirms the
remainder nor excludes a smaller one. Ending the search with a round that waits for everyone gave 0.16 ± 0.16 on 27
seeds and cost a query, so it was not adopted.

Sixty `town` seeds settled it: with the present estimator, no remainder shows. In the last row, a random 3% of the
40 nodes also miss the whole fit, as frozen ones would.

| Slow nodes answer | Distance | Coverage | Error of `b_time.mu` at be02764 | At 95e9912 | Its square over its reported variance |
|---|---|---|---|---|---|
| Every query | 0.79 ± 0.02 | 99.9% | -0.07 ± 0.09 | -0.26 ± 0.09 | 0.24 ± 0.04 |
| Estimation queries | 0.81 ± 0.02 | 100% | -0.09 ± 0.09 | -0.20 ± 0.10 | 0.23 ± 0.04 |
| None | 2.68 ± 0.03 | 85.3% | -6.9 | -6.9 | 22 |
| Estimation queries; 3% frozen | 0.90 ± 0.03 | 99.9% | -0.20 ± 0.12 | -0.33 ± 0.13 | 0.35 ± 0.07 |

The intervals treat absent residents as a random sample, so they do not allow for whole absent nodes that differ from
the rest. No query releases the variance between nodes, and full waiting loses frozen nodes too. In `town`, privacy
noise hides the effect. It would weigh more in `metro`, whose noise is small; that was not measured.

## The rules as built

Relays report how many nodes have answered, and how many eligible residents are on responsive nodes that have not.
Once the answers suffice for a seal, the leader may ask for the sums without the rest.

| Query | Feeds | Waits for | Noise is sized for |
|---|---|---|---|
| Search | Only the choice of later queries | All but 10% of the eligible residents on ready nodes, then a tenth longer (at least 30 ms) | 88% of the nodes |
| Estimation, and every analysis | The reported results | Every responsive node that has an eligible resident | 98% of the nodes |

No query is sealed with fewer nodes than its noise was sized for, so a consortium of fewer than 9 nodes spares none.
The seal lists the late nodes. Their residents are not charged, and the researcher sees their number as the step's
`late_count`. The state machine rejects a seal with more late residents than the query's recorded quorum allows.
The administrator [sets the quorum](../docs/operators.md#limit-and-cancel-jobs).

A node sends a heartbeat every 500 ms, and its relay times round trips while the node is idle. A node is unresponsive once a
heartbeat is overdue by twice the link's worst recent lateness plus one retransmission: about 0.75 s after the last one on a
short, steady link.

A node whose round trips all take 60 ms or more opens a second connection to its relay, a *mirror*, and both carry every
frame. A lost segment then rarely delays a query, and that node's traffic doubles
([journal/slow-links.md](slow-links.md)).
