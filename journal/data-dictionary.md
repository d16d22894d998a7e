# The data dictionary

## Problem

Files that disagreed gave converged, wrong estimates. On 12,000 residents in 20 files, with b_time -0.06 and
b_cost -0.3:

| Input | `pooled` before | Now: `pooled`; a private fit at epsilon 4 |
|---|---|---|
| An availability column that the model does not name | b_cost +0.195 | -0.296; -0.297 |
| 9999, -99 or -1 in a time | b_time 0.000, -0.050, -0.052 | Refused. With the suggested mapping, -0.0602 to -0.0607 in both |
| 99999 where transit has no path | b_time -0.021 | -0.0595; -0.0595 |
| One file in seconds | b_time -0.0008 | Refused, naming the file, row, column and `[units]` |

## Where a changed dictionary applies

These options were compared by argument; only the last was built.

| Option | Outcome |
|---|---|
| A node that fails the dictionary stays out of queries | Narrowing a range would reveal a maximum |
| A failed median gives the node's trips weight zero | One diary could switch off all the others, so sensitivity is unbounded |
| One validity flag per trip, from the node's current dictionary | Data change in mid-fit, at a different time on each node. A column outside a resident's consent would decide whether a trip counts |
| A job carries its columns' definitions, and a failing cell reads as missing | Chosen. No change to the store or the query protocol, and the rules for missing values do the rest |

For the same reason the operator writes implied availability into the job's model file. Consent is then checked
for that column too, and later analyses of the fit need no dictionary. A no-path code reads as infinity and not as
itself, so that a scenario that scales the column does not make the mode available.

The dictionary's codes are stored unchanged, so a mistaken version destroys nothing. Codes that a host declares
become NaN. At first that stored 1,020 of Optima's 1,906 trips twice when the codes were declared after an import;
they now apply to the stored trips too.

## Outliers without a range

Each column is summarised in a logarithmic histogram with 3% bins. An outlier is beyond Tukey's outer fence of the
logarithms and 20 times the median. Files refused, with each survey split by person into 40 files:

| Rule | Swissmetro | Optima | MTC | `town`, 5% of rows times 60 | `town`, 0.1% times 100 |
|---|---|---|---|---|---|
| Beyond a gap of 3 times | 29 | 2 | 22 | 27 (2 columns changed) | 40 |
| Gap of 5 | 28 | 1 | 18 | 0 | 38 |
| Gap of 10 | 6 | 0 | 2 | 0 | 1 |
| Gap of 3, with up to 2% beyond it or in three columns | 0 | 1 | 21 | 0 (4 columns changed) | 40 |
| Up to 1% beyond a gap of 3; more only beyond a gap of 20, or in three columns (chosen) | 0 | 2 | 12 | 40 (4 columns) | 40 |

No rule refused a file of Electricity or ModeCanada, or any of 300 `metro` nodes. The rule was chosen on these same
files, so the counts flatter it. The first guess failed on Swissmetro because its costs hold the price of an annual
pass, about 50 times a fare, and no marginal distribution tells that from a wrong unit. So a wrong unit in one or two
columns of part of a file needs a declared range.

Likely codes were found in 92 columns of Optima (-1 and -2), in MTC's `famtype` (99), and nowhere else. Planted codes
of 99 (1%), 999 and -9 (0.1%) were found in all 40 files of `town`. Whole, Swissmetro, Electricity and ModeCanada import at
once, and Optima and MTC after pasting the lines of one error.

## Cost

Median seconds for a million trips, alternating with the release on a loaded machine; three to seven runs each.

| File | Checks alone, against the release | Final, against the release |
|---|---|---|
| Long CSV | 7.53, 7.38 | 7.71, 7.23 |
| Wide CSV | 4.68, 4.74 | 4.23, 4.04 |
| Wide Parquet | 3.65, 3.28 | 3.06, 3.16 |
| The same file again | 7.34, 5.39 | 4.75, 6.13 |
| float32 Parquet | 3.74, 3.06 | 2.02, 2.07 |

The final version sorts row-major buffers and finds repeated trips by hashing; these two were not timed apart.
Parquet batches four times as large cut the reading of 7.5 million trips on 8 threads from 13 s to 8 s, and cost about
85 MiB. Widening float32 by formatting took 122 ns a full-precision value, and rounding takes 44 ns. A node of
`town` that also fetches the dictionary from an operator imports in 0.90 s against 0.80 s (15 runs each).

## What a draft infers

| Drafted | From |
|---|---|
| Modes and labels | Those in at least half as many files as their frequency implies. A rare label passes; one file's own name for a common label does not |
| Indicators | Columns that hold only 0 and 1 in most files |
| `integer` | Columns of whole numbers in a range of at most 20 |
| `median_range` | A tenth to ten times the typical file's median, widened to its 5th and 95th percentiles and to the usual differences between files. A signed column, or one with a single value per file, gets none |
| `minimum`, `maximum` | Zero, and 1.5 times the extremes of the files whose median agrees, rounded outward |
| `unavailable_values` | A code of 999 or more on trips that never choose the column's mode |
| `missing_values` | Other likely codes, in `dictionary draft` only. `local up` and `pooled` stop and suggest a mapping |

A draft [often tells miles from kilometres](bug-draft-misses-miles.md), but cannot notice an error that all files share.

Drafts of Optima and Swissmetro had a fourth mode, which was the code for no answer: -1 and 0. A usual code that is negative, or
twice the other numbers, is now a missing value of the choice column. So is a 0 on under 1% of the trips, beside 1 to N, if the
header describes exactly N modes. Both surveys now draft three modes. A draft of all diaries declares `per_resident` for every
non-negative number that is constant in each diary, and a pilot's draft only for one that is named like a weight.
