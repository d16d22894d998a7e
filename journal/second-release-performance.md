# Performance of release 0.2.0

These figures describe a default fit of 13 to 15 steps on analytic gradients and Hessians, and nodes that drew their noise
ahead. [docs/performance.md](../docs/performance.md) has the current ones. The commands are those of commit `564bd18`.
Unless a section says otherwise, the machine was an AMD EPYC virtual machine with 32 cores, 125 GiB and Python 3.11.

## Community links

    python -m benchmarks.cluster.deployment create CLUSTER --operator-hosts HOSTS --relay-hosts HOSTS --population DIRECTORY \
        --frozen-fraction 0.03 --revocations-per-hour 9.1
    python -m benchmarks.cluster.deployment start-servers CLUSTER HOST
    python -m benchmarks.cluster.deployment start-nodes CLUSTER INDEX 110 --largest-node-ratio 20 --seed 2702 --allowance-factor 8
    python -m benchmarks.cluster.deployment start-agents CLUSTER
    python -m benchmarks.cluster.timed_fit CLUSTER/client.toml [--iterations 2000]
    python -m benchmarks.cluster.deployment kill-at-step CLUSTER STEP

`metro` at epsilon 1 on 120 eight-core virtual machines, of which 110 host about 18 nodes each. Nodes are not pinned to
cores. Their round trips are those of [community links](../docs/simulation.md#a-cluster-that-keeps-running), 15 to 400 ms with
up to 1% loss, and the 5 operators and 16 relays are 15 ms apart. The largest node has 20 times the mean number of
residents. At any time 3% of the nodes are frozen and 3% of the residents offline, and 1,000 residents revoke an hour.

| Measure | Target | Result |
|---|---|---|
| The first fit after the nodes start | 12 s | 8.5 s |
| Three more, back to back | 12 s | 7.9, 8.3, 7.5 s |
| Fit with the leader and 110 nodes killed after step 6, 10 or 8 | 4 s more | 10.4, 9.3, 9.9 s: 1.2 to 2.3 s above the mean |
| 2,000 iterations, 1,991 of them over every live node; one run | 8 minutes | 4.6 minutes |
| Its median step; 99th percentile; longest | | 0.13; 0.41; 1.6 s |

All fits converged, 0.66 to 0.78 standard errors from the generating values (root mean square, one population). The
ledger passed the audit, and one of its 2,145 queries was abandoned, after a kill. The longest link bounds an estimation
query, and links and the nodes' computation share a search query about equally
([slow-links.md](slow-links.md)).

The runs are at `be02764`. Traffic was tunnelled, processors differ by up to a factor of 2, and the 18 nodes of a slow
host shared 36 Mbit/s. The MTU was 60,000, so an answer met fewer losses than it would at 1,500. With that MTU and CUBIC,
`benchmarks.cluster.slow_links` measures 0.2 to 0.5 s more for each of a fit's four estimation queries.

## 20,000 nodes

    python -m benchmarks.cluster.deployment create CLUSTER --no-nodes ...
    python -m benchmarks.cluster.scripted_nodes CLUSTER FIRST_INDEX STOP_INDEX --processes 6
    python -m benchmarks.cluster.timed_fit CLUSTER/client.toml --iterations 100 --no-audit

20,000 scripted nodes with 4 million residents and 160 relays share 15 eight-core virtual machines, 3 ms from five
4-core operators. The runs are at `5a30887`. The leader's consensus process is the limit.

| Measure | Target | Result |
|---|---|---|
| Median iteration, with several queries in flight | 150 ms | 145, 188, 158 ms (**missed** twice) |
| The whole fit of 100 iterations | | 32, 29, 25 s |
| Median iteration with one query at a time (`--proposer plain`), one run | | 296 ms |

## One machine

    python -m benchmarks.cluster.single_machine --preset city --idle-seconds 10
    python -m benchmarks.cluster.single_machine --preset metro --fits 10

The whole consortium runs on one otherwise idle machine, whose processor (family 25, model 1) lacks AVX-512, with 3% of
the residents offline and 1,000 revocations an hour. Before the first fit, nodes were idle for 10 s (`city`) or 60 s
(`metro`), and drew noise ahead. Three runs each, at `ad5c0a8`. Every fit converged, passed the audit and abandoned no query.

| Measure | `city` | `metro` | Target for `metro` |
|---|---|---|---|
| First fit, s | 6.9, 6.4, 5.8 | 43.5, 34.2, 28.5 | 35 (**missed** once) |
| Steps | 14, 14, 13 | 15, 13, 13 | |
| Nodes' CPU time, with shards, s | 185, 174, 158 | 1,228, 989, 821 | |
| RMS of error over standard error | 1.05, 0.99, 0.90 | 1.10, 1.00, 1.07 | Near 1 |
| Mean of ten fits back to back, in the third run, s | | 44.6 (28.5 to 54.0) | 50 |
| `local up`, s | 10, 11, 10 | 64, 50, 45 | 180 |
| Memory of the cluster | 11 GiB | 75 GiB | |
| Fit of release 0.1.0, run alternately, s | 11.2, 11.1, 11.5 | 66.2 (one run, 42 GiB) | |

The virtual machine's cores waited 208, 39 and 3 s for their host during the three runs. The nodes' CPU time bounds these
fits: [node-cpu.md](node-cpu.md) divides it. Noise drawn ahead lasts for about two fits; the other eight
averaged 48.0 s.

## Commands

    python -m benchmarks.cluster.single_machine --preset town --commands
    python -m benchmarks.cluster.single_machine --preset metro --commands

Seconds at epsilon 0.3, straight after a fit, with the whole consortium on one otherwise idle 32-core EPYC without
AVX-512: the median of three runs at `be02764`. The Python client stays open.

| Command | `town`, command line | `town`, Python | `metro`, command line | `metro`, Python |
|---|---|---|---|---|
| `columns` | 0.29 | 0.01 | 0.60 | 0.02 |
| `plan` | 0.36 | 0.01 | 0.59 | 0.02 |
| `tabulate`, 3 tables | 0.76 | 0.46 | 3.60 | 2.98 |
| `screen`, 2 terms | 1.37 | 0.89 | 11.68 | 11.12 |
| `validate` | 1.80 | 1.41 | 8.62 | 7.85 |
| `predict`, 3 scenarios | 2.88 | 2.89 | 6.89 | 6.38 |
| `job restrict` | 0.42 | 0.01 | 0.39 | 0.01 |
| `job table` | 0.40 | 0.02 | 0.44 | 0.03 |
| `job export` | 0.41 | 0.01 | 0.36 | 0.01 |
| `job report` | 1.45 | 0.54 | 2.59 | 1.95 |

The slowest of the six `metro` tabulations took 4.63 s, against a target of 5. The command line's extra time is mostly
that of its imports. `python -m benchmarks.cluster.command_times` times a running cluster.

## Reads and revocations

    python -m benchmarks.cluster.operator_load create DIRECTORY
    python -m benchmarks.cluster.operator_load run DIRECTORY --seconds 10

Five operators, each pinned to 4 cores of an otherwise idle machine, hold 400,000 residents and 2,000 ended jobs. Their
2,000 *scripted nodes* speak the whole protocol over loopback, but hold no diaries. Residents revoke 30 times a second, each on a new
connection. Half of the reads are estimates, and half the first pages of residents' records, 40% of them from 50 residents.
Three runs at `32ee3d3`. No request failed and there was no election.

| Load | Measure | Target | Result |
|---|---|---|---|
| 10,000 reads a second during a fit | Reads, 99th percentile | 100 ms | 46, 71, 75 ms |
| | Revocations, 99th percentile | 150 ms | 58, 60, 58 ms |
| | A step of 0.25 s is slower by | 10% | -4, 16, 3% (**missed** once) |
| The revocations' address keeps opening 200 connections to one operator | Revocations, 99th percentile | 150 ms | 36, 36, 38 ms |
| Sixteen 128-parameter fits are submitted and take their first 13 to 29 steps in all | Revocations, 99th percentile | 150 ms | 85, 141, 83 ms |

The reads take about 0.7 cores in each of an operator's two HTTP processes. A step's time follows the CPU time of the nodes and relays,
which share the machine with the operators. With 30 ended jobs, three further runs slowed a step by -4, 16 and 14%
([operator-processes.md](operator-processes.md)).

## A ledger with 2,000 jobs

    python -m benchmarks.cluster.old_consortium --operators 2

400,000 residents and 2,000 ended jobs make a log of 2.1 GiB. One run over loopback, with a warm page cache, on an overloaded
machine with a load average of 65 to 144.

| Measure | Target | Result |
|---|---|---|
| Growth of the consensus process's memory per job, from an earlier run | 0.1 MiB | 0.001 MiB |
| Memory of an operator's five processes: resident; private | | 790; 600 MiB |
| Restart, three times | 5 s | 5.7, 5.0, 4.2 s (**missed** once) |
| `operator prepare`, while the operator serves | | 526 s |
| The start after that, without other caches | 5 s | 4.1 s |
| A wiped operator serves again, after copying 2.5 GiB | 120 s | 82 s |
| A resident's whole record, median | | 190 ms |
| `audit verify` | | 484 s and 183 MiB |

## Rolling upgrade

    python -m benchmarks.cluster.rolling_upgrade RELEASE --steps 300

In three upgrades of `town`'s 5 operators from 0.1.0, under 20 revocations a second and a load average of 18 to 40,
none of 4,049 revocations was refused. The 99th percentiles were 24, 54 and 47 ms, and the slowest took 734 ms.

## Not measured for this release

A fit on 1,000 machines, the ledger of a 10,000-iteration fit, and relays against direct
connections were measured only for release 0.1.0:
[first-release-performance.md](first-release-performance.md).
