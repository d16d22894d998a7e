# One estimator of a clipped mean

This replaces the Kalman filter of [estimator.md](estimator.md), the five widening factors of [bug-fits-stop-short.md](bug-fits-stop-short.md),
[bug-tail-in-few-parameters.md](bug-tail-in-few-parameters.md) and [bug-group-of-outliers-undetected.md](bug-group-of-outliers-undetected.md), and the analyses' own tests of layers.
`docs/estimation.md` has the figures on fresh seeds. Everything here is from tuning runs: ten multinomial specifications with 16 to 40 seeds below 330, and nine synthetic
populations. Error and width are geometric means, in sampling standard errors. With 30 seeds, the worst of 100 coefficients covers about 85% by chance alone.

## The problem

Intervals were 1.7 to 2.4 times the errors. The filter's prior allowed for a tail in every fit, and each bug that it missed had added a factor.
Yet three known issues remained, in which an interval was compared with the uncapped optimum, which no private method can follow.

## The design

A weighted sum of the layers counts a resident by a known function of the norm. Its noise is exact, and its bias is a sum over the residents, who can be counted.
So the weights come from one ridge regression, and the variance is the noise plus the bias bound. A release of the norms in the same code replaces the histogram of four bins.

A plain sum of layers is no clipping: a resident with norm s beyond knot r counts for r √(r / s). Exact clipping is also linear in the layers, and each higher knot adds 0.17 r² to its variance.
With 11 knots that is 1.5 times the noise, so only totals and tables use it.

## What each part gains

Cells are width / mean coverage / the worst coefficient's coverage of the capped estimate, with 20,000 residents. Rows in one group share their recorded releases.

| Change | Result | Kept |
|---|---|---|
| The posterior mean of the tail, exponents from 1.5 | 2.72 / 92% / 37% | |
| The root mean square over the exponents | 3.07 / 93% / 40% | Yes |
| Exponents from 0.75 | 4.07 / 98% / 52% | Yes. Swissmetro's masses fall by only half from one knot to the next |
| The measured share of residents who point one way | 3.57 / 97% / 57% | Yes. It also cut the error from 2.89 to 2.60 |
| Adding the knots' biases in quadrature | 2.89 / 95% / 48% | No |
| Before the next three | 3.23 / 97% / 68% | |
| The curvature at the interval's midpoint | 3.37 / 97% / 83% | Yes. `optima_rich`'s distance coefficient went from 68% to 91% |
| Fieller's interval for the Hessian's error | 3.43 / 98% / 77% | No |
| A third derivative of 5, not 0.5, in the pooling | 3.26 / 97% / 73% | Yes, in proportion to the cap. The largest error fell from 11 to 5 standard errors |
| Before the next two | 3.39 / 96% / 77% | |
| The hidden layers' whole length as evidence, not only one direction | 3.23 / 96% / 77% | Yes |
| A cap at most one knot beyond the detected ones | 2.84 / 95% / 73% | Two knots were kept |
| With 80 capped residents, a cap aimed at 32, 48, 64 and 80 | 3.16, 2.95, 2.77 and 2.62; worst 92%, 89%, 86% and 86% | 40 |

A tenth of a round's budget for the norms gave an error of 2.85 and 163 of 168 converged fits, against 3.00 and 158 with 6%, and 2.98 and 143 with 3%.

## The number of capped residents

It was 60 at epsilon 1. With 50,000 residents, one Swissmetro respondent has 66 copies. They then decide the capped estimate, but a test in 15 dimensions cannot detect them,
and a coefficient covered in 2 of 6 fits, once 8.2 standard errors off. The named quantity was not measurable. On the same 546 fits:

| Capped residents | 60 | 80 | 100 | 130 |
|---|---|---|---|---|
| Mean coverage, 20,000 residents | 97.2% | 98.2% | 98.0% | 97.9% |
| The worst coefficient | 81% | 86% | 80% | 78% |
| The largest error, 50,000 residents | 8.2 | 3.4 | 3.4 | 3.4 |

Beyond 80, the estimand caps `canada`'s 74 bus riders, and leaves the value that generated the data. A separate group of 80 to about 110 can still go unnoticed.

## What failed

- **The tail's directions from the Hessian's outer layers**, as the filter had them: 3.19 against 3.23, with the same coverage.
- **Nearly unbiased weights.** With a quarter of the ridge penalty's root, the error rose from 2.68 to 3.10, and the worst coverage from 77% to 83%.
- **Dropping the least likely 5% of the tails**: 6% less width, and 47% for Swissmetro's time coefficient.
- **Removing the damping, or the halving of noisy moves**: 152 and 149 of 168 fits converged, against 158.

