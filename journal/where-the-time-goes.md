# Where the main job's time goes, with production nodes

## The question for many machines

How long does the main job take in the standard setting when every node is a production node, and
which of computing, links, coordination and the long tail takes that time? One machine cannot say:
2,000 production nodes need about 8,000 CPU seconds a fit and over 400 GiB, so on 32 cores every
node would only wait for a core. The long tail is a property of the full size too, since the largest
node and the worst link decide it. The standard setting is the smallest that has both.

## The run

`4f6402e` fitted `metro` at epsilon 1 at full size: 400,000 residents, 2,000 production nodes on 486
one-core hosts, 16 relays and 5 operators, in the [standard setting](../docs/performance.md#community-links).
The hosts were virtual machines without AVX-512, with tunnelled traffic, and such machines' speeds
differ by up to a factor of 2. `benchmarks/cluster/tracing.py` recorded each query at each node and
relay, and `time_table.py` joined the traces with the ledger. The cost of tracing was not measured.

| Fit | Seconds, at the client | Queries | Error against the generating values, in standard errors |
|---|---|---|---|
| First, 20 s after the nodes began to freeze | 85.7, of which 35 paused for an outage | 35 | 1.04 |
| Second | 50.0 | 37 | 1.05 |
| Third, which the tables below show | 47.1 | 36 | 0.85 |
| Fourth | 47.7 | 36 | 1.02 |
| With busy hosts | 74.0, with one pause and one abandoned query | 35 | 1.01 |

All converged, and the ledger passed the audit. So users get **47 to 50 s**, twice the 23 to 27 s that
simulated nodes had shown on other machines.

## The limit: about 6 s

It is for the same 36 queries in 17 rounds, without padding. A *round* is a query with those that overlap it.

| Part | Count | Seconds |
|---|---|---|
| 14 rounds for a quorum | Four exchanges between servers of 15 ms (the opening, the relay, the seal, the shares), and a cable link's 60 ms | 1.7 |
| 3 rounds for everyone | The same 60 ms, a cellular link's 400 ms, and four answers of 6 KB at 2 Mbit/s | 1.7 |
| Multiply-adds | 372,000 a trip, at an assumed 50 billion a second. 91% of them wait for the host at the 90th percentile of residents, which has 2,069, and 9% for the largest, with 4,156 | 2.5 |
| Disk | Not counted: an fsync takes under a millisecond there | 0 |

The fit takes **8 times** that. Fewer rounds would lower the limit itself.

## The table

Seconds of the third fit, summed over each phase's rounds. A node has finished a round at its last
answer that was sealed, so in a quorum's round the last is the last that the seal waited for.

| Phase | Queries | Half of the nodes | 90% | The last | Committed | Long tail |
|---|---|---|---|---|---|---|
| Scaling | 5 | 4.1 | 4.8 | 6.1 | 6.4 | 1.3 |
| Moves | 11 | 9.1 | 11.7 | 15.8 | 17.0 | 4.1 |
| The Hessian's tiles | 17 | 14.4 | 15.1 | 16.0 | 16.1 | 0.9 |
| Estimation, for everyone | 3 | 2.6 | 3.4 | 6.7 | 7.1 | 3.3 |
| **All** | 36 | 30.1 | 35.0 | 44.6 | **46.6** | 9.6 |
| All, with busy hosts | 35 | 41.6 | 47.6 | 72.0 | 73.6 | 24.4 |

What the mean node did in the 35.0 s up to the 90% marks:

| Activity | Scaling | Moves | Tiles | Estimation | All | Share |
|---|---|---|---|---|---|---|
| Computing on diaries | 0.11 | 0.28 | 0.42 | 0.08 | 0.87 | **2.5%** |
| Computing the padding's calibration | 0.04 | 0.09 | 0.15 | 0.03 | 0.31 | 0.9% |
| Computing padding | 0.70 | 1.48 | 2.13 | 0.42 | 4.73 | **13.5%** |
| Inside a query, but waiting for the core that four nodes share, sleeping to the padding's deadline, or drawing noise and masks | 2.60 | 5.49 | 8.59 | 1.54 | 18.21 | **52%** |
| Sending, both ways | 0.21 | 0.96 | 0.40 | 0.28 | 1.84 | 5% |
| Waiting for the next query | 0.42 | 0.81 | 2.70 | 0.26 | 4.18 | 12% |
| Waiting for other nodes | 0.78 | 2.57 | 0.71 | 0.81 | 4.87 | 14% |
| On disk | | | | | 0 | 0% |

Over the whole fit, the median host was 57% busy and the busiest 94%; relay hosts 39%, and operators
8%, the busiest 22%. No machine waited for its disk for 0.5% of the time. The median host spent 22.2 s of CPU
time on padded work, of which 3.1 s was real; the busiest, 38.1 and 11.7.

| Single request | Median, s | 99th percentile, s |
|---|---|---|
| A query, from its opening to its step | 2.4 | 5.1 |
| A node's answer, at its relay | 0.84 | 3.2 |
| The link's part of that, over all fits: fibre; cable; DSL; cellular | 0.025; 0.065; 0.22; 0.47 | 0.07; 0.13; 0.95; 1.4 |
| A revocation from a busy node host, with its TLS handshakes; all 89 committed | 0.56 | 2.1; the slowest 4.6 |

## Why the last ones were last

- **In the moves, a shared core.** The last tenth had hosts of about 1,000 residents, against a median of 652,
  and their queries took 4.5 times their CPU time. In 6 of 11 moves the very last was a node on a fibre or cable link, five of them with under 70
  residents, that took over 1.2 s for at most 0.08 s of real work. DSL and cellular hosts, a tenth of all, were a third of
  the tail, and twice the last node spent 1.1 s on a cellular link.
- **In the estimation, more work.** The largest node, with 3,747 residents, was last in all three
  queries. It took 1.8 to 2.2 s for 0.5 s of real work.
- **With busy hosts, a slower machine.** Busy cellular hosts were last in every estimation query, with 3.2 to 4.1 s for 0.2 s of padded work, and
  that phase took 23 s instead of 7.
- **Faults.** The 3% of frozen nodes cost nothing in three fits. In the first, the nodes that had just frozen looked like an
  outage, so the job waited 35 s. That is the setup's doing, since the share of frozen nodes was still rising from 0.

## What to change, in order

The machines were busy, so give each less to do.

1. **Padding.** It is five sixths of the nodes' CPU time, and most of the 52% is a node waiting while its neighbours pad.
2. **The tiles.** Seventeen queries are each calibrated, padded and sealed: 16 s for 0.4 s of real work.
3. **The number of moves**, at 1.5 s each, and then the largest node.

Nothing points at the operators, the relays or the disks yet.

## Wrong guesses

- I expected the largest nodes to be last in every round. They are last only in the three that wait for everyone.
  In the others they are late, and small nodes, whose minimum padding is ten to thirty times their work, set the time.
- The estimate for busy hosts had been 75 to 110 s, and one run gave 74.
- A first version counted an answer as sealed if it arrived before the seal's time. The ledger's time is a median of
  clocks, so that dropped the last node of most rounds. The table now reads the seal's nodes.

## After the first changes

These are from the [slice](../docs/performance.md#a-slice-on-one-machine), not the standard setting. A fit fell from 106 to 42 s (medians of three; 120 to 47 s on another population), and from 53 queries to 11,
through [padding](padding-cost.md), [one query for a Hessian](joint-hessian-release.md), the [new search](newton-search.md), [pairs in the kernel](hessian-pairs.md)
and [rounds without timers](round-latency.md). Those entries give each change's own gain. The median node spends a fifth of its former CPU time, but the largest over half, and that is 80% of the fit.

One such node of 4,000 residents, in one process on a machine about twice as fast, in CPU seconds:

| Part | Queries | Real work | Budget |
|---|---|---|---|
| The design | | 0.15 | 0.7 |
| Scaling | 1 | 0.3 | 0.7 |
| Search, each with a Hessian | 5 | 2.2 | 4.5 |
| Estimation with a Hessian | 2 | 2.1 | 4.4 |
| Estimation of scores | 3 | 0.6 | 1.0 |

So the Hessians are four fifths of what remains, and padding doubles them.
