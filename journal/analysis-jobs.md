# Private predictions, elasticities and comparisons

## Choosing the bound

A share is a ratio of sums over trips. A resident's contribution grows with the diary, whose length
is private and very uneven, and the size of a scenario's effect is unknown beforehand. So a first
query spends a fifth of the budget on one-hot histograms of the contributions' norms, in octaves.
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
