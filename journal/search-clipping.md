# Clipping bias

Units and seeds are as in [the search](search.md).

## The problem

The slope of a standard deviation has one long tail, so clipping pulls the estimate down. From exact
per-resident slopes at the generating values, the bias in standard errors (root mean square / worst
parameter), for one bound on the root mean square of the whitened slopes:

| Bound | `small` | `town` | `rare_mode` | `city` |
|---|---|---|---|---|
| 1.5 | 0.83 / 1.6 | 1.12 / 2.4 | 1.44 / 3.7 | 0.41 / 1.4 |
| 2 | 0.23 / 0.46 | 0.33 / 0.80 | 0.81 / 2.5 | 0.07 / 0.36 |
| 3 | 0.02 / 0.04 | 0.02 / 0.07 | 0.36 / 1.2 | 0.00 / 0.03 |

In a real fit it is worse. The whitening comes from clipped products, which keep only 19% of the
information on a rare mode's standard deviation, and the tail lengthens as the estimate falls. With one bound for all axes,
`rare_mode` was 6.3 standard errors low with 86% coverage, and `two_alternatives` had 84%.

## The first design: one bound per axis

| Option | Result |
|---|---|
| Weight down diaries above 3.5 times the typical length (no bias, since it ignores the choices) | Moves the estimate 0.13 (`town`) to 0.37 (`extreme_diaries`) from the pooled one and hardly shortens the tail. Removed |
| Subtract the clipped slope's expectation under the model, by simulating choices | Not built. It needs a second design and likelihood pass per query, and a sensitivity matrix that is itself all tail |
| Measure the clipped excess directly | By calculation, 3% of the budget gives a noise as large as the bias |
| Shorten axes on which most residents' slopes are near zero | Misses lognormal sigmas, whose bulk looks normal, and the collapsed whitening hides rare modes. Removed |
| Count extreme slopes per axis and sign, and give each axis its own reach (chosen) | The best reach followed the count beyond 5 closely in seven populations. Those counts (100 to 400) have a noise of about 60, so they update a prior instead of being used raw |

The chosen option, change by change, as distance and coverage:

| Change | `rare_mode` | `two_alternatives` |
|---|---|---|
| One bound | 2.48, 86% | 1.55, 84% |
| Reach per axis | 3.78, 85% | 1.29, 89% |
| A floor under standard deviations during the approach, and noise-dependent damping of logarithmic coordinates | 1.26, 92% | 1.35, 91% |
| Correct the gradient by the expected bias; discount the curvature | 1.33, 89% | 1.17, 92% |
| Precise slopes during the calibration | 1.43, 90% | 0.98, 94% |
| A longer prior tail where the information per resident is low | 1.04, 96% | 1.82, 89% |
| A milder prior, and half the correction | 1.46, 93% | 1.29, 92% |
| The whole correction for normal standard deviations (28 seeds) | 93.5% | not run |
| Whitening that confines a standard deviation to its own axis (28 seeds). Removed | 92.9% | 89.8% |
| Extra variance along the ridge between a weak standard deviation and its mean (28 seeds) | 97.0% | 91.8% |
| More of it for a lognormal sigma (56 seeds) | not run | 92.3% |

The last change followed a look at seeds 2000 to 2039, where `two_alternatives` had 88.6% before it
and 92.5% after. Seeds 3000 to 3039, used once, gave 93.9%.

The ridge variance answers a defect that the overall coverage hid: the rare mode's constant was covered in
half the fits. Its errors correlate about -0.95 with those of its standard deviation, but the clipped
matrices said -0.15 (exact slopes: -0.69).

A flat floor of 3% in the tail prior cost `small` a distance of 0.2, because 6,000 residents cannot
rule out a huge tail. It is now 0.3%.

At a very large epsilon the correction itself was the error: the family of tails has no largest
slope, and 0.1 imagined residents moved Swissmetro by 0.014 standard errors. No whitened slope can exceed
the square root of the cohort size. Capping the reach there gives 0.002.

Two defects remained. A lognormal sigma that few residents inform (`two_alternatives`) was covered 71% to 82%
of the time, and intervals on `small` were about 10% too wide (coverage 96% to 99%).

## Real data broke it

All of that was tuned on synthetic populations, and the surveys had only been fitted at a huge epsilon. So I
resampled the surveys' respondents to 10,000 or 20,000 and fitted at epsilon 1. Every fit said "converged".

| Model | Distance | Coverage | Worst parameter's bias, in standard errors |
|---|---|---|---|
| Swissmetro, multinomial (S1) | 5.7 | 1% | 8.0 |
| Swissmetro, 1 random coefficient (S2) | 5.0 | 56% | 10.0 |
| Swissmetro, 3 random coefficients (S3) | 2.5 | 69% | 4.6 |
| Electricity (E1, E2) | 0.7, 0.9 | 100%, 97% | 0.2, 1.4 |

