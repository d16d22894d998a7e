# An operator's processes

## Problem

Planners, mask keystreams and HTTP shared the consensus loop. In the first release, sixteen 128-parameter jobs
caused two elections and revocations of 3.7 s, and 2,000 reads a second slowed a fit by half.

## Choices

Only the chosen options were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Starting a child | A new interpreter that imports only its part (0.1 s for masks, 0.5 s for planners) | A fork copies the state and SQLite's connections |
| A planner's state | It stays in the worker, and a new worker replays the steps | A fit is a generator, which cannot be serialized for a process pool |
| A share's key | The hash of the query and the covered sessions. The share prepared before a seal of all nodes is then released without another request | The seal entry's hash, which says nothing about what the worker added |
| State for HTTP | A read replica in each process, so the routes keep their logic | Forwarding each request leaves work per client on the consensus loop |
| Updating a replica | Each reply carries the applied index, and the replica reads the log's file | Pushing entries needs a bounded queue to a stalled process |

## First measurements

An earlier `benchmarks.cluster.operator_load`, on a ledger without jobs: 5 operators, each pinned to 4 shared cores, 250 scripted nodes, 30 revocations a
second on new connections, loopback, a 32-core AMD EPYC machine. Other work overloaded it, and the runs were neither three of
each nor alternated, so they show only the direction.

| Sixteen 128-parameter jobs, 15 s | Load average | Revocations, 99th percentile | Elections |
|---|---|---|---|
| One process | 22 | 221 ms | 0 |
| Workers | 20 | 101 ms | 0 |
| Workers and HTTP processes | 64, 60 | 133, 135 ms | 0 |

Scripted nodes answer with noise, on which the planners took under a tenth of a core. So this does not reproduce the elections.

| Reads a second, 8 s, load average 54 to 64 | Worst reader's 99th percentile | Revocations, 99th percentile | Step (without reads) |
|---|---|---|---|
| 5,000, workers only | 1,597 ms | 190 ms | 295 ms (165) |
| 5,000, with HTTP processes | 179 ms | 139 ms | 143 ms (88, 132) |
| 10,000, with HTTP processes | 2,855, 3,335 ms | 240, 242 ms | 217, 528 ms (88, 132) |

No read failed. Two earlier runs at 10,000, with five load generators instead of eight, gave 6.2 and 11.8 s; their revocations
(1.1 and 1.6 s) included the time in which the readers connected. At 10,000 reads a second, each HTTP process of the leader took
half a core and its consensus process a third, which was wrongly taken to mean that they had time to spare.

## 10,000 reads a second on an old ledger

The backlog came from the machine. On an idle one, the same code and ledger gave 50 ms (one run), and at a load average of 51,
586 ms with no HTTP process above 0.67 cores. The idle machine and a ledger of 2,000 jobs showed the real limits.

| Limit | Change | Gain by itself |
|---|---|---|
| A record read one archive block per job | Pages of jobs | 99 ms of CPU time for 2,000 jobs; 0.43 ms for 10 |
| Decoding those blocks | The latest 16 jobs stay decoded | 0.43 to 0.10 ms |
| A resident beyond 10 reads a second shared 50 a second with unknown keys | A class of its own | 137 of 80,000 reads had failed, presumably for this reason; none since |
| Garbage collection | A threshold of 20,000 | 0.66 to 0.60 cores for 1,000 reads a second |
| The first process to wake can accept every connection | Turns of 1 ms | Not measured alone. The ten processes now lie within 0.07 cores |
| 200 handshakes a second and process | No interval on the HTTPS port | 410 to 890 or more connections a second at one operator |
| A revocation queued for its handshake behind 200 reads | Reads yield to handshakes | With the turns and the decoded blocks, from 308 to 382 ms at 50,000 residents to the figures below |
| Applying a submission beside 15 jobs; archiving a job | Only scarce allowances are compared; no `np.unique` | 34 to 17 ms; 42 to 24 ms |

A page is a range of the consortium's jobs, not a number of the resident's studies. The latter needs an index by resident, since
someone who revoked years ago would otherwise scan every job. A request without a range still gets every study, because a program
that adds them up must not get a part silently.

Running 2 reads per loop iteration at all times cost 0.66 cores against 0.54 without any limit, and 8 cost 0.56. So 2 applies only
while connections wait. These costs were compared side by side, one operator each, on an overloaded machine.

The test machine's OpenSSL configuration prefers P-384, with which a handshake costs the server 3.3 to 5.5 ms instead of 0.7. The
readers now offer P-256, which costs about as much as the X25519 of browsers. Revocations still use the machine's choice, and the
operators leave the groups to the system's policy.

Idle 32-core machine, 400,000 residents, 2,000 scripted nodes, 2,000 jobs, three runs each, alternated. The runs before the changes
last 4 s and the others 10 s. They precede the cheaper submission. The virtual machine's host took 1 to 3% of its CPU time.

| Load | Measure | Before | After |
|---|---|---|---|
| 10,000 reads a second | Reads unanswered 3 s after the end | 49% | 0 |
| | Reads, 99th percentile, ms | 3,786, 3,500, 3,664 | 113, 89, 128 |
| | Revocations, 99th percentile, ms | 112, 89, 134 | 113, 133, 93 |
| | A step is slower by | 26, 24, 23% | 22, 18, 20% |
| 200 connections | Reads a second | 14 | 937, 976, 910 |
| | Revocations, 99th percentile, ms | 261, 429, 127 | 187, 224, 158 |
| Sixteen jobs | Revocations, 99th percentile, ms | 345, 213, 197 | 227, 367, 200 |

