# Padding the time of a node's answer

Two choices below were later reversed: the [capacity](bug-diary-changes-capacity.md) is now fixed, and padding
[consumes CPU time](bug-crowded-core-shows-trip-total.md). The [sample and the minimum](padding-cost.md) have changed too.

## Problem

Equal work on any values leaves three things in a step's duration: one diary's length, which shows when its owner goes
offline; small value-dependent costs in library routines; and the noise sampler. With one 5,000-trip diary entering and
leaving the cohort of a 600-resident node, a step took 32.0 against 30.0 ms.

A rule must hide those, need no table of kernel speeds, and use little CPU, because a simulation runs up to 2,000 nodes
on one machine.

## Rules

| Rule | Verdict |
|---|---|
| A fixed time per trip and term | Not built. It is wrong after any change of kernel or processor, and the researcher writes the model |
| Compute dummy trips up to a capacity, or spin | Not built. It would hide lengths under any load, but costs the whole padding in CPU time |
| `power_of_two`: round the measured time up | Leaks at the boundaries, which a fit's queries straddle by themselves |
| `deadline`: time the query on a synthetic sample, scale that to a capacity, sleep until then | **Chosen** |
| `waiting_added`: as `deadline`, plus the time spent waiting for a core | Built first, in the belief that contention would otherwise use up the budget. It hid no more and cost more |
| `stretched`: multiply the elapsed time by the budget over the CPU time | Best on a contended core, but there it triples the step |

`python -m benchmarks.timing.padding_rules --long-diary 5000` applies each rule to the same recorded times. The node has 200
residents of `town`, one of whom has 30 or 5,000 trips. The advantage is in points over 50% for the best threshold,
chosen on the same data; "chance" is its 95th percentile without any difference. 32 cores, load 23 to 50.

| Rule | 8,000 queries: ms | Advantage | Chance | 6,000 queries, 2 competitors on the core: ms | Advantage | Chance |
|---|---|---|---|---|---|---|
| None | 23 | 11.9 | 6.3 | 37 | 8.1 | 3.9 |
| `power_of_two` | 33 | 7.8 | 3.9 | 54 | 5.0 | 2.5 |
| `deadline` | 67 | 1.0 | 1.7 | 65 | 2.1 | 2.2 |
| `waiting_added` | 69 | 1.1 | 1.6 | 82 | 2.3 | 1.8 |
| `stretched` | 74 | 1.5 | 1.7 | 119 | 1.5 | 1.8 |

On 1,500 residents of `city`, the real work used 58% of its budget (99th percentile: 89%), and a query took 835 ms
instead of 507. There, 800 queries did not show the long diary even without padding.

On a running consortium with one node, the 5,000-trip resident revoked and granted every 0.3 s during one fit. A
threshold fitted to one half of the ledger's step times and tested on the other had an advantage of 0.7 points over 9,970
steps (upper 95% bound 1.5), against 4.1 over 2,970 steps without padding. The mean step was 57.6 against 58.0 ms.

## The sample and the capacity

| Attempt | What went wrong | Change |
|---|---|---|
| A sample of 1/16 of the residents | On a small node that was 13 residents, too few to fill the vector lanes, and a call's fixed cost counted 20 times | At least 32 residents |
| Diaries of equal length | The kernel spends more draws on short diaries, so a real node can cost twice as much | Half of the sample has 16 trips |
| One margin for everything | Building the design of 300,000 trips is bound by memory, and took 0.35 s of a budget of 0.36 s | Twice the margin for it |
| Three labels in each text column | Jobs normalized every label at each mention of a column, so a diary with 2,000 new labels took the design from 0.54 to 1.03 s, against a budget of 0.47 s | Labels are indexed when the store is loaded |
| The store's column kinds | One diary can turn an empty column into text, and with it the budget | Both kinds do the same work, and the sample is numeric |

