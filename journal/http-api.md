# Failover in the client, and floods at the server

## A paused operator gives no error

A dead operator refuses the connection at once, but a paused or partitioned one accepts it and stays
silent. An operator may need 8 s to answer a write, and a revocation must be answered in 10 s, so
trying operators in turn with a timeout each cannot work. The client therefore hedges: after 0.4 s
without an answer it also asks the next operator. That is safe because every request is idempotent.
It then stays with the operator that answered, so a pause costs one delay per connection, and a
random first choice spreads the load.

Hedging changes the meaning of `refused`. One operator's refusal says nothing about an attempt that
is still in a paused operator's socket. A write is reported as `refused` only if every attempt was
refused or failed before it was sent, and otherwise as `unconfirmed`.

## Floods

Handlers share the event loop with consensus. Each class of request has its own rate and concurrency
limit. A rejection is delayed by 0.25 s, since a client that retries in a loop would otherwise cost
as much as one that is served. With 256 connections reading, the operator served about 3,500 reads a
second, and revocations took 22 to 37 ms at the 99th percentile. Four runs at a higher machine load
gave 26 to 88 ms.

Parsing a model takes 4.5 ms for `metro` and 220 ms for the largest permitted model. It runs on one
thread that rests twice as long as it works. A flood of the largest model leaves the median
revocation unchanged, but the 99th percentile is about one parse long.

| Setting | 99th percentile, ms |
|---|---|
| Default GIL switch interval (5 ms) | 351, 361, 371, 330 |
| 0.1 ms while parsing | 271, 325, 270 |

The guess was that the loop lost 5 ms after each system call, and that a short interval would remove
nearly all of the delay. It removed a fifth, on an overloaded machine, so the process-wide setting
was not kept. A worker process would remove the rest, at the price of another process per operator
to supervise. It was not built: the delay needs a researcher's credential, which can be revoked, and
is far below the 10 s deadline.

## Revocations under floods

The table shows the latency of revocations at one of 3 operators while 256 connections flood it. The
figures are the range over three runs on loopback, on a 32-core AMD EPYC machine with a load average
of 37 to 196.

```sh
python -m benchmarks.cluster.request_floods CLUSTER/client.toml JOB_ID
```

| Flood | Median | 99th percentile |
|---|---|---|
| None | 8 to 9 ms | 10 to 16 ms |
| Reads of a job, of which about 3,500 a second were served | 9 to 10 ms | 22 to 37 ms |
| Plans of the largest permitted model | 8 to 10 ms | 330 to 371 ms |

The table shows revocations, each on a new connection, while 4,000 connections flood one port of each of 3
operators. Ranges span three 10 s runs on loopback, on 6 shared cores of an AMD EPYC machine.
They were measured with release 0.1.0, which had the peer port's limits on both ports and whose clients did not reconnect.

```sh
python -m tests.cluster.handshake_flood
```

| Flood | Median | Slowest | Failed |
|---|---|---|---|
| None | 25 to 26 ms | 36 ms | 0 of 402 |
| Handshakes on the HTTPS port, from one address | 63 to 132 ms | 0.31 s | 0 of 221 |
| Handshakes on the peer port, from one address | 62 to 76 ms | 0.35 s | 0 of 241 |
| Silent connections on the HTTPS port, from one address | 30 to 33 ms | 0.12 s | 0 of 350 |
| Handshakes on the HTTPS port, from 100 addresses | 172 to 247 ms | 0.59 s | 0 of 102 |
| The same from 4,000 addresses | 1.1 to 1.6 s | 2.1 s | 23 of 25 |
| The same from the resident's own address | 1.3 to 1.4 s | 1.5 s | 0 of 22 |

Five rows were measured again at dcabd54, in three runs on 6 cores of a 32-core machine with a load average of 60 to 70.

| Flood | Median | Slowest | Failed |
|---|---|---|---|
| None | 31 to 42 ms | 0.17 s | 0 of 338 |
| Handshakes on the HTTPS port, from one address | 0.18 to 0.22 s | 0.33 s | 0 of 120 |
| From 100 addresses | 0.73 to 1.1 s | 2.8 s | 0 of 30 |
| From 4,000 addresses | 3.8 s | 3.8 s | 9 of 9 |
| From the resident's own address | 3.8 s | 3.8 s | 9 of 9 |

The last row is worse than before. The HTTPS port now queues a source's connections in order, so that a burst loses none. At this
load, 4,000 of them take longer than a client waits for its handshake, and the revocation ends with an error.

## A flood from the resident's own address

Two things caused that last row. The client gave up its handshake after 3 s, although the queue held it for 10. And arrival order under
sustained overload serves every connection at the queue's timeout, when no client is left. The client now waits until 1 s before its
deadline, which is 6 s for a resident. If a source's backlog exceeds 5 s at the measured rate of handshakes, its connections of the last
second go first. The two changes were measured only together.

Rejected on paper: newest first at all times, which starves steady bursts that arrival order serves without loss; and dropping
a repeated ClientHello, which a flood avoids at no cost.

`handshake_flood`'s cluster and flood, on 2 cores of a machine with a load average of 28 to 83, in runs of 25 s. The first two rows alternated, three runs each.

| Version | Connections per operator | Failed | Median, s | Slowest, s |
|---|---|---|---|---|
| Before | 4,000 | 21 of 21 | 3.9 | 3.9 |
| After | 4,000 | 0 of 71 | 1.0 to 1.1 | 2.0 |
| After | 1,000; 2,000 | 0 of 38 | 1.2 to 1.3 | 1.8 |

With a limit of 6 s on 4 busier cores, 1,000 and 2,000 connections failed none of 43, but the slowest took 4.7 s. The costs: beyond the
limit, old connections can expire, and a client that reaches no operator reports that after 6 to 8 s instead of 3. A flood that opens
connections faster than they are served, without waiting for replies, still wins: nothing before the handshake tells it from the resident.
