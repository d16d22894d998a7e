# The search

This entry describes the surrogate that [the present estimator](estimator.md) replaced.

Distance is the root mean square over parameters of (estimate - pooled estimate) / pooled clustered
standard error. Unless a line says otherwise, figures come from `benchmarks/accuracy/fits.py` on tuning
seeds 1 to 56, at epsilon 1. With 14 seeds a mean distance is good to about 10% and a coverage to
about 2 points. `docs/estimation.md` has the figures on other seeds. Clipping has
[its own entry](search-clipping.md). The sections before "Rare attributes" predate the radial code described there.

## The problem

The whole budget at epsilon 1 gives a sum a noise of 11.4 clip norms. With whitened slopes of norm
c times the square root of the parameter count, that is 0.42 c sampling standard errors for 6,000
residents and 8 parameters, 0.30 c for `town`, 0.18 c for `city` and 0.12 c for `metro`. So c must stay near
2, and most of the budget must go to slopes measured near the optimum. Yet whitening needs the
information matrix, standard errors need the curvature too, and both are noisier than the slopes.

## Plain annealing

`--proposer plain` takes the best of 63 random moves under the Metropolis rule, with moves that shrink
from one resident's standard error to the cohort's. It gives no standard errors. On seeds from 2000:

| Proposer | `small` | `town` | Iterations |
|---|---|---|---|
| Plain | 4.6 (3 seeds, worst 6.6) | 4.8 (1 seed) | 400 |
| Surrogate | 1.28 (40 seeds) | 0.77 (40 seeds) | 15 to 19 |

Plain annealing decides each step on 1/400 of the budget and keeps none of it. The surrogate averages all of it.

## One cohort for all candidates

`python -m benchmarks.accuracy.drift --seed N` starts best-of-63 search at the pooled estimate of
`small`, without privacy noise, with 3% of the residents offline. Mean distance over steps 51 to 100:

| Scoring | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| One cohort a step | 0.28 | 0.25 | 0.30 |
| A cohort per candidate, compared by mean log-likelihood | 3.00 | 3.08 | 1.71 |

On separate cohorts the difference between two candidates contains whole log-likelihoods of the
absent residents, and not just their differences, so the search mostly selects lucky cohorts.

## What each query measures

| Option | Result |
|---|---|
| 31 mirrored pairs a query (the first prototype) | Cannot cover 40 parameters in one query. It took 400 iterations for distance 0.58 at 400,000 residents, and diverged at 19,200 |
| One short one-sided probe per whitened axis, and the other candidates as long probes (chosen) | A full gradient, the full matrix of slope products and 22 curvatures in each query at 40 parameters. 15 to 25 iterations |
| Scoring twice to cancel simulation variance | Built, then removed. That variance is 0.0005 (`town`) to 0.004 (`city`) of the sampling variance at 16 draws, against 0.03 from absent residents |
| 256 draws on small populations | 85 s against about 3 s a fit, for no visible gain. More draws are now used only when the budget is ample |
| Probes 5 times shorter at a large epsilon | No change (0.014 standard errors on Swissmetro either way). The wrong guess was third derivatives; the cause was the bias correction |
| Slopes with only 1.5% of the budget in each calibration query | The matrices were measured up to 0.7 of a resident's standard error from the optimum. Raising it to 7%, and keeping those slopes in the final average, took `small` from 1.40 (worst 5.1) to 1.28 (worst 2.1), together with a step limit per logarithmic coordinate |

## Small populations diverged three times

| Cause | Fix | `small` before | After |
|---|---|---|---|
| Noise took an eigenvalue of either matrix near zero, the next probes were huge, and their surprise raised every filter gain | Believe only eigenvalues outside the noise's semicircle in full; soften negative changes; floor curvature eigenvalues at twice their posterior error; halve the radius after an overshoot | 105, 2 of 14 converged | 2.6 |
| The coordinate log(sd² + offset) had an offset 6 times too large. The information in sd² falls 160-fold between sd = 0.08 and 0.45 in `town`, because the longest diaries dominate near zero | Divide the offset by 6 | 2.6 | 1.16 |
| Shortening the probes of long-tailed axes also multiplied the noise in their products | Weight only the slopes block | 5.0 | 2.5 |
| The new block of tail counts asked for 44% of the budget and starved the others | A maximum share per block (with the bias correction) | 2.5 | 1.6 |

A wrong lead: one curvature looked 55% too low in four runs, and a clipping bias was sought for
it. The four runs shared a seed, and so their noise.

## Misspecified and wide models

A multinomial logit on 150-trip diaries with taste heterogeneity has directions in which the
curvature is a few percent of the information. With 34 parameters, 20,000 residents and epsilon 4:

| Change | Distance | Standard error / pooled, lowest to highest |
|---|---|---|
| Prior proportional to the information; each calibration takes a fifth of what is left | 1.9 to 2.3 | 0.34 to 4.4 |
| Spread the calibration's budget over the queries that it still needs | 0.75 (one seed) | 0.46 to 3.5 |
| Once the misfit is clear, regress around the last estimate instead | 0.67 to 1.15 | 0.47 to 2.9 |
| Also probe the three flattest directions, and scale prior variances with the dimension | 0.70 to 0.78 | 0.43 to 2.6 |