## Wrong guesses

- I discarded a test of the shrinkage along each parameter's own direction, because it added 9% to the width of the ten specifications and no coverage. The first run on fresh seeds (from 730000) then rejected
  `mtc`'s `b_wkempden_bike` with 200,000 residents, at 23 of 38. Its 80 copies of two cyclists stand 4 standard deviations out along that parameter, and not at all in 26 dimensions.
  With a threshold of 2 standard deviations the test costs 3%, and took that coefficient from 74% to 94% on tuning seeds, and `mtc_small`'s worst from 81% to 94%. The manual's run is a second one.
- I first took a hidden layer only as a lower limit of its mass. The noise of the empty layers then favoured the heaviest tail, and one clean fit in ten had 1.5 times the usual width.
  It also hid that Swissmetro's coverage depended on that error.
- I blamed `optima_rich`'s distance coefficient on the clipping. Its pooled Hessian was twice the true one along that ridge, which falls by a factor of three over the interval.
- The allowance for an absent node had been calibrated with the widening included. Without it, a reference district was 2.1 standard errors off, so a node now counts as an outage from 40% of a value's residents, not 50%.

## A distant group

A test with a toll that 120 of 12,000 residents pay found a regression. Noise hides that attribute's unit, so its holders' scores are 100 times the others'. Once they were detected,
the cap rose to their norm and multiplied every parameter's noise: the cost coefficient had a standard error of 0.04 to 0.3 or none in 9 of 12 fits, where 0.006 is possible.
If a unit is unknown, such a group is now left out of the estimate, and its significant shift counts as a bias, of at most one unit. The standard error was then at most 0.012 in 18 of 24 fits.
Without that limit, the shift along a parameter with no curvature reached the others through the Hessian's noise, and 10 of 18 stayed above 0.04. In 3 of 24 the cost coefficient was undetermined,
and in one the toll's coefficient was 4.2 standard errors off, since only the holders with short diaries showed. So a parameter without a unit is now undetermined if its curvature is over twice what its axis expects, or if most others are undetermined.
Of 42 fits, the largest error was then 2.6 standard errors, 33 had a cost error of at most 0.012, and 3 had none. Correcting the unit from the group's norm would remove the cause.

## Mixed logits

The information test widened a distribution's intervals by up to 3.3 where the outer products were under half of the Hessian, which a long tail always causes. Without that, 67 of 72 random mixed logits converged,
with 98.6% coverage and a largest error of 2.8 standard errors. It now applies only if the scores have no tail. The large presets, `city` and `metro`, were not measured again.

## The totals

A log-likelihood cannot include 150 diaries of 400 trips that noise hides, and three corrections had guessed at their size. It is now the exact total with a stated cap.
With 1% of the budget the cap is at about 200 residents.

## What remains

- The width misses its target. It is set by the count of the residents near the cap, whose noise is about 50 for a count of 80. The prototype carried that count in a clipped vector's unused norm, at no cost,
  which needs a cap that is fixed in advance. A last knot near the cap, chosen after the first rounds, would also make the clipping exact.
- The scores get 45% to 70% of the budget, and the limit assumes 70%.
- If 0.4% of the costs are misreported tenfold, about 70 residents lie just below the detection limit. Their coefficient covered the capped estimate in 30 of 36 fits when 60 were capped.
- A rare mode's random constant with two trips a resident had standard errors of 0.7 to 4.1 in six fits (before: 0.7 to 7.1, and one failure). `test_narrow_normal_coefficients_are_estimated_from_two_trips_each` shows it.
- A Hessian that the search measured without the slowest tenth can be a ninth too large. That leaves a coverage of at least 93.7%, so its factor was removed without a substitute.

## Coefficients that a few respondents decide

