# Review of the timing defences

## Problem

In release 9910925, a step's duration showed one resident's values. Equal work and
[padding](answer-padding.md) are meant to end that. This review, written independently of them, tests it as a researcher
would. The bar: over 10,000 timed queries for each pair of neighbouring diaries, the upper 95% bound on the advantage
over chance is below 3 points.

## Method

    python -m benchmarks.timing.leak --seconds 1250 > 1.csv    # one for each consortium
    python -m benchmarks.timing.advantage *.csv

A consortium has one operator and one node, so the target's node is the slowest. The node holds the target and 780
diaries of 32 trips, with missing, subnormal and huge values and 3,000 distinct stop names.

| The target's diary | Trips | Content |
|---|---|---|
| `baseline` | 2,000 | Ordinary values, no flag, one stop |
| `values` | 2,000 | The flag, special values, 2,000 new stop names, and the only values of one column |
| `length` | 10 | As `baseline` |

| Case | Job | Steps |
|---|---|---|
| `long_sum` | 650 logarithms plus 1e9 in each utility, filtered to the target's flag | 1, rarely 2 |
| `special_values` | `log`, `exp`, powers and quotients that overflow, underflow or are undefined | 1 |
| `text_labels` | 40 comparisons with the column of stop names | 1 |
| `column_kind` | 40 comparisons with the column that only the target fills | 1 |
| `filter` | A mixed logit whose filter keeps the target only with the flag | 12 |
| `extreme_start` | 64 candidates; an indicator term of exp(40) x 1e12 on the target; subnormal products | 11 |
| `tabulate` | Three tables under that filter, one with a cell for the target alone | 5 |
| `predict` | A scenario that takes the probabilities of flagged trips to underflow | Up to 4 |

A round imports the three diaries into the running node in a random order, and runs the same jobs on each. Durations are
differences of `wall_seconds` from `Client.get_steps`, in whole milliseconds, centred on the round's median for that step.
The classifier is the best interval of those on every fourth round. The **advantage** is its accuracy for one query on the
other rounds, minus 50%. The **shift** is the mean difference from the baseline over all rounds, which someone who averages
every query would see. Bounds treat a round as one observation, because a machine's speed varies for seconds at a time.

The machines were 8-core AMD EPYC (family 26) virtual machines. Each ran 10 consortia and was 35 to 65% busy; for the
release 7, at 70%; for the padded `long_sum` 24, at 60 to 78%.

## Two leaks in the first padded version

At 25fd5d4, `baseline` against `values`, with 3,700 queries each:

| Case | Advantage | Shift, ms | Mechanism | Fix |
|---|---|---|---|---|
| `text_labels` | 34.7 | 164 ± 7 | Every mention of a text column checked all its labels. The calibration sample had three, so the work outlasted the budget by any amount that the researcher chose | Labels are indexed when the store is loaded |
| `column_kind` | 11.9 | 28 ± 6 | An empty column counted as numeric, and one diary made it text. The sample copied that, so the budget itself depended on the diary | Both kinds run the same code |

## After the fixes

At 783b5b0, with 640 rounds (`long_sum`: 837). A pair's queries are those of both diaries, about half each. Three quarters
test the classifier. The two pairs share the baseline's queries.

| Case | Median step, ms | `values`: queries | Advantage (bound) | Shift, ms | `length`: queries | Advantage (bound) | Shift, ms |
|---|---|---|---|---|---|---|---|
| `long_sum` | 19,300 | 6,836 | 0.3 (1.6) | 107 ± 163 | 6,834 | 0.3 (1.4) | 103 ± 163 |
| `special_values` | 433 | 12,800 | -0.8 (0.1) | 1.0 ± 2.7 | 12,800 | 0.6 (1.4) | 0.3 ± 2.4 |
| `text_labels` | 473 | 12,800 | -0.4 (0.6) | 0.9 ± 2.8 | 12,800 | 0.0 (0.9) | 0.2 ± 2.9 |
| `column_kind` | 521 | 12,800 | 0.3 (1.1) | -0.6 ± 3.1 | 12,800 | 0.1 (0.9) | 0.1 ± 2.9 |
| `filter` | 88 | 15,360 | 0.0 (0.8) | 0.0 ± 0.9 | 15,360 | -0.9 (0.6) | 0.4 ± 0.9 |
| `extreme_start` | 297 | 14,080 | -0.2 (0.5) | 0.8 ± 1.8 | 14,080 | -2.0 (-0.4) | 0.6 ± 1.8 |
| `tabulate` | 41 | 12,800 | 0.6 (1.6) | 0.50 ± 0.51 | 12,800 | 0.7 (1.5) | 0.51 ± 0.52 |
| `predict` | 47 | 13,230 | -0.4 (0.7) | 0.2 ± 1.0 | 13,221 | -0.1 (0.7) | 0.1 ± 1.0 |

