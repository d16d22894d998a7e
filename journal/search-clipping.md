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

## Options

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

## Still open

A lognormal sigma that few residents inform (`two_alternatives`) has a skewed error: when noise raises
it, its standard error falls. Its own interval covers 71% (tuning seeds) to 82% of the time. Scaling its correction
by 0, 0.25 or 0.5 made no difference. A profile interval would need queries away from the optimum.

Intervals on `small` are about 10% too wide (coverage 96% to 99% in three sets of 40 seeds). Probably
its tail counts are all noise, so that the prior's whole spread enters the variance.
