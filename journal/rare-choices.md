# The last failures of London's nest were a rare choice

## Problem

London's nested logit, with 5,891 households at epsilon 1.5, [spent its budget without converging](nest-coordinates.md) in 8 of 100 fits. The guesses were that the first estimation round
took too much of the budget, and that the search should filter its gradients. Both were wrong: these fits never get the large first round, and the plain logit failed as often (2 of 40).

In 7 of the 8, the failed parameter was the congestion charge's, which 111 driving households determine. Its optimum is -0.82, and those fits had measured between -1.6 and -2.5. It was left without any interval.

A search round tells nothing about that coefficient: its noise is 2 units. So the coefficient walks at random, and one side of the walk is a trap. Farther from zero the curvature falls, whitening lengthens the axis,
the drivers' scores move beyond the cap, and the clipped gradient points farther out still.

## Changes

| Change | Why |
|---|---|
| A move's prior has a mean toward zero, for a coefficient that few residents inform | It matters only where noise exceeds the gradient, and it chooses only where to measure |
| No axis of a linear coefficient is whitened beyond 7.5 times the noise in a count of residents | The search already had such a floor; the estimation had it only for rare attributes |
| A coefficient whose error is still 3/4 of a unit before the last two rounds gets the query for a one-sided interval, for about 2% of the budget | Only a separated one did |
| That query's path is at least 4 units long, so it can cross zero | A choice that is rare at zero too showed no loss on the way there: 2 of 32 synthetic fits had a limit, and now 31 |
| Such a coefficient takes another parameter's interval only above a correlation of 0.71, not 0.4 | Its gradient saturates within a unit, so the Newton step holds most of its effect on the others |

Cells are London's nest: converged; fits with an interval for every parameter; median width in sampling errors; largest error in standard errors.

| Variant | Seeds 0 to 99 | Seeds 1000 to 1199 |
|---|---|---|
| Before | 92; 93; 5.7; 3.3 | |
| The one-sided query alone (60 seeds) | 55; 60; 5.7; 3.3 | |
| Reversion of every coefficient, in the search alone | 95; 95; 5.3; 2.8 | |
| In the estimation alone | 98; 100; 4.7; 2.3 | 190; 199; 4.7; 3.8 |
| In both | 100; 100; 4.9; 2.9 | 195; 200; 4.5; **5.0** |
| In both, fading above a curvature of 0.15 per squared unit (chosen) | | 193; 199; 4.7; 3.5 |

The second column also has the other four changes. Reverting every coefficient looked best on the first seeds, but it held back the walking time, which a small cohort's search reaches last.

The floor first applied to every parameter that is no logarithm. On a nest parameter it turned the basis off the ridge, and one fit was 4.2 errors off. On a coefficient of -14 it hid that the probabilities were saturated.
So it excludes nests, and coefficients beyond 3 units.

With that, 160 fresh seeds gave 149; 158; 4.9; 3.4, and the intervals of the converged fits covered in 99.1% of cases. So the gain is in the intervals and their width, and hardly in convergence.
At the default precision, 20 of 20 fresh fits converged, for a median rho of 0.61 (epsilon 6.4).

The floor was not meant for London. A dummy with 120 choosers among 20,000 residents at epsilon 0.7, whose true coefficient is 0, had a median estimate of -0.75 and a standard error of 0.88 over 40 seeds: the same trap.
Reversion changed neither, at any strength. A floor of 3 times the noise gave -0.43 and 0.69, and one of 8 times gave -0.23 and 0.53.

## What remains

No early stop can remove the remaining failures, since they have the same diaries and budget as the other fits. They return every other parameter's interval, and nearly always a one-sided one for the charge.
Adding the clipping bias of hidden residents to the prior's covariance did not change the dummy's estimates.
