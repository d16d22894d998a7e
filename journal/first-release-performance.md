# Performance of release 0.1.0

These figures describe the first estimator and kernel, without padding, and operators that ran in one process.
[docs/performance.md](../docs/performance.md) has the current ones. The commands are those of commit `9910925`, which
is also what "present" means below.

Unless a section says otherwise, the machine was an otherwise idle AMD EPYC virtual machine with 32 cores, 125 GiB and
Python 3.11, the commit was `641c398`, and a cell lists three runs. *Scripted nodes* speak the whole protocol, but hold
no diaries and answer at once.

## One machine

    python -m benchmarks.cluster.single_machine --profile

This fits `metro` (400,000 residents, 60 million trips, 40 parameters) with 2,000 node processes, 16 relays
and 5 operators, under 3% offline residents and 1,000 revocations an hour. Every run converged, passed the
audit and abandoned no query. The cluster used 41 to 42 GiB. These runs are at `24baa25`, without `--profile`;
the kernel's share is at `641c398`.

| Measure | Target | Runs |
|---|---|---|
| Fit, s | 300 | 72, 64, 68 |
| Steps | | 22, 21, 22 |
| RMS of error over standard error | near 1 | 1.04, 1.03, 0.96 |
| `local up`, s | 180 | 38, 36, 37 |
| CPU time in the likelihood kernel, % | 70 | 32, 32, 33 (**missed**; see the roofline) |
| Peak memory of a node with 200 residents, MiB | 400 | 132, 131, 131 |
| Peak memory of the largest node, 2,220 residents, MiB | 4,096 | 248, 254, 248 |
| Audit export and verification, s | | 3.5, 3.4, 3.3 |

Node memory is the resident set, including the pages shared with the parent that forks the nodes.

`choiceledger demo --preset city --json`, alternating with the tag `baseline`; all six runs converged and
passed the audit:

| Commit | Fit, s | Steps | Seconds per step | RMS of error over standard error |
|---|---|---|---|---|
| `baseline` | 18.0, 22.7, 16.1 | 23, 32, 24 | 0.78, 0.71, 0.67 | 1.01, 0.92, 0.96 |
| `641c398` | 11.2, 12.0, 9.1 | 22, 25, 20 | 0.51, 0.48, 0.45 | 1.23, 1.06, 1.07 |

## Roofline of one `metro` iteration

A default fit has about 15 *wide* queries (64 candidates, 884 or 1,245 words) and 4 to 6 *narrow* ones (42
candidates, 401 words). Most queries of a long fit are narrow. About 370,000 residents, with 56 million trips,
answer each.

| Resource | Demand | Lower bound |
|---|---|---|
| Kernel operations | 9,900 multiply-adds per trip at 64 candidates and 16 draws: 5.5e11 | 6.1 core-seconds at 9e10 a second |
| Noise | 2,000 nodes times 884 words (narrow: 401), at 13 µs a word in OpenDP's sampler | 23 core-seconds (narrow: 10) |
| Memory traffic | 96 bytes per trip, read once: 5.4 GB | About 100 multiply-adds a byte, so it does not bind |
| Messages | 4,000 between relays and nodes, 32 between the leader and relays; per node, a 12 KB query and the model file down, and 7 KB up | 0.08 core-seconds at 40 µs a node |
| fsyncs | 2 per operator, in sequence | 2 disk flushes |
| Round trips | 1 to the nodes, 2 commits, and the release of the mask shares | 1 wide-area round trip and 3 between operators |
| The largest node | 11 times the mean: 37 ms of multiply-adds, and 12 ms of noise | 49 ms, however many machines there are |

On 32 cores the bound is 0.9 s for a wide query, and the measured time is 3.1 to 4.3 s (narrow: 1.7 to 1.8 s).
The machine is saturated, and its CPU time during a fit divides as follows:

| Code | Share, % |
|---|---|
| Likelihood kernel | 32 to 33 |
| OpenDP's library | 24 to 25 |
| Linux: page faults, scheduling, sockets, and the sampler's `getpid` calls | 15 to 18 |
| NumPy: design arrays, statistics, clipping | 10 |
| Python interpreter | 9 to 10 |
| C library, much of it for the sampler | 6 to 7 |

