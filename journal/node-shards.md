# Using all of a large node's cores

## Problem

An estimation query waits for the largest node. With 4,000 residents and 600,000 trips, one padded query took 1.0 to
1.8 s on one core, and the design arrays 2.1 to 3.9 s.

## Options

One run each, on a shared 32-core machine at a load of 10 to 25. Work over budget is the median over slices of the real
work's wall time divided by its padding; above 1, the padding hides nothing.

| Shards | Query of 7,005 words, s | Work over budget | Line search, s | Design, s |
|---|---|---|---|---|
| 1 | 1.13 | 0.66 | 0.98 | 3.9 |
| 2 threads | 0.62 | 0.89 | 0.51 | 2.6 |
| 4 threads | 0.64 | 1.56 | 0.43 | 5.2 |
| 8 threads | 0.65 | 2.04 | 0.27 | 8.8 |
| 8 threads, with `malloc` keeping freed memory | 0.80 | 1.86 | 0.28 | 6.8 |
| 8 processes | 0.43 | 0.48 | 0.25 | 1.5 |

The kernel releases the interpreter lock, so a line search scales over threads. A wide query does not, and overruns
its padding, whose budget is CPU time. The first guess was page faults, but keeping freed memory changed nothing, which
leaves the lock around the many short NumPy calls that encode and clip.

## Decision

Processes, forked when the node starts, since a later fork would copy threads' locks and mask keys. Residents are dealt
to shards by row. Dealing them by diary length would balance better, but which shards have work would then depend on
diaries. A shard that exited used to stop the node. Now the node's worker thread, which otherwise only waits,
scores that shard beside the other processes; a query between two slices is declined. A shard that stays silent is killed, with the same
result. Several lost shards run in turn until the node restarts. A supervisor that forks replacements was rejected on paper, as one more process per node.

Shards need free cores. On a host that lacks them, the work outlasts its padding, as it does for nodes that share a core.
