# Private predictions, elasticities and comparisons

## Choosing the bound

A share is a ratio of sums over trips. A resident's contribution grows with the diary, whose length
is private and very uneven, and the size of a scenario's effect is unknown beforehand. So a first
query spends about a fifth of the budget on one-hot histograms of the contributions' norms, in octaves.
The bound minimizes noise squared plus (skew x clipped excess) squared. Both blocks of a prediction
get one weight per resident, so a clipped diary counts as a shorter one in numerator and denominator.

The skew was chosen over 100 seeds at epsilon 1. Cells are bias / reported noise, with the root mean
square error in brackets. In the `correlated` population (8,000 residents) long diaries have higher
fares, so clipping must shift the share.

| Population, statistic | 0.15 | 0.3 | 0.6 | 1.0 |
|---|---|---|---|---|
| `town`, share | 0.01 (0.0032) | 0.02 (0.0045) | 0.03 (0.0063) | 0.04 (0.0087) |
| `correlated`, share | 0.66 (0.012) | 0.37 (0.015) | 0.21 (0.020) | 0.15 (0.026) |
| `correlated`, change | -0.80 (0.0013) | -0.33 (0.0015) | -0.07 (0.0019) | 0.04 (0.0025) |
| `heavy_travellers`, likelihood difference | -0.77 (25) | -0.38 (29) | -0.23 (41) | -0.20 (51) |
| `extreme_diaries`, likelihood difference | -6.4 (120) | -4.4 (110) | -2.8 (100) | -1.9 (99) |

0.15 has the least error, but only the noise is reported, so its intervals would be too narrow. 0.3
keeps the bias under half the noise in the first four rows. The last row is a miss at every setting:
20 residents hold a seventh of the trips, and 20 is below the histogram's noise.

The histogram's upper end was first extended through neighbouring bins above 2 standard deviations.
One seed in 100 then took false bins and had 5 times the noise. The threshold is now 3.

## The likelihood-ratio test

Private estimates are not maxima. Each fit's log-likelihood is low by 3 to 4 on `town`, give or take
1.5, which is the size of the test's critical value. A fit now reports that shortfall, and the
comparison adds it back and counts its variance as noise. With a true restriction (200 seeds, 6,000
residents, 5 against 6 parameters), the 5% test rejects 5.5% of the time, and 7.0% without the
correction. 200 seeds cannot separate those two; the correction was kept because the shortfalls
differ most when the fits have different budgets, which this case does not have.

With the outlier count (below), the first 200 seeds gave 7.0% and 9.5%, which looked like a regression.
1,000 seeds gave 4.0% and 5.8%, against 2.7% and 5.3% without the count.

## Draws

The first version gave comparisons 2^21 / cohort size draws, for fear of simulation noise in a sum
over thousands of residents. One comparison of 6,000 residents took about a minute of CPU. Measured
on 2,000 `town` residents, the fear was misplaced:

| Draws | Seconds | Simulation variance of one log-likelihood | Of the difference, with shared seeds |
|---|---|---|---|
| 16 | 0.4 | 1.2 | 0.045 |
| 64 | 1.8 | 0.09 | 0.003 |
| 256 | 6.7 | 0.016 | 0.0005 |

All analyses now use 2^18 / cohort size draws, from 16 to 512, and a comparison adds its measured
simulation variance to the reported noise.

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

## Diaries that no query can see

`extreme_diaries` understates a difference of 831 by 104, against a noise of 25. Its 20 long diaries
cannot be detected: even the whole budget of epsilon 1 gives a count a noise of 12. The options:

| Option | Result |
|---|---|
| A bound that covers 5,000 trips | Calculated: a noise of about 120 for every population, which also removes the test's power |
| A further query with a wide bound, used if it differs | Calculated: its noise is 9,500 / cohort size of the difference, so it helps only above 100,000 residents |
| A term in the reported noise (chosen) | The estimate and the tests are unchanged |

Long diaries scale the difference, so the term is relative: the noise of the outlier count (below)
times 200 mean diaries, over the cohort, and at most 10%. It vanishes with a large cohort or epsilon. The
cap is an assumption, chosen with this case in view; without it the noise would exceed the difference
in a small survey and hide its sign. Over 200 seeds, with each resident's values computed once:

| Population | Bias | Noise before | 95% coverage before | Noise now | Coverage now |
|---|---|---|---|---|---|
| `town` | -1 | 25 | 97.5% | 86 | 100% |
| `heavy_travellers` | -7 | 27 | 95% | 87 | 100% |
| `extreme_diaries` | -104 | 23 | 2% | 77 | 96% |

An ordinary population's noise is thus overstated three times. `clipped_difference` keeps the narrow one.

## Effects that concern a small group

The review found a worse case. A scenario or a dummy that concerns a few hundred of 20,000 residents
spreads them over five bins, each within the histogram's noise, and they were clipped to the others'
size. Three changes address it. The cells are the share of 100 seeds, at epsilon 1, within two reported
standard deviations of the exact value, before and after:

| Residents affected | Change of a share | Log-likelihood difference | Its exact value, and medians before and after |
|---|---|---|---|
| 100 | 52%, 99% | 0%, 7% | 27, 4, 4 |
| 200 | 39%, 97% | 0%, 38% | 52, 9, 12 |
| 300 | 24%, 94% | 1%, 75% | 87, 19, 61 |
| 600 | 76%, 99% | 80%, 92% | 170, 149, 152 |
| 2,000 | 93%, 99% | 98%, 100% | 640, 634, 632 |

1. A histogram that is all noise gives a default bound, not its highest bin. With 100 residents this took
   the share from 12 to 20 of 20 seeds.
2. If only a minority contributes, the skew rises towards 1, because nothing cancels its clipping. With
   300 residents: from 10 to 17 of 20. With 2,000 it costs 1.7 times the noise.
3. One count of the residents above twice the bound has the noise of one bin. While it is significant,
   the bound triples and is counted again. With 300 residents the comparison went from 0 to 14 of 20.
   Counting later at twice the bound stopped too early (2 of 20), and counting at the bound left a root
   mean square error of 1.9 times the noise in a scenario; at 0.7 times the bound it is 1.0.

The count adds a pass over the diaries and takes 8% of the remaining budget. On `town` the reported noise
rose by 6% for a comparison and 13 to 16% for shares and elasticities. One of 200 seeds had a false count
and 9 times the noise, which it reported. Comparisons for groups of 300 or fewer remain a miss. At epsilon 1
the fit of such a dummy did not converge (9 of 9 runs), so this takes a comparison with less budget than
its fits.

## Other findings of the review

- A resident with one trip that only one model could use added nothing to a comparison, without a
  warning. With long diaries and a few missing values that is nearly everyone. Both models now
  score the shared trips, and a private count gives a warning.
- Elasticities were central differences of 0.5%. Rounded values collect at a threshold such as
  `fare > 1`, where the difference is a jump divided by 0.01. Conditions now keep their recorded values.
