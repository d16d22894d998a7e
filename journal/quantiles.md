# Quantiles

**Problem.** A quantile table ran a whole ratio estimator three times, so it paid three times for its scales and cap, in about 26 queries. Its interval ended on thresholds, and
was about twice as wide as its error. It had no difference between two periods.

**Design.** One estimator serves five stages. Two rough ones use the query for centres, the cap is chosen once, and three measure capped sums, with 10%, 25% and 65% of what is left.
Only those three can narrow the bounds, at 3.3 standard errors. A rough stage only places thresholds, so its bias cannot spoil an interval.

An end of the interval is interpolated between two thresholds unless the share rises by over 2 standard errors between them. A larger rise may be one tied value, which interpolation would cut off.
Above 6 the estimate is the roundest number of the step, so London's median fare is exactly 1.50.

A difference combines the sides of the two intervals (the method of Zou and Donner 2008, from memory), with the correlation of the two shares at their thresholds. The paired ratio already releases that.

## Options

20,000 residents at epsilon 1, on 40 or 50 tuning seeds. Cells are median standard errors. The first three are of one table with three levels and two segments.

| Design | Level 0.1 | 0.5 | 0.9 | One median | Whole minutes, 0.5 | CPU, s |
|---|---|---|---|---|---|---|
| Three estimators, 9 thresholds | 0.110 | 0.145 | 1.09 | 0.056 | 0.44 | 1.19 |
| One estimator, 7 thresholds | 0.112 | 0.103 | 0.78 | 0.039 | 0.32 | 0.60 |
| That, with grids within 0.6 of a level's distance from 0 or 1, not 0.8 | 0.113 | 0.104 | 0.82, and once 50 | 0.038 | 0.32 | 0.62 |
| The third, with 5 thresholds | 0.105 | 0.107 | 0.74 | 0.047 | 0.36 | 0.49 |
| The third, with grids of 2.3 standard errors, not 3 | 0.107 | 0.112 | 0.76 | 0.037 | 0.31 | 0.63 |
| The third, with two capped stages | 0.111 | 0.106 | 0.72 | 0.045 | 0.33 | 0.51 |

The second was kept, with grids of 2.5. It first interpolated up to a rise of 2.5 standard errors, and the median of whole minutes then covered only 36 of 40 and 45 of 50.

Fitting a line through all thresholds would give intervals as narrow as the error, since the estimate itself pools them. It was rejected on paper: whole minutes put 2% to 3% of the trips on one value,
which is too little to show beside the noise and, by a rough estimate, enough to miss the interval four times in ten.

## Fresh seeds

`python -m benchmarks.accuracy.evaluations --seeds 150 --first-seed 910000`:

| Statistic | Covers, of 150 | Root mean square error | Median standard error |
|---|---|---|---|
| Levels 0.1, 0.5, 0.9, in half of the trips | 149, 149, 150 | 0.062, 0.071, 0.52 | 0.107, 0.118, 0.80 |
| The same before, on 100 other seeds | | 0.05, 0.08, 1.1 | 0.12, 0.15, 0.97 |
| Whole minutes at 0.25, 0.5, 0.75 | 150, 148, 150 | 0.05, 0.45, 0.37 | 0.05, 0.32, 0.57 |
| A difference of medians | 150 | 0.047 | 0.084 |

So the intervals are 10% to 30% narrower, but the errors fell too, and without ties they are still 1.5 to 1.8 times as wide as needed: a miss. Without noise they match a bootstrap within 25%.
A dictionary that declared a column continuous would permit the fitted line.