Any rounding of the trip count has boundaries. At a public boundary, someone who knows the other diaries' lengths learns
the last one's for certain. A secret offset makes that a fixed probability. `--trip-capacity` removes it. It is
not the default because only the host knows a bound, and a loose one slows every fit in proportion.

I suspected that the allocator's state, which follows the real arrays' sizes, would reach the sample through page
faults. It had fewer than one fault per query, for any diary.

## Long diaries

The [review](timing-review.md) left two leaks. With boundaries a sixth of the total apart, a diary of 8,000 trips changed
the capacity of a node of 25,000 for every secret. And a diary of 10,000 trips took up to 1.4 times the budget.

| Option | Verdict |
|---|---|
| A capacity from the number of residents alone | Not built. Mean diaries range from 3 to over 1,000 trips, so it would be too small for some consortia and 100 times too large for others |
| New noise in the capacity for each job or import | Not built. A researcher would average it away. Noise that a job's minimum charge pays for would be about 100 times the longest possible diary |
| Boundaries wide enough for any diary | Not built. A probability of 6% for 8,000 trips needs 136,000 trips between them, over four mean `metro` nodes |
| Refuse long diaries at import | Not built. One resident would block a node's imports, and released stores may hold such diaries |
| Use at most 2,048 trips of a diary | Not built. Tables of a study that lasts two years would be silently wrong |
| Use at most 8,192, reserve one such diary, and leave the longest out of the total | **Chosen.** A diary's effect on the total is then bounded by the longest other diary |

With that, the boundaries moved to at least 17,000 trips apart and the minimum capacity doubled. The reserve goes to
the first slice, which holds the longest diary; before, every slice had an equal budget. A node whose secret puts a
boundary between two diaries still shows which it holds. No rule that follows the size of the data can exclude that.

The table gives the real work's CPU time over its budget, for the worst slice of a query that expands the likelihood:
medians of three in one process, with the least favourable secret, at a load of 72 to 85 on 32 cores. The design arrays
used at most 0.48 of theirs. The kernel was also restructured meanwhile; with the earlier one, the largest ratio was 0.86.

| Node | 4 random coefficients, 4 modes | 12, 2 | 12, 16 |
|---|---|---|---|
| 800 x 16 trips, and one of 10,000 | 0.49 | 0.57 | 0.70 (before: 1.13) |
| 500 x 16, and one of 19,000 | 0.35 | 0.50 | 0.58 (before: 1.38) |
| 1,020 x 32, and one of 19,000 | 0.49 | 0.55 | 0.78 |
| 5,000 x 32, and one of 19,000 | 0.68 | 0.65 | 0.65 |
| 100 x 4,000 | 0.44 | 0.42 | 0.49 |

## Fixed costs

A budget is the sample's time multiplied by up to 24, so whatever does not grow with the diaries is multiplied too. On a
sample of 4,096 trips, the 17 queries of a `metro` fit took 94 ms: 19 to prepare the queries, about 21 in the Python of
each call, about 19 from cold caches, and only 35 for the trips. Times are from a loaded machine.

| Change | Effect on one fit of a mean node |
|---|---|
| A sample of 4,096 trips instead of 8,192, for twice the capacity | Half the trips to compute; the factor rose from 9 to 24 |
| Marking the work that depends on the query alone, and not multiplying it | 0.44 s less padding for queries and 0.12 s less for the design (computed from the marked time) |
| `malloc` keeps 32 MiB of freed memory | Page faults from 10,400 to 5,200 in the first fit, and to 230 in later ones |
| A small job and 10 MiB of heap at start, in the worker and each shard | From 5,200 to 2,000 in the first fit. The last two cost about 5 MiB a node |
| Not built: a call on one trip before the sample | About 0.45 s less padding for 31 ms more CPU time, which is 2 s of a `metro` fit on one machine |
| Not built: subtracting such a call's time | The difference of two noisy times can be far too small, and that is a leak |
| Not built: reusing a budget for equal shapes | The draws follow the candidates' values, so each source would have to declare its work, and a mistake would leak |