Each node samples noise for every word, however few residents it has. At 200 residents that takes longer
than the kernel, so the kernel's share could not reach 50% even if nothing else ran. OpenDP stays because
the privacy guarantee rests on its exact, reviewed sampler. See `journal/single-machine-performance.md`.

## Ledger

    python -m benchmarks.cluster.ledger_growth --processes 4

One fit of 10,000 iterations against 2,000 scripted nodes with 400,000 residents; one run, on a busy
machine, at `2150e5a`. Its audit took 2.2 s to export and 24 s to verify.

| Step | Ledger file, MB | A follower's memory, MiB | The leader's memory, MiB |
|---|---|---|---|
| 0 | 26 | 264 | 283 |
| 1,000 | 40 | 294 | 311 |
| 5,000 | 90 | 296 | 313 |
| 10,000 | 151 | 299 | 316 |

Memory grows by 0.6 KB a step after the first 1,000 steps. An iteration appends three entries in two commits:
`strace` counted 611 `fdatasync` calls for 300 steps, on the leader and on a follower. The entries take 9.7 KB
for a narrow query (12.2 KB in the file) and 27 to 31 KB for a wide one, against a target of 32 KB. A job's
first iteration takes 58 KB, because its seal lists the whole cohort. Later seals list only changes, so they
grow with the time between steps; these figures are for steps under a second. They are for narrow queries of 42 words
and wide ones of up to 1,130. Each further word adds 16 bytes, so by calculation the present queries take 15 KB and up to 33 KB.

## Trade-offs

### Relays against direct connections

    python -m benchmarks.cluster.relay_topology measure relays
    python -m benchmarks.cluster.relay_topology measure direct

2,000 scripted nodes and 30 revocations a second, alternating. Iterations are timed for 10 s from step 40 of a
2,000-step fit. That window includes the planner's slowest steps, which block an operator for up to 60 ms.

| Measure | 16 relays (the default) | Direct to the leader |
|---|---|---|
| Starting the nodes and enrolling 400,000 residents, s | 7.3, 7.7, 7.0 | 23, 24, 21 |
| Median iteration, ms | 91, 90, 79 | 210, 224, 215 |
| Revocation, median, ms | 64, 96, 60 | 160, 158, 160 |
| Revocation, 99th percentile, ms | 268, 350, 283 | 319, 374, 364 |
| Reconnect of all nodes, until a step has the full cohort, s | 1.2, 1.3, 1.2 | Over 20; 58 to 59% by then |
| Revocation during the reconnect, 99th percentile, ms | 91, 124, 113 | 560, 416, 390 |

### Queries in flight

    python -m benchmarks.cluster.concurrent_jobs CLUSTER/client.toml --preset town --iterations 60

A job has one query in flight, and concurrent jobs overlap theirs. On `town` (40 nodes, loopback) at `5b5e921`:

| Jobs | 1 | 2 | 4 |
|---|---|---|---|
| Queries a second | 15.1, 13.7, 12.6 | 21.5, 21.3, 18.1 | 21.5, 19.5, 20.8 |

So pipelining could speed one job up by at most about 1.5 times here, and only if its queries were independent.

### Waiting for slow nodes against cutting them off

    python -m benchmarks.accuracy.slow_node_cutoff --seed 0 --shift 1

`city` in one process, seeds 0 to 2, on a busy machine, at `5b5e921`. Cutting off the largest 2% of the nodes drops
14% of the residents. With `--shift 1`, their `b_time` differs from the others' by one standard deviation.

| Measure | Wait (the default) | Cut off |
|---|---|---|
| CPU time of the largest included node over a fit, s (six fits) | 3.6 to 4.4 | 1.5 to 2.8 |
| Standard errors | 1 | 1.08 to 1.19 |
| Change of `b_time.mu` if the residents are alike, standard errors | | -0.1, 0.6, 0.4 |
| Change of `b_time.mu` if they differ, standard errors | | -20, -20, -18 |

## Command start-up

Nine runs each of `time python -m choiceledger ...` against a local `town` cluster, at `5b5e921`.

