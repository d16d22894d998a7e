# Relays against direct connections

## Problem

Relays add a hop and a kind of process. Nodes could dial the leader instead.

## Measurement

`benchmarks/cluster/relay_topology.py` builds the direct design by running the unchanged relay in the leader's event loop.
It still reaches the leader over a loopback link, which costs two frames per query. The full table is in
[first-release-performance.md](first-release-performance.md). Medians of three alternating runs with 2,000 scripted nodes:

| Measure | Relays | Direct |
|---|---|---|
| Iteration, ms | 90 | 215 |
| Revocation, median and 99th percentile, ms | 64, 283 | 160, 364 |
| Enrolment, s | 7.3 | 22.6 |
| Reconnect of all nodes, s | 1.2 | over 20 |

I expected the handshakes of a reconnect to cost the leader its term. It kept its term in every run, and the fit went
on with part of the cohort. The nodes suffered instead: in a run on a busy machine, 1,005 handshakes hit their 10 s
timeout, and 131 nodes were still missing about 40 s later. The first version of the benchmark had no limit on that
wait, and never finished.

With relays, an earlier planner (`5b5e921`) gave iterations of 62 to 67 ms and a 99th-percentile revocation of 154 to
171 ms. The later one takes 40 to 60 ms a step in steps 62 to 100 of a long fit, on the operators' event loop, and
scripted nodes let those steps run back to back. That probably explains why the relays miss 250 ms here.

## Decision

Relays. They win every measure at 2,000 nodes. At 200 nodes, one run on a busy machine gave 35 ms against 44 ms.