The lowest ratio is still open. Part of it may be real, since clipping evens out the weights of long
and short diaries; that was not separated.

Above 48 parameters a gradient takes several queries. Moving after each one diverged (distance over
200 at 119 parameters). Moving once per sweep was not enough: entry variances that suit 8 parameters
let in a spectral error of about 4. Scaling them by 8 / parameter count gave a root mean square z of
1.18 in 53 iterations (122 parameters, 8,000 residents, epsilon 15, one seed; the worst z was 5.6,
after which the calibration of such models was made three times longer).

## Duplicated columns

A column that is a multiple of another passes the model's structural check. The first rule, a variance
inflation above 1,000, looked right on two seeds, but 10 of 24 `town` fits ended as converged, up to 7
standard errors off: each query raised the inflation only about 1.4-fold, and the calibration stopped first.
Now an inflation above 15 is probed directly, six probes a query, and the calibration goes on while it
grows. It rises about 3.5-fold a query, and 24 of 24 name both parameters, in fewer iterations.

## Long runs

A gradient filter that widens on a 0.1% surprise forgets everything about five times in 5,000
queries. The threshold is now 6 standard deviations once the filter knows more than a query. An early
version had 5 times the default standard errors on a 5,000-iteration `town` fit; this is the likely
cause, though it was not isolated.

## Sums that fit nothing

Random sums made 37 of 120 planners overflow or meet a singular matrix. Bounding every matrix was
rejected, because the legitimate range spans many orders. A numerical error now ends the job as
not converged: 0 of 200.

## Rare attributes

A frame that whitens clipped products has no fixed point along an attribute that fewer than 1 / (2.2 p) of the
residents have: each query finds its holders clipped and lengthens the axis again. With 2% holders on `town`,
10 of 24 fits said "not identified" and the others had a root mean square z of 2.0.

| Change | Result |
|---|---|
| Wait until the frame stops shrinking; add the tail's information back | The holders' tail is at the noise level. The curvature collapsed, and with unclipped slopes the steps diverged (distance 50) |
| Shorten only the curvature probes | 22 of 24 on `town`, but 0 of 8 with 4 parameters, where the collapse is faster |
| Shorten the whole axis to the holders' scale, from the scale query's histogram (chosen) | 24 of 24, and 8 of 8 |
| Measure steps and tolerances in that metric too | A mode available to 3%: from 5 wrong fits in 40 (z up to 9.6) to none in 26. A tolerance of 0.2 of a resident's standard error had been 28 of the cohort's |
| A second scale query for the hidden histograms alone | A toll in cents for 3%: from 0 of 30 converged to 30 of 30. If it stays hidden, the parameter is not moved and is named |
| Scale every axis by the share of residents with usable trips | A filter that keeps 10%: from 4 of 30 to 26 of 26 |
| Keep the curvature along an overshooting step as a floor | A dummy that is 1 for 90%: from 12 of 26 to 25 of 26. At 97% a fit had "converged" with z = 23; now 16 of 26 converge, and the others say so |
| Raise an entry's variance when it misses its prediction | `two_alternatives` 1.17 to 1.28. Removed |

A lognormal coefficient that started 100 times too large converged with z up to 63, because a step at its cap
counted as near the optimum and the "misspecified" mode never ended. Both are fixed, and a warm start is capped.

## Wide models again

With 120 parameters, 19,000 residents and epsilon 4, four fits had distances of up to 45, and two said "converged". The
ridge between a constant and its alternative's dummies spans more axes than a random group of 40 holds, so the
curvature there stayed too high and the estimate crept.

| Change (one seed) | Distance at epsilon 4 | At epsilon 20 |
|---|---|---|
| Update once per sweep, from an average of sweeps instead of a Kalman filter | 4.3 | 1.2 |
| Group the axes by alternative in two sweeps of three | 2.0 | 0.4 |

At epsilon 4 the products' noise still exceeds the signal in the worst direction, so the verdict now calls such a
fit too noisy, and `plan` forecasts that. Giving the products up to four times their share where that is predicted
took 40 parameters on 19,000 residents at epsilon 1 from 0 of 12 converged to 12 of 12. An estimate that moves
more than its noise explains during the second half of the budget is reported as not converged.

That limit was first two of the final standard errors, and 6 of the 40 `rare_mode` fits on seeds 4000 to 4039 tripped it
while their estimates were fine. After that look it became 3.2. It changes verdicts only; seeds 5000 to 5039 then gave 39 of 40 converged.

## Feedback at a huge epsilon

Electricity, copied to 40,000 residents, diverged at epsilon 10^7 in 6 of 6 runs. Noise was below the error of the
one-sided differences, whose sign alternates. Each such surprise looked like an overshoot and raised the curvature,
which made the next correction of that error worse. Secant updates now need a step of three probe lengths, and the sweeps'
variance has a floor: 6 of 6 are within 0.004 standard errors.
