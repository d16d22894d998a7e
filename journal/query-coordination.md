# Coordinating a query over thousands of nodes

## Problem

The leader must hand each node the eligibility of its residents, add the answers without counting a node twice,
and unmask the sum, within tens of milliseconds and without stalling consensus. `benchmarks/cluster/scripted_nodes.py`
isolates that cost: its nodes speak the whole protocol but hold no diaries.

## Decisions made before measuring

| Question | Options | Choice and reason |
|---|---|---|
| Which relay queries a node | Broadcast to all relays and detect overlap; or the leader assigns each node to one relay | Assignment. Partial sums are disjoint by construction, and a relay gets only its nodes' bits. The whole bitmap would be 80 MB per query at 4 million residents and 160 relays |
| Cohorts in memory | Roaring bitmaps or NumPy booleans | Booleans, because eligibility and charges are column arithmetic. Roaring encodes only the delta in the seal |
| Reservations | Adjust at each grant, enrolment and job end; or recompute at each query | Recompute. Adjusting needed special cases for an allowance lowered while two jobs have open queries |
| Who computes mask shares | Every operator all six of its keys; or each key assigned to one follower | Assignment: 10 keystreams per node in all instead of 30, and none on the leader |
| The planner after a failover | Replay the job on the new leader; or keep it current on followers | Followers. Replaying 5,000 steps at about 10 ms each would take a minute |
| Detecting a rolled-back ledger on nodes | A proof in every query; or one sync per leader | One sync per view. It also carries enrolment and sessions, so a node has one control exchange |
| A job that no 500 residents can fund in full | Run it until they are exhausted; or refuse it | Refuse. Running would spend everyone's allowance and give no estimate |

## Measurements

Five operators on 2-core machines, and 16 8-core machines that each ran up to 10 relays and 6 processes of scripted
nodes, with 200 residents per node. The machines are linked by tunnels with a 2 ms round trip.

| Change | Result at 20,000 nodes |
|---|---|
| First version | Enrolment collapsed: 730,000 of 4 million residents after 110 s, and at least 6 elections |
| A 32 KB window of sync requests per relay, and throttled reassignment of the fleet | All nodes ready in a little over 2 minutes, in one term. Median iteration 492 ms |
| Share retries wait for the expected work; keystream lists, session arrays and rule matches cached; charges in place | Median iteration 320 ms and 315 ms |

The changes in one row were measured together, because restarting 20,000 nodes takes minutes.

The collapse was a wrong guess. The leader's queue held one request per node, which seemed to bound the load. But
20,000 nodes each repeated a 12 KB enrolment every 1.5 s, and decoding the repeats alone starved the heartbeats.
The bound has to be upstream of the leader.

The share retry was the second wrong guess. After 250 ms the leader asked every holder for every missing key, so a
slow follower tripled everyone's work, the leader's included.

What remains per iteration at 20,000 nodes, from `py-spy` on a follower: masks 120 ms (60,000 AES calls at 2 µs,
bound by cache misses on the contexts; they overlap with the nodes' work), applying the seal 20 ms, applying the
opening 17 ms, the planner 8 ms. On the leader, 160 TLS sends took about 40 ms. No single item closes the gap to
250 ms. Not tried: fusing the column passes in Numba, which would make every operator import it, for perhaps 20 ms.

| Nodes | Median iteration in three fits of 100 steps, ms |
|---|---|
| 200 | 71, 61, 59 |
| 2,000 | 82, 78, 74 |

## A stall that the deterministic simulation found

A paused job retried early only if nodes arrived after its backoff began. Nodes that arrived while the failing
query was still in flight were missed, and the job waited 30 s. The comparison is now with the query's opening time.

## The noise sampler

OpenDP's sampler takes 17 to 20 µs a word at every scale tried (5, powers of two, integers and fractions up to
1e8), so rounding the scale gains nothing. A 900-word query costs a node 18 ms. An exact sampler of our own in
Numba would remove most of that, but the guarantee would then rest on unreviewed code, so OpenDP stays.

## 20,000 nodes with queries in flight

Five operators on 4-core machines, and 15 eight-core machines for 160 relays and the scripted nodes, 2 to 3 ms apart.
The rows are separate clusters, whose processors can differ by a factor of 2.

| Commit | Median iteration of a 100-step fit, ms | Whole fit, s | Median with `--proposer plain`, one query at a time, ms |
|---|---|---|---|
| 1930ed4 | 208, 273, with a profiler attached | 36; 58 with a cold compile | 366, 351 |
| 5a30887 | 145, 188, 158 | 32, 29, 25 | 296 |

The leader's consensus loop is the limit: at 1930ed4 it was busy for 92% of the time.

| Work on that loop | Before | Change | After |
|---|---|---|---|
| Reassigning nodes when one relay's list changes | 52 ms | A cached assignment per relay; in both rows | 2 ms |
| Adding up 320 progress reports | 3.6 ms | A running total, and no reports while an estimation query awaits a responsive node; in both rows | 0.8 ms |
| Charging 4 million residents | 44 ms | Blocks of 16,384 rows | 35 ms, at a load average of 185 |
| Reserving their allowances | 25 ms | The same | 24 ms |
| Listing nodes for the health log | 11% of the loop | Only missing, slow and outdated nodes | Not timed alone |
| Skipping a roster in each periodic sync | 3% | Reading it from the end | Not timed alone |

The leader's mask worker now takes its part of the keys, so the busiest operator computes 2 of the 10 instead of 3.

What remains is the two passes over all residents, which every operator and each of its HTTP processes repeat, and 160
sends. Charging lazily, by counting queries per resident, would remove most of the first, but changes every reader of
the allowances, and was not tried. At this size a snapshot also takes at least 7 s of a core every 30 s.