`swissmetro_rich`'s `b_time_sm` covered its capped estimate in 31 of 40 fits, both with 20,000 residents at epsilon 1.7 and with 200,000 at epsilon 1, and London's cost in 22 of 32 searches.
A synthetic survey of the same shape (`test_extreme_groups.py`) covered in 45% to 72%. The guess was that the capped count is too low for 15 dimensions. It was wrong: a larger count only moves the failure
(with 160, `canada`'s bus constant covers in 66%). There were four causes.

1. **The estimand jumped.** With the cap at one rank, the estimate moves by 3 to 8 standard errors when a group's size passes k, and a count's noise is about k / 2. No method can cover that without spanning the jump.
   The cap is now a mean of the norms from rank k / 2 to 3 k / 2, and k is 100.
2. **The fit had not arrived.** With 200,000 residents, the exact root of the fit's own weighted equation was 0.5 standard errors from the target, but the estimates were 5.5 away, and the rounds crept: -13, -11, -9, -8, -7.
   The damping took the curvature of a marginal layer's residents for half of their outer product, up to 2.8 times the Hessian. Measured on 11 specifications, the Hessian lacks 0 to 0.1 of itself along that direction.
   Without any damping, 95.6% of the fits of seven hard specifications converged instead of 98%. So it remains for layers under twice their noise, not four times, and all of the gradient that it withholds counts as an error.
   That alone cut this model's error from 3.2 to 2.6.
3. **The measured bias had a threshold and a near reference.** It is now the unbiased estimate of the squared distance to the plain sum one knot beyond the cap, if the tail is heavy.
   In a light tail that only added random width (19 tests of precision failed), so the threshold stays 2 there.
4. **A search read a batch of members as one vector** of 540 values, in which noise hid the tail's direction. The 100 costliest households held 2.5 standard errors of the cost's difference, of which the estimate kept a fifth.
   The base fit had no bias (-0.2), although an ordinary fit had seemed to share it. Each member's row now has its own clipped mean.

The options, replayed on the releases of 2,000 fits (11 specifications at four sizes and budgets). The deficit sums, over the coefficients, the percentage points of coverage below 90%. Widths are for 20,000 residents at epsilon 1.

| With the smoothed cap and the new damping | Median width | Deficit | The worst coefficient |
|---|---|---|---|
| The earlier measured bias (threshold 2, reference at the cap) | 2.88 | 48 | 70% |
| Threshold 1, reference at the cap | 2.97 | 74 | 67% |
| Threshold 2, reference one knot beyond | 2.92 | 42 | 73% |
| **Threshold 1, reference one knot beyond** | 3.27 | 0 | 90% |
| The earlier one, with 1.4 times the isotropic bias bound | 3.39 | 27 | 75% |
| A spike-and-slab posterior along each parameter | 3.46 | 3 | 87% |
| A quarter of the squared distance, no threshold, 0.7 times the isotropic bound | 3.07 | 11 | 85% |

Also tried: an estimand in which the influence falls beyond the cap, as it does in the radial code. It suits Swissmetro, but capping a rare mode's choosers feeds back into their norms, and `canada`'s bus constant covered in 62%.
Unbiased weights without any bias bound had a width of 2.3 to 2.8, but covered Swissmetro's time in 50%, because the code cannot tell where between two knots a group lies.

**The geometric mean was not enough.** On other seeds, the synthetic survey still covered in 60%: its 54 distant residents hold 40% of those ranks, drag the cap far up, and stay hidden.
A power mean with a negative exponent bounds what they can add. The two synthetic coefficients cover in 60% and 62% with the exponent 0, in 69% and 81% with -1, and in 83% and 90% with -3.
I expected a detected group of 1.1 k to 1.5 k residents to fail instead, since the estimand caps it and the fit does not. It covered in 92% or more, because such an interval is wide.
With -3, a threshold of 1.5 covers as well as 1 did (a deficit of 32 against 30), and its median width is 3.46 instead of 3.69.
The threshold stays 1, because with 1.5 a constant of long diaries had 0.965 of its sampling error over eight seeds. In three of them the outer products miss a quarter of the variance, in a layer that they do not detect.
The norms measure that matrix's trace, so raising it to their value should allow 1.5. That has not been tried.

**The reference is now the exactly winsorized mean**, at the cap, or √2 times it in a heavy tail. The estimand counts a hidden distant resident for the cap, and the radial code for far less, which a plain sum of layers does not show.
Exact weights do, along one parameter. That took the worst synthetic coefficient from 83% to 90%, and narrowed the surveys' intervals by 2%.

## Where the gap to the limit lies

With 20,000 residents at epsilon 1, by specification. The oracle clips 80 residents with 70% of the budget. Factors are on the standard error.

| Part | `london_logit` | `mtc_small` | `canada_rich` | `swissmetro_rich` | Could it be removed? |
|---|---|---|---|---|---|
| The oracle's noise | 1.6 | 1.4 | 1.3 | 1.6 | |
| The scores' fraction of the budget | 57% | 42% | 48% | 58% | The search takes 8% to 22%, Hessians 12% to 22%, norms 8%, and the separation test up to 17% |
| Pooling rounds with different points and bases | 1.11 | 1.20 | 1.07 | 1.08 | Rising round weights gained 2% in error and 3% in width, within the noise of 216 fits |
| The fit's noise, after its weights shrink the outer layers | 1.4 | 1.9 | 2.0 | 1.6 | |
| The bias bound | 1.8 | 2.4 | 3.5 | 2.2 | The largest part. See below |
| The width with the exact Hessian, over the actual one | 1.02 | 0.94 | 0.68 | 0.94 | It changes no error: 2.73 against 2.74 |

So the width is the price of the rule that *every* coefficient covers. Each way to narrow the bias bound lies on about the same frontier:

| With the exponent -3 | Median width | Deficit | The worst coefficient |
|---|---|---|---|
| **As chosen** | 3.62 | 19 | 81% |
| The plain sum as the reference, as in all the rows below | 3.69 | 30 | 81% |
| A threshold of 1.5 | 3.46 | 32 | 79% |
| No measured bias beyond that of a light tail | 3.25 | 70 | 71% |
| A threshold of 1.5, and the larger of the bound and the measured bias, not both | 3.42 | 37 | 79% |
| That, with the knots' biases in quadrature | 3.07 | 79 | 73% |
| A cap aimed at 70 residents; at 100 (half of the squared bias, threshold 1) | 3.33; 3.06 | 43; 90 | 79%; 73% |

What remains near 80% errs to the other side. Where the fit keeps an axis short, as for `canada`'s 74 bus riders, it caps nobody along it and ends near the plain optimum, while the estimand caps them.
An allowance for the distance to a lower cap changed nothing, since the fit's own norms do not show those residents as extreme.

- **`canada_rich` is badly whitened.** Its scores have a variance of 6 to 13 along one axis, whose curvature lies in the Hessian's third and fourth layers: 4 standard deviations along that direction, but insignificant over all.
  Testing each layer along the preceding layers' leading eigenvector, and shortening axes in full, took its width from 8.9 to 8.2 and its convergence from 49 to 51 of 54. That was too little to keep.
- **`metro`'s bias bound is no longer its bottleneck.** With separate bounds for the variances, its fits are 1.12 from the pooled one at a width of 1.51, which is noise alone. Treating a layer of pure noise as incoherent took the capacity from 97 to 105 (18 fits on exact scores).
  Applied to every insignificant layer, that rule lowered a group of outliers' coverage to 84%, so it holds only at the end of a light tail.
  Letting the weights shrink the second layer, with the Jacobian's correction, gave 91: that layer is 17 standard deviations long even without the variances.
- **Not built: a smaller sensitivity.** Replacing a diary costs the *diameter* of the set of vectors, and the ball is a loose bound on it. Code words have no negative inner products, so (u, 1) ⊗ c(r) has the same diameter as u ⊗ c(r):
  the norms could have the scores' precision, three times their present one, for nothing. The outer products do not change with a score's sign, so up to half of the scores' budget is free for them too.
  That would return 12% of the budget and locate the cap, on which the bias bound depends. It needs a new argument for the quantized vectors, which nodes now clip to a ball.

## The result, and its price

On fresh seeds (from 971000), the 17 specifications have an error and width of 3.0 and 4.0 with 20,000 residents, and 1.5 and 2.1 with 200,000. Before, they had 3.1 and 3.4, and 1.6 and 1.9.
So covering the worst coefficient cost a sixth in width. That is more than the replays showed, probably because a measured bias also widens the correlated parameters. `plan`'s range then held only 81% of the fits, so its upper end rose.
A search of 30 variants on London's 5,891 households paid more: its median width rose from 1.9 to 3.5 (six seeds, with the plain sum as the reference).

**The estimand is now the weak part.** It caps all users of a rare mode, and their norms grow as the constant falls, so it lies far below the generating value. A fit keeps that axis short and caps none of them.
With 80 users among 20,000 residents, the interval covered the uncapped optimum in 57 of 57 fits, and the capped one in 31. A cap at one rank had that fault below k users; the power mean extends it to about 1.5 k.
I found this only in the last run, because my synthetic cases had outliers but no rare mode. The likely fix is to give the estimand's norm the fit's own floor on each coefficient's curvature,
which needs a definition of a coefficient's unit that `pooled` shares. In that synthetic case, a floor worth 300 users moves the estimand from 16 standard errors below the plain optimum to 2.6
(the geometric mean alone gives 9.6). A floor on the cap itself would bring back the hidden distant group.
