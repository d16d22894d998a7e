# Each table has one cap, and its intervals cover the winsorized values

**Problem.** Analyses promised the plain mean, which no private method can deliver: a dozen residents can move it anywhere, and noise hides them. [The first design](analysis-jobs.md) therefore
assumed how extreme hidden residents could be, in six modules of 1,500 lines with a theory of clipping of their own. The results were wide and still wrong.

- A mean in a range up to 2,000 had a standard error of 34% of its value, where its actual error was 1%.
- All results of a job shared one word for outliers. With three scenarios and an appraisal, a change of 0.005 had an interval of -0.044 to 0.050.
- Twelve residents with extreme values *and* long diaries were outside the assumption, and 20 of 20 intervals missed.

**Decision.** The estimand is the ratio at which the residents' deviations, each shortened to a cap, add up to zero. The cap is chosen from earlier queries, and the last query clips at it exactly. Its noise is then
independent of the choice, and the interval covers for any diaries. The result names the cap. `estimate_clipped_mean` reads every release, and the search of the dictionary's ranges is gone.

A sum of the radial code's lower layers is not such a clip: a resident with the norm s beyond the knot r counts for r * sqrt(r / s). Twenty outliers would move it by one or two standard deviations from the named value. So the
residuals have one layer, which also has 11% less noise.

## Results

The cells are for 100 fresh seeds at epsilon 1, before and after, in percent of the plain value. The cohort is fixed. Tables are one of three in their job, except the last.

| Cohort | Statistic | Root mean squared error | Median standard error | Covers the plain value |
|---|---|---|---|---|
| 20,000 with one trip | Share | 0.34, 0.44 | 0.68, 0.73 | 100, 100 |
| | Trips | 0.50, 0.16 | 5.9, 0.19 | 96, 99 |
| | Mean | 4.7, 3.1 | 35, 3.1 | 99, 98 |
| 20,000 with lognormal lengths | Share | 1.0, 0.52 | 1.0, 0.56 | 98, 98 |
| | Trips | 5.7, 7.9 | 7.4, 6.6 | 99, 98 |
| | Mean | 1.3, 0.79 | 34, 0.84 | 99, 98 |
| 2,100 | Share | 6.8, 5.9 | 5.0, 5.7 | 99, 98 |
| | Trips | 16, 15 | 40, 12 | 95, 93 |
| | Mean | 12, 5.8 | 346, 6.6 | 98, 97 |
| 20,000 with lognormal weights | Share | 3.6, 3.4 | 8.1, 2.2 | 100, 98 |
| | Trips | 3.3, 8.8 | 7.1, 7.9 | 96, 95 |
| | Mean | 3.7, 3.5 | 42, 3.2 | 100, 92 |
| 8,000 whose fares follow their lengths | Predicted share | 0.87, 0.65 | 0.89, 0.54 | 98, 88 |
| | Its change | 2.2, 2.0 | 8.5, 1.1 | 100, 80 |
| 46,000 with 92 long journeys | Mean | 28, 16 | 13, 7.0 | 97, 96 |