In S1, 1% of the residents have whitened slopes of norm 15 to 80, nearly all in one direction. The counts that
were to reveal them had 3% of the budget and a noise of 60 residents. A multinomial logit on `town` was also
biased, by about one standard error in every parameter.

## The second design: a radial code

| Option | Result |
|---|---|
| Disjoint slots by norm, each with the whole budget | By calculation 1.4 to 1.6 standard errors of noise on `small`, against 1.2 for clipping: a resident just past the bound leaves the main slot, so the next one must be used in full |
| Correct the bias by simulating choices under the model | Not built. It removes only the tail that the model predicts, and Swissmetro's is not that |
| Overlapping code words at knots of the norm (chosen) | About 7% more noise than clipping at twice the bound, by calculation. The tail is measured with the slopes' whole budget, at a noise of 14 residents |

The far words are too noisy to take at face value, so `tails.py` has a posterior over envelopes. I fitted its
constants offline, by an evolution strategy on exact slopes at the pooled estimate: 24 cases, 1 to 4 seeds each, with a
loss of log interval width, squared z, distance and the worst parameter's z. **The surveys were among these cases, so
their figures are not out of sample.** Distance and root mean square z of the gradient alone:

| Case | Clipped at 2 | First guess of the prior | Fitted prior |
|---|---|---|---|
| `small` | 0.93, 1.11 | 1.14, 1.02 | 0.97, 0.95 |
| `town` | 0.74, 1.07 | 0.83, 0.94 | 0.75, 0.97 |
| `city` | 0.48, 1.00 | | 0.43, 0.98 |
| `two_alternatives` | 1.96, 2.48 | 1.13, 0.95 | 1.10, 0.91 |
| `rare_mode` | 1.91, 2.92 | 0.99, 0.90 | 0.92, 0.85 |
| S1 | 5.13, 9.07 | 3.16, 2.25 | 2.50, 1.18 |
| S2 | 3.92, 7.07 | 2.09, 1.23 | 1.65, 0.87 |

Changes in whole fits, on tuning seeds (24 or 48, so a distance is good to about 7%):

| Change | Effect |
|---|---|
| The code and the posterior, in place of the reaches, the counts and the ridge variance | S1 5.7 to 2.5, S2 5.0 to 2.3, `small` 1.3 to 1.0, `two_alternatives` 1.25 to 1.0 |
| A prior floor of one resident in every layer | Intervals on `small` 2.7 times the pooled ones, because of the farthest knot. Removed |
| Raise a weak variance's offset after the approach, so that its coordinate is nearly linear | The worst root mean square z of `two_alternatives` from 1.68 to 1.18. An early guess was bias; the cause was that the information in log variance doubles across the interval |
| Scale the bound with the share of large slopes | Multinomial logit on `town` 1.37 to 1.04 (with the row above). An exponent of 0.5 made light tails worse |
| Longer prior tails where the curvature is below the information | Worst coverage of a `town` model with omitted random coefficients from 71% to 81%. E1's intervals grew to 1.8 times the pooled ones until this also required many large slopes |
| An exponential prior on the tail's variance, against chance fluctuations in far words | S1's coverage from 87% to 76%. Replaced by a prior that is flat up to about 40 times the bulk's variance |
| Measure beyond the optimum, to pull the mean of the centres onto it | Worse everywhere (`small`'s worst distance 11.7). Removed |
| Add a two-sided tail back to the frame | No measurable effect once rare attributes had short axes. Removed |
| Add a standard deviation's tail back to the frame | `two_alternatives` 1.12 to 1.00. At 1.5 times that, `rare_mode`'s constant was covered 63% of the time |
| Add part of a standard deviation's tail variance to its mean's | `rare_mode`'s constant from 75% to 94% |
| Drop a seventh knot at 50 | 17% fewer words; S1's coverage from 87% to 82%, within the measurement's error |

## What it costs, and what is still open

- A refinement query has 10 words per parameter instead of 1, and the planner takes about 10 ms longer.
  On one 32-core machine, alternating with the first design, `metro` took 72, 64 and 68 s against 68, 66 and 64 s: 22 steps
  instead of 24, refinement steps of 1.7 s instead of 1.0, and 41.6 GiB instead of 37.1. The distance rose from 0.26 (one seed) to
  0.33 (two others) on `metro`, and from 0.45 to 0.54 on `city`.
- Intervals vary from fit to fit. A chance fluctuation in a far word makes about 1 in 100 twice as
  wide as usual or more, and the widest seen on `small` was 18 times the pooled one. The first design's widths were steadier, and wrong.
- A few dozen outliers are at the noise level at epsilon 1, whatever the code. With 2% of `town` always walking, the
  walk constant's interval covered the pooled fit's target about half of the time, without a warning.
