# Several queries of one job in flight

## Problem

On community links with frozen nodes, an estimation query of `metro` took 1.05 s, whether it had 7,000 words or 30
([slow nodes](slow-nodes.md)). Nodes were idle for most of it. 2,000 iterations in 8 minutes allow 0.24 s each.

The first release kept one query per job. Without network delay, concurrent `town` jobs reached only 1.4 to 1.65 times
one job's throughput, and a default fit chooses each query from the previous result. Neither reason holds for a long fit
on slow links, whose extra queries repeat one measurement.

## Design

| Choice | Rejected | Why |
|---|---|---|
| Only the oldest query can be sealed | Seals in any order | Steps commit in order anyway. One void or cancellation would waste up to 16 charges, and each query would need its own cohort and checksum |
| Later queries end with the oldest | Reopening only the missing step | They are unsealed, so they are free. Repeating them costs one latency |
| Candidate 0 is checked when the preceding step commits | Overlap only behind unconditional moves | The ledger need not predict the step rule, and a planner's wrong guess costs no budget |
| A resident must fund the open queries and the new one | Delaying the opening until those are sealed | One offline resident with a nearly spent allowance would hold the depth at 1. The price is a refusal up to 15 queries early |
| Queries that end together cost one token of the rate limit | One each | Two faults would empty the bucket of 20. The researcher sees one duration, and overlap needs a seal first |
| The depth follows the last latency | Always 16 | A node that needs a tenth of the timeout for each query would exceed it in its queue, and drop out of the estimate |
| One opening per commit | All at once, which was the first version | Applying 16 openings would delay a revocation by about 100 ms in each of three processes |

The simulation found two faults in the first version, in 3 of about 1,500 seeds. A later opening extends the job's
columns after an enrolment, and an earlier query's seal then met arrays of another length: first of residents, then
of nodes. The second would have stopped every operator.

## Throughput

`town` under `local up --links community --frozen-fraction 0.03 --offline-fraction 0.03 --revocations-per-hour 1000`, with
`benchmarks.cluster.timed_fit --iterations 200`. Three clusters each ran every limit, in rotating order. The 32 cores were shared,
at a load of 54 to 128.

| `--queries-in-flight` | Fit, s | Median step, s |
|---|---|---|
| 1 | 67, 75, 97 | 0.30, 0.32, 0.45 |
| 4 | 46, 48, 51 | 0.19, 0.19, 0.21 |
| 16 | 39, 50, 64 | 0.15, 0.21, 0.25 |

All nine converged, 0.57 to 0.90 standard errors from the generating values (root mean square), and passed the audit.
Four queries were abandoned in all. The limits 4 and 16 do not differ here, because `town`'s latency is only twice its
remaining time per step. That time is probably the largest node's, padding included: it was the busiest process, at half a
core. No depth can hide it.

A step costs the leader's consensus process 21 ms of CPU at 400,000 residents, at any depth, and two round trips in series.
The planner worker takes 0.09 ms a repeated query, in every fifth of a 2,000-step `town` fit. On 2,000 scripted nodes in
7 processes, 100 steps of 440 words took 21 and 36 s, against 0.43 s a step at depth 1. In the slower run, nodes left and
rejoined and one query was abandoned, probably because scripted nodes compute on the loop that sends their heartbeats.

## One sequential step

The leader's time from the last relay's sum to the end of sending the next query. 400,000 residents on 2,000 scripted nodes,
an eighth of them down, as at a quorum seal. Temporary instrumentation delayed each message between operators by 7.5 ms and
replaced the planner with a constant query. Medians of 24 steps in ms; one run each, at a load of 85 and then 110.

| Phase | 7,000 words: before | after | 440 words: before | after |
|---|---|---|---|---|
| Create and commit the seal | 23 | 28 | 22 | 25 |
| Apply it, and collect the shares | 68 | 43 | 47 | 37 |
| Unmask, and call the planner worker | 3 | 3 | 2 | 2 |
| Commit the step and the next opening | 22 | 23 | 21 | 21 |
| Apply them | 8 | 5 | 8 | 4 |
| Send to 16 relays (3 ms of CPU) | 18 | 18 | 18 | 18 |
| Whole path | 145 | 128 | 126 | 114 |

The real planner adds 1 to 11 ms of CPU to a search step and about 32 ms to an estimation step: 0.22 s a fit.

| Change | Gain by itself |
|---|---|
| The leader names the sealed nodes to the share holders as it proposes the seal. They subtract the absent nodes' masks while it commits | 14 to 22 ms of CPU off the path at 7,000 words; 3 to 5 ms at 440 |
| An opening reads other jobs' reservations only for residents who cannot fund all the jobs | 6.7 to 3.5 ms of CPU; beside 15 other jobs, 8.7 to 3.0 |
| Charging a cohort in blocks of 16,384 rows; not kept | None at 400,000 residents |
| AES into a reused buffer; not kept | 29 to 18 ms for one key of 2,000 nodes, where AES alone takes 14. An operator's two or three keys are done before the nodes answer either way |

Three round trips remain, 45 ms: the seal, its commit notice with the shares, and the step with the next opening.

- A holder cannot release its share on appending the seal. If that seal were then replaced, a curious leader would hold
  one key's shares for two sets of nodes.
- Followers could acknowledge to each other, and learn of the commit half a round trip sooner. That saves 0.13 s a fit,
  which did not justify a second commit rule in the consensus core.
- No query may leave before its opening commits, or a revocation could precede it in the log.

## The rules as built

A planner may list queries that do not depend on each other's results, such as a long fit's repeated measurements.
Up to 16 are then open at once, each with the eligibility of its own opening index. Nodes compute them oldest first.

| Rule | Effect |
|---|---|
| Only a job's oldest query can be sealed | Steps commit in order, and a job has at most one charge without a step. The next seal shares a commit with that step |
| If the oldest is abandoned or void, or the job ends, the later ones end too | They cost nothing, and are planned again |
| So they do if a step leaves another incumbent than the next query's candidate 0 | The trajectory stays one chain |
| Queries overlap only if the job's last one was sealed | A new or failing job has one at a time |
| All jobs together have at most 32 queries behind their oldest ones | Operators' memory is bounded |

The leader chooses the depth from the last query's latency, aiming at 4 s or a quarter of the job's timeout. A node that is
always busy therefore does not become a straggler by its queue. The administrator can
[lower the limit](../docs/operators.md#limit-and-cancel-jobs).
