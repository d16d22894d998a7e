# The standard setting, before and after

## The question for many machines

How long does the main job take in the standard setting with production nodes, in the previous release and now? And with busy hosts, for 2,000
iterations, and when the leader and a relay host fail in mid-fit?

One machine cannot say. 2,000 production nodes need over 200 GiB, and about 2,000 CPU seconds a fit even now, so on 32 cores they would only wait for one
another. The slice answers a different question: its largest node holds a fifth of the residents, so every query waits for it, while at full size that
node is left out of the search. The mask shares, the relays' sums and the slowest of 2,000 links also exist only at full size. The setting is defined by
its 486 hosts, so no smaller cluster gives the figure.

Machines differ by up to a factor of 2, so both versions run on the same ones, side by side, and fit alternately. In a rehearsal with 12 nodes on one
machine, an idle node took 0.2% of a core, so the idle version does not slow the other.

## The runs

`4f6402e` and `404b4595` each ran 2,000 production nodes on the same 486 hosts, which had AVX-512. [docs/performance.md](../docs/performance.md#community-links) has the times:
medians of 44.3 and 17.6 s, or 2.5 times as fast, and with busy hosts 77.6 and 34.6 s. The old version took 47 to 50 s on other machines before, so the baseline holds.

The errors against the generating values were 0.96 to 1.28 standard errors, against the old version's 0.90 to 1.14, which looked like too narrow intervals. One Newton step from the generating values,
on all consenting residents and without noise, has 1.16 itself, so this population is an unlucky sample. That reference uses the product's kernel, so it checks the private path and not the likelihood.

| Against that reference | Distance, root mean square | The largest | Median width | Generating values covered, of 40 |
|---|---|---|---|---|
| Old, 9 fits | 0.47 to 0.61 | 1.5 | 1.18 to 1.23 | 36 to 40 |
| New, 10 fits | 0.43 to 0.75 | 3.1 | 1.10 to 1.29 | 34 to 38 |
| The reference | | | 1 | 36 |

The new fits spend 78% to 86% of the rho, since they keep a reserve. Their larger distances were not examined.

## Where the time goes now

Seconds of the third fit, summed over each phase's queries:

| Phase | Queries | Half of the nodes | 90% | The last | Committed | The last, with busy hosts |
|---|---|---|---|---|---|---|
| The design and the scaling | 1 | 0.9 | 1.4 | 2.5 | 2.6 | 3.2 |
| Search, each with a Hessian | 4 | 3.0 | 4.7 | 6.9 | 7.6 | 8.9 |
| Estimation of scores, for everyone | 3 | 1.4 | 2.2 | 5.5 | 6.9 | 20.8 |
| **All** | 8 | 5.2 | 8.3 | 15.0 | **17.1** | 32.8 |

The median host was 35% busy, where it had been 57%. It spent 4.1 s of CPU time, of which 1.0 was real work; the busiest spent 11.9 s on padded work. Relay hosts were 63% busy, and at most 88%, but each also
held the idle old version's relays. Operators were 22% busy.

So the bottleneck has moved from every node's padding to the tail: 6.7 s pass between the 90% mark and the last node, and 2.1 s more until the commit. The last node typically had 640 residents, took 2.3 times its CPU
time, and spent 0.37 s on its link. In order:

1. **The three estimation queries**, which are 40% of a fit and 62% with busy hosts. One fewer would save 2 s, and about 5 with busy hosts.
2. **The search's quorum.** 90% of the residents need nearly all of the nodes but the largest, so it waits 2.3 s beyond 90% of the nodes.
3. **A failure.** When the leader and a relay host froze, one query took 10.4 s instead of 1.8, and 9 s passed before the nodes were sent it. That is more than an earlier version lost to the two faults apart, 1.7 and 5.0 s, and it was not examined.

A surplus iteration of `--iterations 2000` takes 0.5 s with 16 in flight, so the nodes' CPU time bounds it: each is a score query of 64 candidates. The target of 0.18 s needs a third of that work, and padding alone doubles it.

## What went wrong

The first three runs with busy hosts were no slower: 45.8, 46.6 and 47.1 s, against 17.3, 17.6 and 20.6. The loops had been started from one shell. Linux's automatic groups give each
terminal session one share, and every node has its own, so twelve loops counted as one. Those runs count as a light load, and the table's were repeated with `setsid`.

One revocation from a cellular host ended as `unconfirmed` after 7.1 s. No process logged an error.

## Figures of earlier versions

Simulated nodes made these shorter than users got.

### Simulated nodes

Simulated nodes sleep through their padding, so these times are shorter than users get.
These full-size runs are from commit `fb44c5d`, whose fits took more iterations than today's. The table leaves out one default fit, of 24.4 s, which overlapped the start of the reads.

| Measure | Target | Result |
|---|---|---|
| A default fit | 15 s | 27.2, 24.8, 23.0 s (**missed**) |
| `--proposer newton` | | 19.6 s |
| A default fit with busy hosts | 20 s | 49.9, 48.3 s (**missed**) |
| `--proposer newton` with busy hosts | | 44.4 s |
| 2,000 iterations | 8 minutes | 10.6 minutes (**missed**) |
| Delay from cutting off the leader, under 2,000 reads a second | 2 s | 1.7 s |
| Delay from freezing a relay host, likewise | 2 s | 5.0 s (**missed**) |
| 4 million residents, with no node above 3 times the mean | 6 times the default fit | 67.1, 60.8 s, or 2.6 times |

A default fit took 40 to 43 iterations and accepted 18 or 19 moves. Every live node took part in the queries that carried 87% or
more of its budget. All fits converged, and the root mean square of their errors was 0.92 to 1.23 standard errors, where 1 is expected.
The ledger of the fits of 400,000 residents passed the audit.

Latency bounds these fits: node hosts are about 20% busy.

| Part of a default fit | Queries | Time, s |
|---|---|---|
| Measuring the scales | 5 | 2.5 to 3.2 |
| Moves, each of which waits for the previous one | 15 | 11 to 13 |
| The Hessian, whose queries overlap | 17 | 4.5 |
| Estimation, which waits for every live node | 4 or 5 | 5 to 6; 21 to 22 with busy hosts |

The machines were AMD EPYC virtual machines with tunnelled traffic, and such machines' speeds differ by up to a factor of 2.
[journal/standard-setting.md](standard-setting.md) has the roofline and the options tried.

### A fifth of that size

A later version, `d841f2a`, ran on 100 one-core hosts with 412 nodes, 82,400 residents and an epsilon of 5. The links and the mean
node were the same, but the largest node had 13 times the mean. So these times are optimistic, and do not show that a target is met.

| Measure | Result |
|---|---|
| A default fit | 17.1 to 18.5 s, in four runs |
| With busy hosts | 23.4, 30.7 s |
| 1,000 iterations | 246 s; each further one takes 0.21 s |
| An iteration that waits for the previous one | 0.7 s; 1.4 s with `--search-quorum 100` |
| An iteration that overlaps others | 0.2 s; 0.33 s with `--search-quorum 100` |

### One machine

    choiceledger demo --preset city
    python -m benchmarks.cluster.single_machine --preset metro --idle-seconds 3 --fits 10

The whole consortium runs on one otherwise idle 32-core machine, where the nodes' CPU time bounds a fit. CPU times include the noise.
Every fit below converged and passed the audit.

| `metro` | Target | AMD EPYC, family 26: ten fits back to back | Family 25: three first fits |
|---|---|---|---|
| Commit | | `f1a92d4` | `393fb10` |
| A fit | A mean of 60 s | 51 s, from 44 to 58 | 97, 108, 113 s (**missed**) |
| The nodes' CPU time for a fit | | 1,250 to 1,590 s | 2,710 to 3,140 s |
| Peak memory | 45 GiB | 51 GiB in the first fit, and up to 58.5 later (**missed**) | 51 to 52 GiB (**missed**) |

`city` ran on family 25, alternately with each of two earlier versions.

| `city` | Iterations | Fit, s | CPU time of the whole demo, s |
|---|---|---|---|
| `0da37ba` | 77, 61, 61 | 42, 32, 31 | 1,075, 811, 816 |
| `564bd18`, with analytic derivatives | 13, 14, 14 | 9, 8, 8 | 499, 395, 393 |
| `f1a92d4`, with the same fit as `0da37ba` | 79, 61, 61 | 43, 32, 30 | 1,072, 794, 771 |
| `2fffaf3` | 25, 30, 26 | 16, 23, 15 | 424, 554, 383 |