- Every bound is below 3, and every shift's 95% interval includes 0, those of `tabulate` barely.
- `long_sum` has fewer than 10,000 queries for each pair. Its first step takes 19 s, against 0.3 s in the release.
- The four longer jobs have only 1,280 to 3,840 first steps for each pair. Taken alone, seven of those eight bounds are
  below 2.4. That of `filter` on `values` is 4.0, around an advantage of 1.2, with a shift of 0.6 ± 4.6 ms.
- The run's length was fixed beforehand. A reading at 521 rounds, with another quarter for training, gave `filter` on
  `length` 1.6 (3.1).
- The noise pool and the present scheduler came later. At 1aad8e9, without `long_sum` and at a load of 20 to 50 on 32
  cores, 1,280 to 1,536 queries for each pair gave advantages of -1.2 to 2.6, and every shift's interval included 0. The
  bounds reach 6.3, so that run excludes only a large leak.

## The same test on release 9910925

| Case | Diary | Queries | Advantage (lower 95% bound) | Shift, ms |
|---|---|---|---|---|
| `long_sum` | `values` | 784 | 48.1 (46.9) | 169 ± 7 |
| `text_labels` | `values` | 1,960 | 44.7 (43.4) | 295 ± 12 |
| `column_kind` | `values` | 1,960 | 33.0 (30.7) | 9.5 ± 0.7 |
| `special_values` | `values` | 1,960 | 3.3 (0.8) | 0.7 ± 0.6 |
| `predict` | `length` | 1,764 | 10.1 (6.3) | -1.8 ± 0.6 |
| `predict`, a second run | `length` | 5,940 | 8.6 (6.7) | -2.6 ± 0.5 |

The other pairs gave -0.5 to 3.8 points, with 784 to 7,260 queries. In particular, `filter` and `extreme_start` showed no
values on the release either, so their passing says less. The release has no `tabulate`.

## What still showed