The budgets of a fit's queries now add up to 1.5 s on a node of 200 residents, whose work takes 0.24 s, and 2.1 s on
a shard of 500, whose work takes 0.57 s. With 2,000 residents in one process, they are 4.6 and 2.0 s.

## Queries of 64 candidates

On a mean `metro` node, 18 to 20 ms of work are padded to 73 to 80 ms. Of that factor of 4, 2.2 is the minimum capacity over
30,000 trips, and 1.5 is the margin. With 4,000 residents the factor is 1.7 to 2.0, and the worst slice uses 0.65 of its budget.
Those nodes set a query's time.

| Option | Verdict |
|---|---|
| Marking the preparation of anchors and scrambles as a fixed cost | Kept. It should save about 5 ms, which these timings cannot resolve |
| A lower minimum capacity | Not built. Nodes of under 32,000 trips now reveal nothing, and would then reveal something |
| The secret boundary itself as the capacity | Not built. It saves 9%, but tells an observer where the boundaries are |
| Boundaries 22,000 trips apart at every size | Not built. It saves about 15% on the largest nodes, where a diary would decide the capacity 6 times as often |

## Dropped queries

Slices follow the diaries' lengths. A query that was dropped between two had moved the retained points and modes of some
residents only, and advanced a shared generator. So one diary's length changed other residents' later vectors.

| Option | Verdict |
|---|---|
| Slices by row number | Not built. Their times would differ with the lengths, and overrun the padding |
| Finishing every query that has begun | Not built. The largest node would start each estimation query half a query late |
| Changing state only with the last slice, and deriving random numbers from the count of completed queries | **Chosen.** The calibration sample is in the same transaction, so the rule that finished a job's first queries is gone |

## Cost of the first version

Fits with and without padding, alternately on one consortium; 32 cores. These loads are too high for precise figures.

| Preset | Load | Fit with, s | Fit without, s | Nodes' CPU per step with, s | Without, s |
|---|---|---|---|---|---|
| `town`, 40 nodes | 25 to 40 | 6.1, 5.3, 7.4 | 3.7, 4.5, 2.5 | 1.37, 1.36, 1.42 | 1.26, 1.16, 1.06 |
| `city`, 250 nodes | 80 to 170, its own nodes included | 47.0, 29.3, 38.7 | 48.5, 23.6, 27.3 | 23.3, 24.1, 23.3 | 21.3, 19.1, 18.8 |

So calibration adds about 20% of CPU time, which is the cost where nodes share cores. Where each has its own, the largest
node's scoring takes 1.6 times as long. A job's first query is padded much more than it needs: on a small node its
budget is about 10 times the work, because the sample's design is nearly all fixed cost.

## Noise

OpenDP's sampler takes 10 to 13 µs a value at ten scales from 4 to 2e7, with 32-bit or 64-bit integers. The call itself
costs 0.06 µs a value, so batching gains nothing. A scale of 24 significant bits took 10.9 µs against 12.3 for one of 53
bits, so scales are rounded up to that.

The rank correlation between a call's time and the magnitude that it returns is 0.13 for one value. For 256 values and
the sum of their magnitudes it is 0.08, or about 0.005 for any one of them. Hence batches of at least 128.

## Sharing a node between jobs

A thread for each job would let one job measure when another's real work ends. So one thread runs padded slices of
32,768 to 65,535 trips of capacity, and fair queueing selects the next. A 10-step fit on one node of 200,000 trips, beside
a job with 8 s queries (load 38 to 47):

| | Seconds |
|---|---|
| Alone | 1.4 to 1.9 |
| Slices and fair queueing | 15.5, 15.3, 14.5 |
| Also keeping a job's turn for 0.5 s after its answer | 2.7, 3.2, 3.2 |

With several queries in flight, at a load of 90 to 114, a `town` fit took 5.3 to 6.5 s alone (three runs) and 10.4 to
17.9 s beside an endless fit of 57 parameters (six runs). Equal shares would double its time.
