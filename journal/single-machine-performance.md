# Fitting `metro` on one machine

## Problem

The baseline fitted `metro` in 169 s on a busy 32-core machine. Its first two steps took 48 s, and two queries
were abandoned. The target was 5 minutes, with 70% of the CPU time in the likelihood kernel.

## What each change gained

`python -m benchmarks.cluster.single_machine --profile`, on an idle machine except for the first row.

| Commit | Fit, s | First two steps, s | Wide query, s | Narrow query, s | Kernel, % | OpenDP's library, % |
|---|---|---|---|---|---|---|
| `baseline`, busy machine, one run | 169 | 48 | | | | |
| `905a06e`, one run | 72 | 19 | 3.1 to 5.5 | 1.5 to 1.7 | 47 | 16 |
| `641c398`, three runs | 63 to 75 | 10 to 12 | 3.1 to 4.3 | 0.9 to 1.2 | 32 to 33 | 24 to 25 |

The first two rows are not comparable: the baseline's `metro` was not timed on the idle machine. On `city`, timed
alternately, a step went from 0.71 to 0.48 s (medians). No query was abandoned in the four idle runs, so the
abandoned queries of the baseline probably came from the other load, and no timeout was changed.

| Change | Gain by itself |
|---|---|
| Less kernel work per query (`c9e5c37`) | Kernel time fell 17% at 64 candidates and 22% at 42 |
| Distant candidates evaluated one by one (`d2b254c`) | A fit's first query takes a third of its kernel time |
| The search's longer calibration (`b2ebc05`, `6f7aeca`) | A cost: 15 to 17 wide queries instead of 12, some with 1,130 words. It used up the kernel's gain in the fit's total |

## The kernel's share

I expected page faults and heartbeats to be the gap. A profile of `city` showed the noise sampler instead: 24% in
OpenDP's library, and about 4% more in the `getpid` calls that its OpenSSL makes for random numbers. A fit draws
about 18,000 words per node, or 0.23 s, against 0.19 s in the kernel for 200 residents. A faster kernel lowers its
own share, so the 70% is missed by more than before.

| Option | Result |
|---|---|
| Round the noise scale, to shorten the rational arithmetic | No gain: 12 to 15 µs a word for 11 scales from 4 to 2^32 |
| Stop `malloc` from returning memory (`MALLOC_TRIM_THRESHOLD_`, `MALLOC_MMAP_THRESHOLD_`), one `city` run each | Page faults per node fell from 21,000 to 6,900 and system time from 120 to 70 ms of about 700. Private memory rose from 18 to 26 MB, or 17 GB for `metro`. The fit took 25.6 s against 24.8 s. Rejected |
| Copy fewer pages after the fork | Not built. Starting a node dirties 11 MB, spread over the event loop (2.4), credentials (3.7), the warm-up (2.8) and TLS (0.9) |
| Let each node add noise to only some words | Not built. Colluding nodes could then concentrate on one word, which changes the guarantee |
| An exact sampler of our own | Not built; see `query-coordination.md` |

None of these was kept. Fewer words per query is the remaining lever that leaves the guarantee alone.

## A hang that the scripted nodes found

Fits against 100 to 200 scripted nodes sometimes ended with "no majority of operators is reachable", near step 125
of 300. I first took it for load. Replaying noise alone through the planner of `d2b254c` hung in 5 of 6 seeds: a NaN
kept a loop in `search/surrogate.py` from ending, and every operator runs the planner. At `0508cb3` none of 25 seeds
hung, but 21 ended before the requested 300 steps, as not converged.

## Against 2fffaf3

At be02764, on an idle 32-core machine without AVX-512, `city` took 6.9, 6.8 and 7.1 s, alternately with 20.2, 16.6 and 18.7 s at
2fffaf3. One `metro` fit took 37.8 s there. `docs/performance.md` has the later runs.

## The derivative-free fit

The changes in [node-cpu.md](node-cpu.md#third-round-64-candidates) and [node-memory.md](node-memory.md) ran alternately with their baseline on an
idle 32-core AMD EPYC of family 25. The baseline's first run waited 164 s for its host, and its memory was read after the fit instead of at the peak.

| Commit | Fit, s | Iterations | Nodes' CPU time, s | Memory, GiB |
|---|---|---|---|---|
| `35d0400` | 153, 121, 123 | 37, 35, 36 | 4,148, 3,383, 3,434 | 59.5, 57.5, 57.8 |
| `393fb10` | 108, 113, 97 | 38, 37, 36 | 2,989, 3,136, 2,707 | 51.7, 50.9, 50.5 |

That is 18% less CPU time per iteration. On family 26, ten fits back to back at `f1a92d4` took 47.4, 44.4, 50.2, 49.7, 53.6, 50.4, 51.4, 50.3, 51.4 and 57.9 s.
So the processor, and not only these changes, decides whether the target of 60 s is met. The baseline was not timed there.

Those fits' peaks were 51.2, 54.6, 55.0, 55.8, 57.0, 57.7, 57.8, 58.5, 58.2 and 58.0 GiB. In the tenth, a node's private heap was 14.5 MiB, against about 11 in a first fit. Ten jobs
in one process without a network grew by only 0.6 MiB and then stayed level. I suspect fragmentation, but did not trace it.
