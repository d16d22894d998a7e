# Private tables, forecasts and tests

The bounds and allowances below were later [replaced by named caps](analysis-estimands.md).

## Ratios of sums

Every table and forecast is a ratio of sums over residents, whose contributions grow with diaries of
private and very uneven length. One procedure serves them all (`tasks/ratios/estimator.py`). It sums
residuals about a rough centre instead of numerators, and their squares for the standard errors. The
squares need little budget: sampling error matters only in large segments, and there they are well
measured.

The first version took four queries: centres by category, the residuals' norms, sums and squares. It now
takes three: the numerators' norms, centres by cell, and everything else. The budget's shares (20% for
cells' counts, 8% for norms, then 8% for centres) follow from estimates of the noise, and were not searched.

## Choosing the bound

An interval shows the noise and not the bias of clipping, so the bound with the least squared error
gives intervals that are too narrow. The cells are the coverage of the cohort's exact value by
value ± 1.96 noise, and the median noise relative to that value, at epsilon 1. There were 60 seeds (30 for
50,000 residents), so a coverage is uncertain by 3 to 5 points.

- **Correlated:** a predicted share of 8,000 residents whose fares rise with the diary's length; 24
  diaries have 25 times the median length.
- **Share, trips:** two of three tables by income, for 50,000 residents with lognormal lengths (sigma 1).
- **Group:** a scenario that moves 200 of 10,000 residents 100 times as much as the others.

| Rule | Correlated | Share | Trips | Group |
|---|---|---|---|---|
| Least squared error; each undetected layer holds 1/4 of the last | 27%, 0.3% | 93%, 1.6% | 73%, 2.6% | 68%, 11% |
| The same with 1/2, and the bias counted twice | 75%, 0.6% | 93%, 3.2% | 83%, 6.1% | 55%, 9% |
| The measured decay, and the bias counted twice | 88%, 0.9% | 93%, 3.5% | 83%, 8.6% | 55%, 11% |
| A posterior over lognormal tails, and the bias counted three times | 87%, 0.8% | 93%, 2.6% | 87%, 4.3% | 80%, 16% |
| That posterior, then two layers above the last in which the *sum* stands out | 87%, 0.8% | 97%, 1.7% | 97%, 5.5% | 88%, 18% |
| The same, continued while the last layers differ from noise at 2% | 92%, 1.2% | 93%, 1.8% | 97%, 6.5% | 88%, 21% |
| Twice the last detected norm instead of the posterior (the *octave rule*) | 92%, 1.2% | 93%, 2.9% | 97%, 9.3% | 92%, 21% |

The wrong guess was that the norms could settle the bound. They say how much is clipped, but not
whether it points one way. The sum's own layers show that, at the main query's much lower noise. Once
they decided, the posterior (70 lines and 7 constants) gave the lower noise in about as many of 24
statistics as the plain rule, so it went; the two table columns above are among those that it won.
Where the norms end steeply, as in surveys of one trip each, the bound is the last detected norm
itself. That took the noise of their tabulated shares from 0.016 to 0.008, at the same 94% coverage.

### The octave rule's noise varied too much

In the correlated case, a change had a noise above 5% of its value in 23 of 100 runs, which release 0.1.0
never had. The layers of the sum halve their significance at each octave there, so one always lay near
the test's threshold, and each marginal detection or 2% continuation doubled the bound.

| Option, each on top of the last | Coverage of that change | Median noise | Worst over median |
|---|---|---|---|
| The octave rule, two sets of 60 seeds | 92%, 100% | 2.8%, 3.0% | 3.8, 7.4 |
| A nearly exact centre | 77% | 1.8% | 8.0 |
| Fractional layers, by the last layer's evidence; no continuation | 62% | 1.4% | 3.0 |
| The centre of the smaller residents | 87% | 2.4% | 1.9 |
| Wider margins, and a test for separate groups over runs of layers | 93% | 1.9% | 1.7 |
| **The two tail rules of the next table (chosen)** | 93% | 2.5% | 1.6 |

The wrong guess was that a better centre must help. About the exact mean the layers' sums change sign,
and the gap looks like their end. Setting the bound from the norms' decay times the measured agreement of
the directions was no better than the plain margins: over 37 statistics, 93 to 94% coverage at 1.06 to 1.32
times the noise. On the test's population, the worst of 300 fresh seeds now has a noise of 4.2%.

### Real survey weights

Optima's weights reach 18 times their mean, and the heavily weighted choose differently. The cells are the coverage
of the cohort's exact weighted value and the median relative noise, over 100 seeds, with three tables.

| Rule | Car share: 1,483 at epsilon 3 | Transit share: 6,000 at 1 | Mean distance: 6,000 | 20,000 |
|---|---|---|---|---|
| The octave rule | 41%, 2.4% | 66%, 11% | 85%, 9.4% | 62%, 2.9% |
| The fifth row above | 75%, 3.2% | 31%, 4.0% | 76%, 6.8% | 90%, 4.1% |
| With the norms extrapolated at their measured decay | 100%, 5.9% | 73%, 8.4% | 86%, 7.7% | 90%, 4.1% |
| Instead with a 2% test of the four layers above the norms' median | 92%, 4.3% | 73%, 15% | 85%, 9.2% | 90%, 4.2% |
| **Both (chosen)** | 100%, 8.7% | 89%, 17% | 91%, 13% | 90%, 4.7% |

These rules were chosen with this table in view. They cost precision where a tail is long but harmless: a
share of 8,000 residents with lognormal lengths has a noise of 11% of its value, against 6% under the octave
rule. With 20,000 it is 2.7% against 2.5%.

### Thresholds

Detecting a layer of norms at p = 1e-4 gave, in 30 runs, tables with 20,000 times their usual noise; it
now takes 1e-7. If no norm is detected, a default bound of 1/16 of the denominators' covered a group
of 400 in 57% of the runs, and 1/4 in 93%.

## The parameters' uncertainty

Nodes difference their predictions along the columns of a square root of the fit's covariance, and
the planner adds the squared gradients, less their noise. A standard error needs few digits, so each
resident contributes a systematic sample of trips, one in a large cohort. It agrees with 512 draws from
the covariance within 3% (`tests/tasks/test_prediction.py`).

## Testing a restriction

With omitted heterogeneity and a covariate that is constant within a resident, the likelihood ratio
exceeded the 5% point of chi-squared in 56% of 398 studies of 6,000 residents at epsilon 4.

| Option | Result |
|---|---|
| Scale the ratio by the residents' squared differences | Not built: noise in the other parameters mixes their design effects into the scale |
| Scale it by the difference of the fits' trace(H^-1 B) | Not built: a small difference of two noisy traces |
| Wald test with the larger fit's covariance (chosen) | Rejects 3.8%. It uses no further budget, and already includes the noise |

The Wald test needs the restrictions. Matching parameter names would miss equated coefficients and
split terms, so both models are evaluated on made-up trips and compared by least squares. Nesting
that rests on the data, such as dummies that add up to 1, is not found, and gets Vuong's test.

## Screening

A score test at a private estimate must remove the fit's own error, so each candidate is scored
along its efficient direction. Over 60 seeds with 6,000 residents at epsilon 2, and four null terms:

| Change | Gain |
|---|---|
| Scale each score by its measured standard deviation, not by its information | The noise of a trip-level term fell from 4.0 to 1.8 sampling errors; resident-level terms had taken the clip bound |
| Three Hessian queries instead of two | `log(time)` beside `time` got an estimate in 100% of the runs instead of 47% |

## The minimum of 500

A margin for a fixed number of retries would depend on the minimum charge and on the largest
allowance. Making the probability of a false pass proportional to the query's charge needs neither,
and costs about one more standard deviation. Counting -1 or 1 instead of 0 or 1 halves the noise. One
count at 10% of the budget would add 5% to every filtered fit's noise, so a count at 0.5% comes first.

Invalid values can also act as a filter, as in `x / (zone == 3)`. No rule on the formulas finds them
all, and `b * x * (zone == 3)` addresses the same group with every trip usable. So the test covers the
constructs whose purpose is to select, and the documents say that the noise is the protection. Missing and undefined values
[now take the count too](bug-invalid-values-select-residents.md).

## Draws

The first version gave comparisons 2^21 / cohort size draws, for fear of simulation noise in a sum
over thousands of residents. One comparison of 6,000 residents took about a minute of CPU. Measured
on 2,000 `town` residents, the fear was misplaced:

| Draws | Seconds | Simulation variance of one log-likelihood | Of the difference, with shared seeds |
|---|---|---|---|
| 16 | 0.4 | 1.2 | 0.045 |
| 64 | 1.8 | 0.09 | 0.003 |
| 256 | 6.7 | 0.016 | 0.0005 |

A comparison uses a fit's draws, and adds its measured simulation variance to the reported noise. A
prediction gives every trip its own 2^18 / cohort size draws, from 2 to 512.

The bias correction had the wrong sign. The logarithm of an ordinary simulated likelihood is low by half
its variance, but with a retained draw it is the reciprocal that is unbiased, so the logarithm is high
by as much. The correction doubled the error. Models with the same random coefficients hid this,
and the only other test had one random coefficient. At 16 draws, over 30 seeds:

| Survey model | Error of the raw log-likelihood | With the correction added | Subtracted |
|---|---|---|---|
| S2 (752 people, 1 random) | 0.01 | 0.04 | -0.02 |
| S3 (752, 3 random) | 1.28 | 2.68 | -0.12 |
| E2 (361, 6 random) | 1.34 | 2.91 | -0.23 |

The error grows with the cohort, so the last row would be 160 at 20,000 residents.

## Diaries that the norms cannot show

The 20 long diaries of `extreme_diaries` hold a sixth of its trips. Even the whole budget of epsilon 1 gives a
count a noise of 11, and one table's part a noise of about 45. So totals of trips covered 31%, and `compare`
understated a difference of 831 by 104, against a noise of 25.

| Option | Result |
|---|---|
| A bound that covers 5,000 trips | Calculated: a noise of 230,000 in a total of 290,000, for every population |
| A further query with a wide bound | Calculated: it helps only above 100,000 residents |
| An assumed error of up to 10%, as `compare` first had | Covered this case, for which the 10% was chosen. It cannot cover three times as many diaries |
| **One word for the excess, with priority (chosen)** | Totals cover, for any number of such diaries |

A long diary's other words are clipped to nearly nothing anyway, so it can spend its whole unit ball on that
word. Other diaries put -0.25 there, which costs them 6% of the query's budget and widens the word's range by a
quarter. The noise is then that of about 11 diaries of the greatest length.

That length must be assumed, as for any private total; it is 200 mean diaries. The excess is not negative, so each
limit of a total is the larger of those with and without it. Without long diaries that covered 95.3% of 600
seeds, with nearly all misses below the lower limit. The price is a high upper limit, even where a survey's
design fixes the lengths. A public maximum length would remove it, and is not built.

Adding that word's noise to shares as well would dominate their errors, so they use only the lower 95% limit of
the excess.

## Values that the norms cannot show

With 0.1% of trips between 100 and 1,200 km, 44 of 100 intervals missed a mean distance. Now one more word, shared by a
job's means and changes, sums each resident's residual beyond the bound as a fraction of the largest that the range allows. Its
upper confidence limit widens the interval. It takes a fifth of the main query. Coverage is over 100 seeds, with 6,000
residents at epsilon 1, and the number after it is the median standard error.

| Case | Before | With the word |
|---|---|---|
| A mean of 1 in a range up to 2,000, no outliers | 99%, 0.010 | 100%, 8.0 |
| 10 residents at 2,000 | 0%, 0.010 | 99%, 9.7 |
| 30 | 1%, 0.011 | 99%, 13 |
| 80 | 63%, 12 | 98%, 21 |
| 200 | 91%, 12 | 100%, 22 |
| A tiny charge for everyone | 98%, 0.000003 | 100%, 0.003 |
| And a prohibitive one for 30 | 0%, 0.000003 | 97%, 0.004 |
| For 100 | 28%, 0.000003 | 97%, 0.006 |
| For 200 | 94%, 0.008 | 99%, 0.011 |
| For 60, and no charge for the others | 11%, 0.001 | 95%, 0.004 |

The price is a wide interval where there are no outliers, which this budget cannot tell from 10 of them. In `town`, a
change's standard error rose from 0.0003 to 0.0017, and a mean's from 0.03 to 0.26 km in a range of 100 km. The means' errors
in the table are from a version that widened both sides. The short side of a range now gets
little or no margin. Dividing a long diary's word by its length covered only 87% for the group of 100, so the length now
only raises the threshold. Never clipping below the range was not built: by calculation, it would give the *value* of a
change in `town` 15 times its noise.

### Unequal diaries, and how much width can be regained

The cases above had one trip per resident. With diaries of 1, 1, 2 and 6 trips, the word's cap at 1.5 mean diaries lost a part
of the long outliers, and a detected group was read at a bound that shrank them. The word now saturates at one mean diary and
is multiplied by 1.5, and a detected group's interval is extended by half of what the group added. The word's noise now adds to
the mean's in quadrature. Coverage of a mean in a range up to 2,000, over 300 seeds, with the median standard error:

| Residents at 2,000, of 6,000 | Before | Quadrature and a one-sided limit alone | Now |
|---|---|---|---|
| 0 | 98%, 3.1 | 98%, 2.6 | 98%, 3.0 |
| 30 | 91%, 4.7 | 87%, 4.2 | 96%, 5.2 |
| 60 | 78%, 6.3 | 69%, 5.9 | 90%, 7.4 |
| 100 | 65%, 7.4 | 65%, 7.3 | 89%, 18 |
| 200 | 40%, 7.4 | 40%, 7.4 | 94%, 30 |

The same seeds guided these changes. The remaining misses go with a pilot that underestimates the mean diary, here by a quarter.
With one trip each, and for a scenario, coverage is 95% to 100%. Measured again with the present code, the row of 100 residents
covers 94.8% (600 seeds), and the change in revenue of 100 and 200 residents, below, 96% and 95% (100 seeds).

In `town`, the mean distance by car, as one of four tables, has a standard error of 0.227 km (was 0.256), and as the only
table the overall mean has 0.067 (was 0.074). The one-sided limit gave 0.193, and was dropped for the coverage above. The word has
a noise of 16 residents. With a job's whole budget it would have 5.6, by calculation, so even then the upper limit would lie
0.27 km above the mean by car. Giving the word priority, as for long diaries, would narrow the margin 1.7 times by calculation. It
was not built, because it removes the outliers from every other sum of the job.

### Elasticities

Elasticities had no allowance. With a toll of 4 for 30 or 100 of 6,000 residents, and of 0.01 or 0.3 for the others, their intervals
covered 0% to 60% of 40 seeds. They now share the word, and assume that a trip's probability changes by at most 0.5 per unit of
the column's logarithm. The same cases cover 95% to 100%. In `town`, the standard errors of eight elasticities rose by 13% to 28%.

Surplus, revenue and distance kept their assumed range of 32 times the mean magnitude. With a toll that is 400 times the others',
a change in surplus covered 65% to 75%.

### Ranges from the dictionary

The word saturates at the end of the range, so an assumed range fails wherever values exceed it. That was worse than the figure
above: most such intervals never covered. Elasticities failed too, when two modes both cost 60 on a few residents' trips.

| Option | Result |
|---|---|
| A larger multiple of the mean | Not built: any multiple fails for some toll, and widens a flat toll's interval |
| Interval arithmetic on the utilities | Not built: it needs a rule for each operator, family and measure, and ignores that people leave an expensive mode |
| **A random search over synthetic trips in the dictionary's ranges (chosen)** | It runs the job's own formulas in the planner, in 0.13 to 0.26 s |

The search gives a lower bound of the true range. Against one 25 times as long, on `town`, `city` and `phone`, it found 96% to 102% of
a limit on average, and 77% at worst. Without partial mutations the worst was 46%, and with half as many rounds 14%. A scenario's
conditions become free indicators, because random trips may never lie in a small zone.

The first version still covered only 81% with 200 residents at the end of a range. The pilot read the mean diary as a fifth too short,
since it left out the first undetected layer. Including that layer gave at least 93%, and widened the margins by a quarter. Also, in about
one job of 40 a negative noised word cancelled the whole margin, and an error was then thousands of standard errors. The word is now at least 0.

The table has 100 fresh seeds, from before that last change, which only widens. There are 6,000 residents with 1, 1, 2 or 6 trips, at
epsilon 1. The group's toll and distance are 400 times the others', at the end of their ranges. Cells give the coverage in percent with
the assumed ranges, and with the dictionary's.

| Residents in the group | 0 | 10 | 30 | 60 | 100 | 200 |
|---|---|---|---|---|---|---|
| Change in surplus | 99, 97 | 30, 98 | 0, 100 | 3, 99 | 2, 95 | 47, 96 |
| Change in revenue | 100, 100 | 97, 99 | 96, 99 | 96, 95 | 94, 90 | 89, 92 |
| Surcharge | 100, 99 | 84, 99 | 31, 100 | 26, 99 | 21, 97 | 52, 98 |
| Distance | 100, 98 | 0, 98 | 0, 99 | 3, 100 | 0, 99 | 0, 98 |
| Change in distance | 100, 95 | 0, 96 | 0, 96 | 0, 97 | 0, 98 | 0, 98 |
| Elasticity, with costs of 60 | 98, 99 | 76, 98 | 14, 98 | 7, 96 | 23, 93 | 97, 96 |

With ranges at least twice the group's values, the appraisal covered 95% to 100%. A toll for the group alone used to be `too noisy`, and now
covers 90% to 98%. Without a group, the standard error of the surplus rose tenfold, and that of the change in distance from 0.0005 to 0.8.

Ordinary jobs mostly gain. For a flat toll in `town`, the standard error of the surplus fell from 0.031 to 0.012, and that of a change in
distance from 0.027 to 0.012. That of the revenue from driving, whose range is $120, rose from 0.054 to 0.099, and those of the elasticities by
driving time doubled. Changes of shares keep the range from -1 to 1, and share the word with the other results, whose tails can widen them.

### Comparisons

`compare` had no such allowance. A log-likelihood has no range, so one resident's difference is assumed to be at most 1.5 per trip
of the mean diary. No word is added: the radial code's upper layers give the sum at that bound too. The error includes the gap
between the two sums and its noise, and the value includes the gap once that is three times its noise. With 10,000 residents of 10
trips at epsilon 1, over 60 seeds, where the models differ slightly for everybody and strongly for a group:

| Group | Exact difference | Before: value, noise, coverage | Now |
|---|---|---|---|
| 0 | 0.3 | 0.2, 0.5, 100% | 0.2, 262, 100% |
| 30 | 199 | 0.4, 0.5, 2% | 0.4, 311, 100% |
| 60 | 417 | 0.8, 0.6, 22% | 0.6, 404, 97% |
| 120 | 842 | 603, 170, 77% | 723, 513, 90% |
| 250 | 1,734 | 1,393, 480, 87% | 1,608, 542, 100% |

The lowest coverage in 42 such cases was 90% (was 0%). The price is that a difference below about 25 per trip of the mean diary is
within its noise. `clipped_difference` and the p-values keep their precision.

## Weights that the norms cannot show

With about 30 of 60,000 trips at 200 times the others' weight, a share of 0.261 came out as 0.202 (0.198 to 0.206), and 0 of 60
intervals covered. Neither allowance applied: the excess of sizes widens a share only once it is detected, and the outliers' word
assumed the mean weight and exempted large diaries. That is why giving shares a range did nothing by itself.

A weighted job now measures the unweighted mean length. The outliers' range is that of such a diary with the maximum weight, for
shares and counts too, and the excess of sizes reaches twice that diary. The case gives 0.276 (0.12 to 0.87), and 59 of 60 cover.
Unweighted `tabulate`, `predict`, `validate` and `elasticities` gave identical results before and after, for three seeds.

The cost was measured on Optima, resampled to 20,000 residents, with three tables at epsilon 1 and a cap of 47 mean weights.
The cells are median widths over 40 seeds. Each row adds to the one above, and the same seeds guided the changes.

| Rule | Car share, 0.62 | Mean distance, 37 km of at most 1,000 | Residents, 8.8 |
|---|---|---|---|
| Before | 0.11 | 17 | 2.0 |
| The maximum weight, with values up to 32 mean magnitudes | 0.72 | 361 | 5.4 |
| Values up to 4 mean magnitudes, and a bound up to 4 times higher | 0.56 | 77 | 5.5 |
| Instead, a bound of at least a quarter of the range | 0.51 | 50 | 5.3 |
| **That bound for `residents` too (chosen)** | 0.20 | 27 | 2.6 |

Until the last row, the ordinary tail of the weights counted as outliers, 60 to 85 in the fourth row, in the word that all tables share.

The next cohorts have 20,000 residents with 1, 2, 3 or 6 trips, and one table per job at epsilon 1. A cell has the number of 40
intervals that cover, and their median width relative to the true value, before and after. Weights are relative to the typical one.
The heavily weighted trips are all in the class, whose share is otherwise 0.2, and have 7 times the mean value.

| Weights | Cap | Share | Mean | Residents in the class | All trips |
|---|---|---|---|---|---|
| 30 trips at 200 | 300 | 0, 0.03; 39, 2.7 | 0, 0.07; 38, 2.6 | 0, 0.03; 40, 2.0 | 37, 0.31; 36, 0.65 |
| 30 residents at 50 | 50 | 0, 0.03; 40, 0.64 | 1, 0.08; 40, 0.69 | 0, 0.04; 39, 0.59 | 37, 0.29; 36, 0.28 |
| 100 at 200 | 200 | 1, 0.47; 40, 1.4 | 3, 0.22; 40, 1.5 | 2, 0.44; 38, 1.5 | 16, 0.22; 36, 0.43 |
| 250 at 50 | 100 | 38, 1.2; 37, 1.5 | 34, 1.7; 39, 2.1 | 37, 0.92; 39, 1.7 | 38, 0.28; 37, 0.28 |
| 10 at 1,000 | 1,000 | 0, 0.02; 40, 2.1 | 0, 0.02; 40, 4.1 | 0, 0.02; 40, 4.4 | 0, 0.22; 36, 1.6 |
| Lognormal, sigma 0.5 | 5 | 39, 0.08; 40, 0.11 | 40, 0.08; 40, 0.08 | 39, 0.07; 39, 0.14 | 39, 0.24; 40, 0.23 |
| The same | 20 | 39, 0.08; 40, 0.26 | 40, 0.08; 40, 0.28 | 39, 0.07; 39, 0.19 | 39, 0.24; 40, 0.23 |
| Lognormal, sigma 1 | 20 | 39, 0.12; 40, 0.28 | 40, 0.10; 40, 0.29 | 38, 0.33; 39, 0.54 | 36, 0.26; 36, 0.26 |
| The same | 100 | 39, 0.12; 38, 1.3 | 40, 0.10; 40, 1.4 | 38, 0.32; 39, 0.89 | 36, 0.26; 36, 0.29 |

With 100 new seeds, the second, third, fifth and eighth rows covered 94% to 100% for every statistic.

A high cap also makes the value noisier, through the higher bound. In the last row the share's root mean squared error rose from
2.6% to 17% of its value, and the mean's from 1.4% to 16%; in the row above, to 3.0% and 2.8%. The trips in the class went from 3.7%
to 8.0% even at a cap of 5. Reading the value at the lower bound, and only its interval at the higher one, was not tried.
Calibration, `screen` and `compare` do not make this allowance.

## Weights that vary within a diary

The first fix counted, in a second word of the count of 500, the residents whose weights vary, and stopped the fit if that
count stood out of its noise. Below about 650 such diaries at epsilon 1, it went on averaging them. It also refused models for which
trip weights have a meaning. It was deleted.

| Option | Result |
|---|---|
| Weight each trip's log-probability, without random coefficients (chosen) | One factor in the generic evaluator. With 16,000 residents at epsilon 2 and walks weighted twice, `asc_walk` was 1.252 (s.e. 0.014) against the pooled 1.257; unweighted it is 0.586. Such a fit took 4 s on a local cluster, against 3 s unweighted |
| The same inside a mixed logit's integral | Not built. It is a pseudo-likelihood whose result depends on the scale of the weights within a diary |
| Require `per_resident` in the dictionary for those models (chosen) | Refused at no charge, from public information. Existing dictionaries need the flag |
| Give weight zero to a stored diary that contradicts the flag | Rejected: it selects on the choices that made the weights vary. Imports refuse such a diary, and a node tells its host of one that was stored earlier |

## Calibration

Repeating a whole three-query measurement for each Newton step would divide a small budget among several pilots. Only the cheap query of
centres is repeated, while its gap exceeds four times its noise. The step is taken in the logarithms of the shares. With
given targets, the predicted shares' sampling error was first included; it gave a calibrated forecast of 600 residents a standard
error of up to 0.011 about a share that equals its target, and was removed.

## A node's work

CPU milliseconds of one `metro` node with 200 residents, calibration sample included, without noise and
storage. They are medians of three alternating runs at a load average of 130 to 210, and single runs differ up to twofold.
The later column includes the faster kernel and design arrays, which are all of `compare`'s gain.

| Job | Before | After | Words before | After | Changes |
|---|---|---|---|---|---|
| `tabulate`, 3 tables | 13 | 17 | 924 | 755 | Three queries, with more layers |
| `screen`, 2 terms | 331 | 91 | 2,996 | 2,972 | One expansion, transformed for each query: 280 to 168 by itself |
| `validate` | 129 | 54 | 1,884 | 1,410 | Utilities evaluated once; 2 draws; gradients from one trip |
| `predict`, 3 scenarios | 199 | 70 | 1,537 | 1,411 | Those, and 16 trips a resident: 197 to 81. Unchanged alternatives are reused |
| `compare` | 215 | 82 | 181 | 147 | |

The sample of trips gives `metro`'s shares an error of at most 0.00009, against standard errors of 0.0004 to 0.0005, and
a change 0.000007 against 0.00005. `validate` does not sample, since a small segment would keep few trips.

In the command line, SciPy's import was a third of `job restrict` (0.92 to 0.60 s of CPU time without it). A higher
threshold for garbage collection, with `httpx`'s optional imports skipped, gained nothing measurable.

## Other findings

- A resident with one trip that only one model could use added nothing to a comparison, without a
  warning. With long diaries and a few missing values that is nearly everyone. Both models now
  score the shared trips, and a private count gives a warning.
- Elasticities were central differences of 0.5%. Rounded values collect at a threshold such as
  `fare > 1`, where the difference is a jump divided by 0.01. Conditions now keep their recorded values.

## Coverage of every analysis at c26afe9

The table gives the coverage of the 95% intervals with 20,000 residents and epsilon 1 for each job,
the fit included. The survey populations are resampled from Swissmetro, ModeCanada, MTC and, for
`tabulate`, Optima.

```sh
python -m benchmarks.accuracy.analyses town --seeds 40
python -m benchmarks.accuracy.analysis_surveys --seeds 40
python -m benchmarks.accuracy.analyses extreme_diaries --seeds 40
```

| Statistic | Median standard error, `town` | `town` | Surveys | 0.1% with 5,000 trips |
|---|---|---|---|---|
| Trips of half the cohort, one of four tables | 25,000 of 290,000 | 98% | 94% | 100% |
| Observed share | 0.011 | 96% | 96% | 99% |
| Mean, in a range of 100 km | 0.26 km | 99% | 98% | 98% |
| Predicted share, with three scenarios | 0.005 | 96% | 98% | 93% |
| Its change | 0.0017 | 100% | 97% | 94% |
| Change in surplus from a toll of $2, overall and in three segments | $0.06 | 100% | | |
| Its change in revenue, and in distance | $0.03, 0.05 km | 100% | | |
| Adjustment of a constant | 0.04 | 98% | | |
| Elasticity | 0.004 | 95% | 99% | 96% |
| Observed minus predicted share | 0.008 | 94% | 98% | 97% |
| Screened term, one of six | 0.014 | 96% | 94% | 96% |

The `town` figures for means, forecasts and adjustments are from 30 seeds. The last two columns do not
include the allowance for [extreme values](#allowances-for-clipped-residents-at-c26afe9).

With Optima's survey weights, which reach 18 times their mean, trips covered 98%, shares 94% and means
91%. Such weights are costly: a share's standard error was 0.06, against under 0.01 without them.

With 6,000 residents whose tastes differ in a way that the models omit, at epsilon 4, `compare`
rejected a true restriction at the 5% level in 5.2% of 400 studies, and `screen` in 5.5%
(`python -m benchmarks.accuracy.comparison_calibration`).

## Allowances for clipped residents at c26afe9

Each resident's contribution is clipped, at a bound that the job chooses from noised data. So the
noise of one result can differ twofold or more between runs. A few very long or heavily weighted
diaries do not raise the bound, so every job but `screen` also sums their weighted trips above it:

| Result | Effect of that sum |
|---|---|
| `trips`, and the differences in `compare` | The error always allows for it, up to 200 mean diaries for each resident. With 20,000 residents at epsilon 1, that adds about a quarter to the upper limit of `trips`. The value includes it once it is three times its noise. The `standard_error` of `trips` is that of a symmetric interval of the same width |
| Shares, means, forecasts, weighted `residents` | Intervals widen once it is twice its noise |

At three times its noise, the job also warns. The clipped trips are assumed to fall into segments as
the others do. If two models differ mainly for fewer than about 500 / epsilon residents, `compare`
may understate their difference.

Fewer than about 100 / epsilon residents cannot be told from noise, yet they can matter: a few long
journeys raise a mean distance, and a scenario may concern only one village. Clipping leaves such
residents out of the value. The intervals of means and of `change` are therefore widened by the most
that the hidden residents could add, if their diaries are about as long as the others.

That allowance is roughly what 40 / epsilon residents at the end of the range would add. For a mean,
the range is the column's in the data dictionary, so the interval may reach much further up than down.
A narrower range, as in `mean distance_km(0, 100)`, gives a narrower interval for the trips within
it. Surplus, revenue and distance have no such range, and are assumed to be at most 32 times their
mean magnitude. If too few residents have any, they are `too noisy`. The `standard_error` of a
widened interval is that of a symmetric interval of the same width.

## Coverage at ec9b233

At epsilon 1 with 20,000 residents, on 40 new seeds of each of four surveys (from 91000) and 30 of `town` (from 910). The release 840798c ran on the same seeds.

- Counts of residents on the surveys covered 90.0% of 320 in both versions, and 87.5% of 80 on Swissmetro. Each other kind of statistic covered at least 94.1%.
  On 300 further seeds of three surveys, 1,800 such counts covered 94.2%, at least 92.3% each, and their errors had standard deviations of 0.94 to 1.07 standard errors.
- The largest error was 3.4 standard errors on the surveys, and 3.5 in `town`.
- Of 14,566 statistics that the release gave a value, 99.6% still have one. For `screen` on the surveys it is 94%.
- `screen`'s median interval is 2.3 to 2.4 times as wide as the release's. For the other kinds the factor is 0.94 to 1.15.
- In 2,000 tables on 1,500 to 3,000 residents (seeds from 93000), each statistic covered at least 97.2%, and the largest error was 3.7 standard errors.
- `compare` rejected a true restriction in 0.7% of 150 seeds at the 5% level, and `screen` in 4.0%.

At 91ed3a8, the tables were repeated on 1,000 new seeds of each survey (from 500000). Counts of residents covered 95.0% of 8,000, with 94.1% for the worst of the eight, and their
errors had standard deviations of 0.97 to 1.01 standard errors. So the 90.0% was chance: a job's two counts have nearly opposite errors, which left about 160 independent trials.
Shares covered 95.3%, means 97.5% and trips 95.5%. The worst cell covered 93.9%, and the largest error was 3.8 standard errors.
