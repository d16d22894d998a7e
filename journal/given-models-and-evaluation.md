# Forecasts with other coefficients, differences and quantiles

## Problem

Studies on London's and Santiago's diaries stopped at the same points. A forecast needed a finished fit, could not add a mode, and could not run on a synthetic population. A change between two periods took
two jobs, whose intervals could only be combined as if independent. Tables had no quantiles and no expressions. An agency had to write ActivitySim's specification by hand.

## Decisions

| Need | Chosen | Rejected, and why |
|---|---|---|
| Given coefficients | The request carries the model, values and covariance, and the operator makes the same record as for a fit. Nodes are unchanged | Reading `start` as a value: an estimation file would silently forecast from its starts |
| A restricted model | The client derives it, and names its fit, so that the operator still checks the units and adds the fit's outage covariance | Restricting on the operator: a second copy of the accuracy checks |
| A new mode | A copy of the alternative that reads private columns, which each scenario sets | Substituting expressions into the utility: `available_bus = 0` would then remove the tram that replaces the bus. One model for each scenario: every measure assumes one set of alternatives |
| Its constant | `added_constant` | `constant`, which reads as a replacement too |
| `predict --on` | The private job's own sums, divided without noise | A second implementation of surplus, revenue and their errors |
| `--filter` | It is added to the model's filter when the task is resolved | A field that six handlers each apply |
| A difference | Both sets are segments of one ratio. The release of squared residuals also has each residual's product with its counterpart, within the same norm | Two jobs: where residents keep their habits, the unpaired sampling error was over 1.3 times the paired one |
| A quantile | Three stages of shares below thresholds, and the inversion of the last intervals | One grid of 32 thresholds over a range of 1 to 1,000 has steps of 24% |
| Ambiguous times | `[times]` in the mapping rewrites a column before any reader sees it | Detecting milliseconds by size: 202603021500 is both an instant in 1976 and a date with a time |

A comparison with a filter drops its Wald test, since the fit's covariance describes other trips.

## Measurements

`python -m benchmarks.accuracy.evaluations --seeds 100 --first-seed 900000` has 20,000 residents at epsilon 1. Its truths are plain NumPy, and are not winsorized.

| Statistic | Covers, of 100 | Largest error | Root mean square error | Median standard error |
|---|---|---|---|---|
| Difference of a share | 99 | 2.4 | 0.0053 | 0.0055 |
| Difference of a skewed mean | 95 | 2.6 | 0.14 | 0.12 |
| Mean of an expression | 96 | 2.7 | 0.0009 | 0.0008 |
| Quantiles 0.1, 0.5, 0.9, in a segment of half the trips | 100, 99, 100 | 2.4 | 0.05, 0.08, 1.1 | 0.12, 0.15, 0.97 |
| A new mode's share, with uncertain coefficients | 95 | 2.6 | 0.012 | 0.012 |

A quantile's interval was about twice as wide as its error. Its ends were thresholds, and each stage paid again for its own scales and cap. [quantiles.md](quantiles.md) has the later design.

ActivitySim 1.6.0 read the exported files of models with 4, 21 and 32 alternatives, two levels of nests, Box-Cox terms, labels and no-service codes. Its probabilities differed by at most 4.4e-8.
It multiplies every row by every alternative's cell, so each row is 0 where its mode is unavailable; a missing cost there would make all utilities NaN.

The export first wrote a label as the model spelled it. A model ignores case and compares numbers with labels, so `purpose == 'work'` was silently 0 for choosers with the label `Work`. The first check's
labels were all lower case. A comparison now accepts every spelling that the model does, whether the choosers hold numbers, text or categories.

## Catalogs in `plan` and `pooled`

`plan` forecasts a search as one fit of its largest union, with the part of the budget that this fit would cost. On three copies of London at precision 2 it gave rho 0.013 for four variants, which spent 0.153; for one fit
it gave 0.0082, against 0.054. Both assume that no resident is extreme. `pooled` ranked those variants at 0, -480, -643 and -1,557, and the private search at 0, -482, -630 and -1,552.

## Pair queries

A query that compared n pairs scored only 2n + 1 candidates. Moving spare copies along each pair would change the utilities far too much between two distant points of a curved ridge. The copies are instead
dithered within one float32 step and averaged. That meets the rule of 64 candidates, and can only reduce rounding error; no gain in accuracy was measured, and nodes do more work in those queries.

## The second wave

Running the hosts' part found that `[times]` could not be combined with `resident_attributes`: the forms were not divided between the two files. No test had both.
It also showed that a later wave cannot add an optional column unless every earlier file is imported again with an empty one. The example avoids that, and adds only a date, which the first wave's files hold.
With 5,000 residents, the second lab measured a rise of 0.042 to 0.059 in transit's share, which the first lab had forecast as 0.044 to 0.049.