Both were [addressed later](answer-padding.md#long-diaries).

**A diary that changes the capacity.** In that test the target has 8,000 trips, which takes the node past
32,768. The advantage was 9.0 for `special_values` (960 queries) and 8.1 for `extreme_start` (1,056). This is by design,
and such a pair fails the bar.

**A very long diary under a very large model.** The real work's CPU time over its budget, for queries that expand the
likelihood. These are single runs and medians of five, in one process, at a load of 10 to 25 on 32 cores. Above 1, the
length shows. I did not repeat this through the client.

| Node | 4 random coefficients, 4 modes | 12, 2 | 12, 16 | 12, 16, with 62 parameters |
|---|---|---|---|---|
| 780 x 32 trips, and one of 2,000 | 0.50 | 0.66 | 0.82 | 0.76 |
| 700 x 32, and one of 5,000 | | | | 0.70 |
| 800 x 16, and one of 10,000 | 0.54 | 0.77 | 1.13 | 0.90 |
| 500 x 16, and one of 19,000 | 0.44 | 0.67 | 1.38 | 0.91 |

The likely cause is that such a diary's arrays exceed the CPU cache, while no sample diary's do. The documentation had
confined this to nodes of over 45,000 trips; it happens at the minimum capacity too.

## With shards, the noise pool and the reserved diary

At 868b3e1, 16 consortia ran for 50 minutes, a length fixed beforehand, on a shared 32-core machine at a load of 90 to
140. Such noise hides small leaks, though it also makes work outlast its budget. Of 456 rounds, 204 used `--node sharded`,
whose other diaries have 96 trips; `long_sum` had 25 rounds of its own. The new diary `overlong` has 20,000 trips. Cells
give the advantage and its upper 95% bound.

| Case | Queries for each pair | `values` | `length` | `overlong` |
|---|---|---|---|---|
| `column_kind` | 9,120 | 0.73 (1.84) | -0.80 (0.15) | -0.63 (0.39) |
| `extreme_start` | 10,032 | -1.45 (0.13) | 0.11 (0.89) | -0.27 (1.70) |
| `filter` | 10,944 | 1.17 (2.95) | -0.45 (0.92) | 1.49 (3.57) |
| `long_sum` | 204 | -0.32 (6.63) | 4.72 (14.72) | 1.67 (9.27) |
| `predict` | 8,202 | 0.67 (1.65) | 1.02 (2.41) | 0.40 (1.57) |
| `special_values` | 9,120 | 1.15 (2.27) | -0.01 (0.93) | 0.25 (1.03) |
| `tabulate` | 7,296 | -1.04 (0.72) | 1.43 (2.87) | 0.37 (1.74) |
| `text_labels` | 9,120 | -0.15 (1.18) | -0.66 (0.55) | -0.60 (0.36) |

Every shift's 95% interval includes 0, also for first steps and for each kind of node alone. But the bar is not
established again: most pairs have fewer than 10,000 queries, `filter` on `overlong` has a bound of 3.6 (shift
0.5 ± 1.5 ms), and `long_sum` excludes only a large leak. For first steps alone, 4 of 12 bounds exceed 3, up to 7.8, with
912 to 2,736 queries. A reading at 355 rounds gave `filter` bounds of 3.5 and 3.8.

Later, at 0b07b60, 18 consortia ran the seven cases other than `long_sum` for 28 minutes at a varying load of 35 to 60, half of them with
shards. Each pair had 5,728 to 8,592 queries. Of 21 bounds, 20 were below 3. `extreme_start` on `values` had 3.41 (5.41), and `values` was
1 to 2% slower, at about two standard errors, there and in `special_values` and `tabulate`. A round's cases share its load, so these are not
independent. Those three pairs then ran alone for 13 minutes, fixed beforehand, on an otherwise idle machine. The shift did not recur:

| Case | Queries | `values` | Shift, ms |
|---|---|---|---|
| `extreme_start` | 16,170 | 0.16 (0.88) | -0.7 ± 1.4 |
| `special_values` | 14,700 | 0.42 (1.19) | 1.6 ± 1.9 |
| `tabulate` | 11,760 | 0.06 (1.35) | 0.2 ± 0.6 |

## Wrong guesses

- The sample holds only 1 and 2, so I expected special values in all the other diaries to use up the design's budget.
  Eleven kinds of term used 5 to 11% of it.
- After 40 rounds the short diary looked 3% slower in most cases, which suggested the allocator. It was gone at 185.
- I expected competitors on the node's core to expose the length. With two and with six, the shifts were 2 ± 11 and
  3 ± 12 ms. At about 1,200 queries each, that excludes only a large leak.

## Not measured

Intel and ARM processors, whose costs for subnormal numbers differ; concurrent jobs; a relay's view; and more than
two shards.

## Summary at c26afe9

Padding is a measured defence, not part of the (epsilon, delta) proof:

```sh
python -m benchmarks.timing.leak > times.csv
python -m benchmarks.timing.advantage times.csv
```

Eight fits and analyses, written to reveal one resident, try to tell a diary of 2,000 trips from one
with other values, and from diaries of 10 and of 20,000 trips. The advantage is the accuracy of a guess
from one step's duration, minus 50%. On a loaded AMD EPYC virtual machine, with and without
shards, seven of the jobs had 5,700 to 8,600 queries for each pair. The upper 95% bound was below 3
points for 20 pairs, and 5.4 for one. On the idle machine, that pair's was 0.9 with 16,000 queries.
The eighth job had only 200 queries, in an earlier run, and bounds of up to 15. Other processors
are not measured. [journal/timing-review.md](timing-review.md) has every figure.

## At 049aa06

The run length was fixed beforehand at 480 s. On one otherwise idle 32-core machine, at a load of 26, 24 consortia ran
`long_sum` and 20 the other seven cases, half of each with shards. Cells are the advantage and its upper 95% bound, in points.

| Case | Queries per pair | `length` | `overlong` | `values` |
|---|---|---|---|---|
| `column_kind` | 1,480 | -1.9 (0.6) | -2.4 (0.1) | -1.2 (1.1) |
| `extreme_start` | 1,628 | 1.5 (3.5) | -0.6 (2.8) | 1.7 (4.5) |
| `filter` | 1,776 | 1.2 (4.7) | -1.1 (3.6) | -3.5 (0.3) |
| `long_sum` | 282 to 288 | -2.5 (3.5) | -0.8 (6.0) | 0.9 (9.0) |
| `predict` | 1,332 | -1.3 (1.7) | -0.9 (2.9) | -2.0 (1.0) |
| `special_values` | 1,480 | -2.2 (-0.7) | 0.5 (2.8) | -1.0 (0.5) |
| `tabulate` | 1,184 | -0.7 (2.3) | -0.9 (2.1) | -2.5 (1.0) |
| `text_labels` | 1,480 | 0.3 (2.7) | 0.3 (3.1) | -0.5 (2.4) |

No advantage differs from 0, but 8 of the 24 bounds exceed 3, and no pair has the bar's 10,000 queries. First steps alone had
bounds of up to 13.8, from 148 queries. Two mean shifts lay just outside their 95% margins, as about one of 24 should:
9.0 ± 6.7 ms of 445 for `column_kind` with `length`, and 7.2 ± 7.1 ms of 388 for `special_values` with `values`.

## At fb44c5d, on one-core machines

486 one-core virtual machines each ran one whole consortium without shards, with `--seconds 50` and every case but `long_sum`. That
was fixed beforehand, and gave 483 rounds.

| Case | Queries per pair | `length` | `overlong` | `values` |
|---|---|---|---|---|
| `column_kind` | 9,660 | -0.35 (1.24) | 0.52 (2.10) | 0.28 (1.69) |
| `extreme_start` | 10,626 | 0.93 (2.93) | 0.38 (2.83) | -0.03 (1.98) |
| `filter` | 11,592 | -1.45 (0.65) | -0.77 (0.65) | -1.61 (0.74) |
| `predict` | 8,690 | -0.03 (1.58) | 1.11 (2.44) | 0.34 (1.13) |
| `special_values` | 9,660 | 0.43 (1.85) | 0.73 (1.99) | -0.33 (0.83) |
| `tabulate` | 7,728 | 0.14 (2.14) | -0.26 (0.95) | -1.35 (-0.16) |
| `text_labels` | 9,660 | 1.05 (2.33) | -0.15 (1.11) | 0.19 (1.21) |

All 21 bounds are below 3, and every mean shift is within its margin. For first steps alone, with 966 to 2,898 queries, 7 of 12 bounds
exceed 3, up to 7.2. Sharing one core with the operator and the client adds noise, which hides small leaks.

## The generic evaluator

Three measurements, on a shared AMD EPYC (family 26) at loads from 30 to over 2,000, found nothing to fix.

**CPU time by values.** `python -m benchmarks.timing.evaluator` gives every resident of a node zero, missing, negative, subnormal or huge
values, or a random mixture of them. Cells are the range, over 14 kinds of values, of the median ratio to ordinary values in 11 alternating runs.

| Model | Design | 64 probes or a new move | 4 distant candidates | Prediction |
|---|---|---|---|---|
| Nested | 0.89 to 1.11 | 0.94 to 1.08 | 0.97 to 1.18 | 0.91 to 1.07 |
| Box-Cox | 0.89 to 1.03 | 0.96 to 1.10 | 0.89 to 1.13 | 0.94 to 1.13 |
| Willingness to pay | 0.95 to 1.13 | 0.91 to 1.08 | 0.93 to 1.22 | 0.95 to 1.10 |
| The same, mixed | 0.87 to 1.03 | 0.92 to 1.06 | 0.97 to 1.07 | 0.95 to 1.02 |
| Nested and mixed | 0.93 to 1.12 | 0.92 to 1.09 | 0.92 to 1.04 | 0.90 to 1.03 |
| Correlated | 0.90 to 1.03 | 0.92 to 1.05 | 0.97 to 1.04 | 0.90 to 1.04 |

The ratios above 1.13 belong to calls of under 0.5 ms, where the calibration sample's own values gave 1.15 and 1.18.

**Work against its budget.** For nested, Box-Cox, nested mixed and correlated models, on nodes with 15 distributions of diary lengths,
the median work took at most 0.64 of the padding's budget. The worst was a full node of 16-trip diaries, which get the most draws.

**Through the client.** The case `generic` has a Box-Cox term, a product of coefficients and a correlation. Four consortia ran it for
1,800 s, fixed beforehand. With 9,504 queries, just short of the bar's 10,000, the advantage on `values` was -0.29 points (bound 0.55),
and the shift 4 ± 9 ms of 308. First steps alone had a bound of 1.9.

The load hides small leaks. Processors with slower subnormal numbers were not measured.

## At efe3095 and 0da37ba, on an overloaded machine

Two runs had lengths fixed beforehand, of 1,150 and 1,020 s. The padding, kernels and noise are the same in both. The 32-core machine's load was 19 to 1,700, and mostly
above 100. That noise hides small leaks, and also makes work outlast its budget. `long_sum` had 20 consortia for the lengths in the first run, and
48 for `values` in the second. The other cases had 10 and 14, half with shards, and are pooled.

| Case | Queries per pair | `length` | `overlong` | `values` |
|---|---|---|---|---|
| `column_kind` | 5,980 | -1.65 (-0.19) | -0.89 (0.75) | -0.09 (1.31) |
| `extreme_start` | 6,578 | -3.08 (-0.64) | -0.22 (0.74) | -0.32 (1.19) |
| `filter` | 7,176 | **2.81 (5.32)** | -0.93 (1.63) | 0.11 (1.86) |
| `long_sum` | 1,490; 1,471; 4,720 | -0.82 (1.41) | -0.40 (1.90) | 1.18 (2.47) |
| `predict` | 5,378 | -0.30 (1.01) | -0.97 (0.25) | -0.27 (1.14) |
| `special_values` | 5,980 | -0.20 (1.21) | 0.42 (1.77) | 0.00 (1.10) |
| `tabulate` | 4,784 | -1.51 (-0.17) | -0.06 (1.08) | -1.62 (-0.19) |
| `text_labels` | 5,980 | -1.09 (0.52) | -0.31 (0.39) | 1.38 (2.65) |

23 of the 24 bounds are below 3, but no pair has 10,000 queries. `filter` on `length` has a shift of -1.36 ± 1.35 ms of 84, in the direction that overrun padding would give. The only other shift outside its margin is `predict` on `overlong`, -1.55 ± 1.29 ms, in the opposite direction. Each run alone had 5 bounds above 3, up to 7.4, and
only `filter` on `length` in both. For first steps alone, 5 of the 12 pooled bounds exceed 3, up to 8.1.

That pair was repeated at 08422e7 on the otherwise idle machine, at a load of at most 9: 16 consortia for 420 s, fixed beforehand. With 29,472 queries its
advantage was -0.02 (bound 0.80), and its shift 0.11 ± 0.54 ms. So the earlier figure was chance, or the documented channel of a machine that is short of cores.

## At 8b03591, with a fixed capacity and padding that consumes CPU time

The benchmark now replaces its cluster's node by `node run`, and its longest diary has 8,192 trips, which an import accepts. The runs' lengths were
fixed beforehand, at 18 and 19 minutes. They had 4 cores of a machine whose other 28 were at a load of about 50.

Two consortia, each on one core, ran seven cases on three pairs of diaries for 18 rounds. With 288 to 432 queries a pair, advantages were -5.1 to 8.7 points, and 18 of 21
bounds exceeded 3, up to 20.5 (`extreme_start` on `length`). Every mean shift was within its margin. That excludes only a large leak.

Six consortia on two cores, beside a test run for half of the time, repeated `filter` on `length`, the pair that had failed under load. With 4,200 queries, its advantage was -3.4
(bound -0.3) and its shift 5 ± 36 ms of 450. First steps alone had 0.8 (5.3). The sleeping rule was not run under the same load, so this does not show that the test would have detected its leak.