The intervals covered the winsorized values 92% to 100% of the time. Totals of unequal diaries became noisier, the price of a high cap, and a job takes 8 or 9 queries in place of 3 or 4. A tabulation of `town` on a local cluster took 3 s.
[The manual](../docs/analyses.md#accuracy) has the coverage of every analysis.

## Choosing the first cap

Users still compare with the plain value, so the cap should lie where an ordinary tail no longer matters. The norms of the deviations get 6% of the budget. The table has 60 to 150 seeds of the same populations, which guided these choices. Its cells are
the median noise, relative to the value, and the coverage of the plain value.

| Rule | Share, one trip each | Total, 2,100 residents | Share that follows the diary's length |
|---|---|---|---|
| The estimator's own end of the tail | 0.50%, 100% | 5.5%, 85% | 0.5%, 78% |
| That, extrapolated by its ratio to a lower quantile | 0.71%, 100% | 10.8%, 95% | 0.7%, 91% |
| A power law through the quantiles at 2 and 8 standard deviations of the noise | 0.23%, 100% | 5.3%, 73% | 0.35%, 82% |
| **Through 3 and 24, and a higher cap for totals (chosen)** | 0.47%, 100% | 16%, 93% | 0.46%, 86% |
| The same with knots that are 1.41 apart, not 2 | 0.25%, 100% | 6.7%, 91% | 0.6%, 83%, and a worst error of 11 standard errors in a change |

The wrong guess was that the estimator's end of the tail would do. It is a posterior mean, so it allows for a hidden tail even where the norms end abruptly. The chosen rule still puts the cap of such norms at three or four times their maximum, and
one job in 100 gets five to ten times the median noise. A smooth fit to all layers may do better, and was not tried.

## Separate groups

Norms show a group only from a few hundred residents. One word that counts those far beyond the cap shows 45, in a sequential test that takes about a fifth of the budget.

| Option | Result |
|---|---|
| Count the residents beyond the cap, and raise it fourfold at each detection | Ordinary tails triggered it. Jobs took 14 to 20 queries, the last had 26% to 46% of the budget, and the worst noise was ten times the median |
| Count each in proportion to its excess, up to four times the cap | Together with the next row: 9 or 10 queries, and 52% to 57%. The error of a total fell from 9.3% to 2.8% |
| Raise the cap for every detected group | For 80 long diaries, 59 of 60 shares had no value, and the total had a noise of 68%. The cap is now raised only for a group of four times the last query's noise, and a smaller one is reported |
| Locate a group by a sequential test at each fourfold cap | It ran out of queries for a group at 1,000 times the cap. The mean logarithm of the excess locates it to a factor of 16 in one query |

With 10,000 residents of two trips, one mean at epsilon 1, and a group at 500 times the mean, over 100 fresh seeds (600 without a group):

| Group | 0 | 10 | 20 | 30 | 45 | 65 | 90 | 150 | 300 |
|---|---|---|---|---|---|---|---|---|---|
| Cap raised | 0 | 0 | 0 | 2% | 15% | 58% | 95% | 99% | 52% |
| Reported only | 0.7% | 4% | 27% | 59% | 81% | 42% | 5% | 0 | 4% |
| Covers the winsorized mean | 99% | 99% | 99% | 100% | 97% | 97% | 95% | 90% | 93% |
| Covers the plain mean | 99% | 4% | 27% | 59% | 85% | 84% | 90% | 90% | 93% |

The norms often show the largest group by themselves. The cells near 100% include a sampling error that this fixed cohort does not have.

The loss is in the last row: the old intervals covered groups of 10 to 30, by being 30 times too wide for everyone else. A total of trips also lost its own word for long diaries, which measured 80 of them to 10%. Now 80 of them give a
precise winsorized total, 60% below the plain one, and a warning.

## The other errors

- **A fit's uncertainty.** With ten scenarios, noisy gradients understated it, and the expected coverage was 90% to 94%. Gradients now take up to 70% of a residual's cost where that uncertainty exceeds the noise, are clipped at one bound, and their
  squared length gains half of its standard deviation. Together that gave 95% to 97%; the three were not measured apart. On London, a change's interval is 0.7 to 1.0 times the width that the fit and the noise imply, where it was 2 to 10 times (measured before this change).
- **Screening.** The estimator's default error allows for a hidden tail that points one way. Under a symmetric null the z-scores had a standard deviation of 0.44 to 0.68. Scores are now clipped exactly up to two layers above their cap, which gives 0.83 to 1.01.
  A resident far beyond those layers counts for less than the cap, so this is the one estimand that is not exact.
- **Comparisons.** A cap at the tail's end shortened the few trips on which a model badly mispredicts a rare choice, and Vuong's z became +55 for the worse model. The cap is now at least 4 units of log-likelihood.
- **Absence.** The error from absent nodes moved to a second interval, with its old assumptions. No assumption covers three distant nodes or a region with longer diaries, but the nodes that answered need none.
- **Departures** between the groups of a large tabulation need no model either: each resident who left had at most the cap.