**Roofline.** A record needs one Ed25519 verification (0.08 to 0.11 ms) and one ECDSA signature (0.04 to 0.06 ms), so cryptography
alone would allow about 14,000 reads of this mix a second on one core. A process takes 0.7 ms a read, of which over half is the
interpreter, spread over aiohttp and the routes with no dominant function. Five operators therefore saturate near 13,000 a second.

Reads raise the leader's consensus process from 0.3 to 0.55 cores, because each HTTP process starts 50 ReadIndex rounds a
second.
The sixteen jobs are submitted within the measured time, and on the leader the longest stalls coincide with those submissions.
The planner is not the limit: a whole 128-parameter fit costs it 1.3 s, and one step at most 0.17 s.

## Stalls behind the 99th percentiles

The 99th percentile of 300 revocations is about the fourth slowest, so one stall of 0.25 s exceeds the target. The consensus and HTTP
loops were traced with thread CPU time, with 400,000 residents and 30 ended jobs, at a load average of 100 to 170.

| Stall | Change | Gain by itself |
|---|---|---|
| Every 30 s, one fsync of the whole snapshot (42 MB, and 12 MB per started job) delays the log's | An fsync after each MiB | Longest fsync of a small file beside a write of 200 MiB: 163, 132, 104 ms to 25, 25 ms. The write takes 1 s instead of 0.5 to 1.1 |
| Each submission read the started jobs' reservations once per queued job | Queued jobs share one sum; new columns stay untouched | The 16th submission with 13 jobs queued: 52 to 73 ms of CPU time, now 19. With none queued, about 20 ms before and after |
| An HTTP process without requests lagged by up to 250 ms, and its next revocation waited for up to 70 ms of applying | A long poll for the applied index, answered at the next tick | Not measured alone |
| Replies in bursts cause handshakes in bursts | One first read of a connection per loop iteration | Connections in the listener's queue at an arrival, median and 99th percentile: 8 and 70 to 3 and 34 (one run each) |

The queue arises only while the small allowances last, which they do not on the ledger of 2,000 jobs.

Wrong guesses: parsing a 128-parameter model holds the GIL for only 5 ms; the fork of a snapshot's writer takes 11 to 18 ms; no garbage
collection of the leader took over 6 ms. Without a queue, its longest flush takes 30 ms. A read's profile is still flat; a new HTTP
process spends about 60 ms more on its first 600 records, to decode archive blocks.

All four changes, on an idle 32-core machine with 400,000 residents, three runs each, alternated. The sixteen jobs ran alone before the
changes, and after the other loads with them. No request failed.

| Ledger, duration | Measure | Before | After |
|---|---|---|---|
| 2,000 jobs, 10 s | Revocations beside sixteen jobs, 99th percentile, ms | 293, 201, 160 | 85, 141, 83 |
| 30 jobs, 8 s | 10,000 reads a second, 99th percentile, ms | 139, 54, 184 | 58, 55, 72 |
| | Revocations beside them, 99th percentile, ms | 215, 59, 92 | 51, 76, 70 |
| | A step without reads, ms | 249, 220, 245 | 265, 262, 273 |
| | A step with reads, ms | 300, 264, 274 | 253, 305, 313 |
| | Revocations beside 200 connections, 99th percentile, ms | 115, 144, 192 | 39, 44, 50 |
| | Reads a second on those connections | 1,031, 1,162, 1,111 | 1,054, 959, 1,000 |

So reads on new connections lose about 9% of their throughput. A step without reads was 12% slower after the changes. The host also took
more CPU time from those runs, and the operators' processes took at most 0.04 cores more each, but the cause was not isolated.

**Open.** Reads still slow a step by -4 to 16% in six runs. The nodes and relays use as many cores with reads as without (-3 to +7% in
nine runs), so their CPU time per step rises with the step's time; if they waited for the leader, it would not. That points to the shared
hardware, so the ReadIndex rounds are unchanged. Only separate machines can confirm it.

## Costs

With 400,000 residents and 60 jobs, the resident sets add up to about 900 MiB instead of 279 MiB. A restart took 3.1 to 4.5 s
instead of 2.4 to 3.2 s, run side by side at a load average of 54, and 8.0 to 9.2 s with 120 jobs at 78.

Storing the residents' keys as one byte string with a sorted index cut each of the three copies of the state by 15 to 40 MiB.
A lookup takes 5 µs instead of a dictionary's. Identifiers and rosters are still Python objects, about 60 MiB a copy.

## Mistakes that tests found

- A route without a read barrier accepted a credential that had just been revoked, because the replica lagged.
  Such a route now waits for the operator's applied index.
- A pickled command gained the defaults that its encoding omits, which changed its log entry. Commands travel as MessagePack.
- Connections from one slow client expired in the queue while the server was idle at its limit of 32 unfinished handshakes
  per source. The HTTPS port now allows 128.

## The rules as built

A worker's result carries the hash of its input, so a late or repeated one is harmless. A plan is keyed by the hash of the
entry that opened the preceding step. A share is keyed by the hash of the query and of the sessions that it covers, and
the consensus process releases only the share under the applied seal's hash: shares for two sets of nodes would unmask their
difference. A worker that gives no result for 10 s is killed, and its timeout doubles. An HTTP process is killed after 60 s
of silence. A process is restarted at most once a second.

Each HTTP process holds a *read replica*: a copy of the state machine that it builds from the snapshot and the log,
never beyond what the consensus process has applied, of which it learns within 20 ms.
A read waits for a ReadIndex round that begins after its arrival,
and for the replica to reach that round's index. Under load, the reads of 20 ms share one round. A job's status is
encoded once per step and process.