| Command | Seconds |
|---|---|
| `--help` (target 0.3) | 0.09 to 0.14 |
| `job show` | 0.31 to 0.38 |
| `consent revoke` | 0.41 to 0.52 |

## Separate machines

`metro` at `b65c31b` on 1,000 virtual machines: 5 operators, 16 relays and 978 hosts of the 2,000 nodes, each with
one AMD EPYC core and 4 GiB, and one 8-core machine for the clients. The round trip is 40 ms to the nodes and 2 ms
otherwise; 3% of residents are offline and 1,000 revoke an hour. Traffic passes through tunnels that use the
machines' own cores, and processor speeds differ between machines by up to a factor of 2. At that commit a narrow
query had 42 words and the planner took about 10 ms less a step; the present search has not been timed at this scale.

    python -m benchmarks.cluster.deployment create CLUSTER --operator-hosts HOSTS --relay-hosts HOSTS --population DIRECTORY
    python -m benchmarks.cluster.deployment start-servers CLUSTER HOST
    python -m benchmarks.cluster.deployment start-nodes CLUSTER INDEX 978 --seed 7 --allowance-factor 1.9
    python -m benchmarks.cluster.timed_fit CLUSTER/client.toml [--iterations N]
    python -m benchmarks.cluster.client_load reads|revocations CLUSTER/client.toml ...

Every fit converged, with an RMS of error over standard error of 0.97 to 1.08, and the ledger passed the audit.
Rows without a count are one run.

| Measure | Target | Result |
|---|---|---|
| Default fit (23 to 25 steps), three runs | 120 s | 7.2, 6.8, 7.2 s |
| 2,000-iteration fit, with the reads, revocations and wipe below during it | 480 s | 366 s |
| Its 99th-percentile iteration over the median | 3 | 525 / 164 ms = 3.2 (**missed** under those loads; 221 / 165 ms in its last 542 steps, without them) |
| 100-iteration fit with the leader killed, a relay lost and a tenth of the nodes frozen | 1.5 times | 25.1 s against 19.6 s: 1.28 times. The same 5.5 s would be 1.8 times a default fit |
| Longest gap between steps in that fit, for each fault | 3 s for the leader | Leader 1.6 s; relay 1.5 s; nodes 3.5 s |
| Revocations, 99th percentile, at 5 a second (200 requests) | 250 ms | 83 ms |
| The same at 1,000 an hour, through all the loads and faults here (164 requests) | 250 ms | 300 ms (**missed**) |
| The same in a burst of 6,000 in a minute | 1 s | 0.48 s |
| 2,000 reads a second, 99th percentile | 100 ms | 187 to 192 ms from four client processes, 958 ms from one (**missed**); no errors |
| Slowdown of a 100-iteration fit by those reads | 10% | 51% (**missed**) |
| A wiped operator catches up during a fit (44 MB ledger) | 30 s | 17.5 s, with one step delayed by 3 s |
| Audit of the ledger with the 2,000-iteration fit | 30 s | 2.9 s to export, 16 s to verify |

A narrow iteration is bounded by the 40 ms round trip, the largest node's 37 ms of multiply-adds and about 10 ms
between operators, against the measured 164 ms. Reads share each operator's one core and one event loop with the
planner, the masks and the tunnel, so they wait for that work and delay it.

### Growth

    python -m benchmarks.cluster.deployment create CLUSTER --no-nodes ...
    python -m benchmarks.cluster.scripted_nodes CLUSTER FIRST_INDEX STOP_INDEX --processes 6
    python -m benchmarks.cluster.timed_fit CLUSTER/client.toml --iterations 100 --no-audit

Scripted nodes with 200 residents each, at `fa703ad`. The operators had 2-core machines, and the relays and nodes
shared up to sixteen 8-core machines, 2 ms away.

| Nodes | Median iteration, ms | Target |
|---|---|---|
| 200 | 71, 61, 59 | |
| 2,000 | 82, 78, 74 | At most twice that of 200 |
| 20,000 (4 million residents) | 320, and 315 in a fit of 60 iterations | 250 (**missed**) |

`journal/query-coordination.md` divides the time at 20,000 nodes.
