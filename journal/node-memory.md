# A node's memory

**Problem.** A standalone node with 200 residents took 265 MiB, and 381 MiB after compiling its kernels; the target was
180. `metro` on one machine took 75 GiB; the target was 45. The first target is met, and the second is not.

## A standalone node

Resident memory of a process that has imported the node and scored its warm-up sample, in MiB:

| Change, cumulative | Warm | Cold |
|---|---|---|
| Before | 244 | |
| Load a cached kernel without loading Numba's compiler | 230 | 361 |
| Sobol generators in NumPy instead of `scipy.stats`, LLVM's unmodified pages unmapped, compilation in a child | | 140, peak 193 |
| SciPy's other submodules loaded on first use | 114, peak 156 | |

Unmapping LLVM lowers the resident size, but frees only page cache, which the system could have reclaimed anyway.
Anonymous memory, the stricter measure, fell from 117 to 70 MiB. A real `node run` with 200 residents and 31,743 trips
held 119 MiB when idle and 130 MiB after a fit, with a peak of 171 MiB, after a cold start as after a warm one. The child
that compiles needs its own memory for half a minute.

## Forked nodes

These are private MiB per node, shards included, at the peak of a fit. The population had `metro`'s model and node sizes,
with 8,000 residents on 40 nodes. The baseline of 36 to 37 predicts 72 GiB for 2,000 nodes, and 45 GiB needs about 21.
Each figure is one run, and the number of shards varied from 11 to 16. Rows were measured on different versions of the
search, so each has its own baseline.

| Change | Before | After | Decision |
|---|---|---|---|
| Do not touch 10 MiB of heap at the start | 36.6 | 35.1 | Kept: an idle node fell from 30 to 19.5 |
| Initialize OpenSSL and the `idna` codec before the fork | 35.1 | 30.5 | Kept |
| Fill the allocators' free blocks before the fork | 30.5 | 29.7 | Too little for its `ctypes` calls |
| `malloc` returns every array of 128 KiB at once | 32.7 | 24.8 | Rejected: system time rose from 1.4 to 11 s, beside 16 s of user time |
| `malloc`'s default thresholds | 32.7 | 31.6 | Rejected: system time rose from 1.4 to 1.8 s |
| One `malloc` arena, trimmed after the design is built | 32.7 | 32.0 | No gain |
| Batches of a quarter of the size | 32.7 | 32.6 | No gain |
| One reused scratch arena for the kernel | 29.7 | 30.5 | No gain |

With the kept changes, three Newton fits peaked at 32 to 34, and one annealing fit of 24 steps at 29. That predicts 57 to
66 GiB for the nodes of `metro`. I expected the design arrays to
dominate, but they take about 100 bytes a trip, or 3 MiB. The median idle node already has 14 MiB, mostly pages that
Python and the libraries write after the fork. A query's scratch memory adds about 5, and the shards 9. A library that a
node first imports after the fork is paid for in every node: `scipy.linalg` cost 6 MiB each.

Not built: several simulated nodes in one process, which could no longer be killed or frozen singly.

## No shards on a crowded machine

I had expected that without shards the largest nodes would become the critical path. But 2,000 nodes keep 32 cores busy
anyway, and each shard adds a calibration and a Python call to every query. The launcher now gives a node shards for at most 20
times the mean node's share of the cores. `python -m benchmarks.cluster.single_machine --preset metro --idle-seconds 3`, one run
each on an otherwise idle 32-core machine:

| | Memory, GiB | Fit, s | Iterations | Nodes' CPU time, s |
|---|---|---|---|---|
| With shards, `ad8fab9` | 65.3 | 172 | 43 | 4,777 |
| Without, as in `049aa06` | 58.4 | 131 | 42 | 3,684 |

The first run's cores also waited 163 s for their host, against 3 s, so part of the difference in time is not the shards'.
The 44 ms of CPU time per node and query are about twice those of a node that has its core's caches to itself.

## Where a forked node's 26 MiB were

A node of `metro` had 13.7 private MiB when idle, and 26.0 in a fit. About 16 are pages that it copies after the fork, mostly for
reference counts. Counting page faults by function found a long tail: the warm-up 2.7 MiB, and 1 MiB or less each for the credentials, the store, the
presence model, TLS and the session keys. The design takes 3.6, and the rest was heap that held temporary arrays.

Private MiB per node, with 40 nodes on two cores, 25 to 30 s into a fit; one run each:

| Change, cumulative | MiB |
|---|---|
| One `malloc` arena, and no huge pages | 24.3 |
| Instead of that switch, a scratch arena below NumPy's 4 MiB threshold for huge pages. Trimming the heap after the design, one copy of the outer products, and the warm-up's plan made before the fork | 23.4 |
| Four stencils' weights instead of all, and presence models made before the fork | 22.9 |

| Not kept | Before | After |
|---|---|---|
| Filling the allocators' free blocks before the fork | 24.3 | 24.6 |
| Also `PYTHONMALLOC=malloc`, to keep a module's objects together | 24.3 | 27.2 |
| Batches of a quarter of the size | 22.9 | 22.8 |

Operators, relays and the kernel take about 4 GiB more, so 45 GiB needs 21 MiB a node. Not built: packing availability and choice into one column
(0.4 MiB), and trimming after every query, whose page faults the padding would multiply.
