# One query in flight against several

## Problem

While the leader commits and plans, nodes are idle, and while the largest node computes, the others are. Several
queries of one job in flight would fill that time.

## Measurement

Pipelining within a job was not built. Concurrent jobs already overlap their queries and keep every promise, and
their total throughput bounds what pipelining could reach. `benchmarks/concurrent_jobs.py`, on `town` with 40 nodes,
32 idle cores and no network delay:

| Jobs | Queries a second, three runs | Over one job |
|---|---|---|
| 1 | 15.1, 13.7, 12.6 | |
| 2 | 21.5, 21.3, 18.1 | 1.43 to 1.55 |
| 4 | 21.5, 19.5, 20.8 | 1.42 to 1.65 |

On a loaded machine, one run gave 13.1, 8.4 and 7.3: without idle cores there is nothing to fill. That is also the
case of `metro` on one machine, where nodes use about 90% of all cores during a fit. A node scores one query at a time,
so the largest node limits throughput at any depth. A wide-area delay would raise the gain; it was not measured.

## Decision

One query per job. A default fit has about 24 steps. The 15 to 17 wide ones each choose their candidates from the
previous result, so a second query in flight would probe a stale point and spend privacy budget on it. The narrow
steps could overlap, but they are a tenth of `metro`'s time, so a factor of 1.5 there saves 3%. A fit of thousands
of narrow steps could gain the whole factor, at the price of several open queries per job in the state machine.
