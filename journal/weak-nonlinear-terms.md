# Nonlinear terms that are small beside the search's tolerance

## Problem

[Charts](nonlinear-charts.md) left three failures. London's `cost * walking_minutes ** p` converged in 4 of 10 fits. A logistic curve whose maximum is at infinity was once
converged and 5.1 standard errors off. A term without an effect left no parameter an interval in 1 of 8 fits. The London fits below have 29,455 households at epsilon 2.

## What was wrong

The guess was that the reference trips' columns are independent. Real rows in their place converged in 15 of 15 fits, but so did independent synthetic columns with 1.5 times the spread.
The cause was the support. The typical values gave walking time a spread of 0.55 to 0.7 in its logarithm, for a true 0.96, so the rows began at 14 minutes. At p = -1.8, half of the information lies below that.

Widening alone made converged fits 10 to 1,800 errors off. A plain NumPy Fisher information, computed at every point that a fit measured, showed four further causes:

| Cause | Evidence | Change |
|---|---|---|
| A resident's Hessian holds their score times the surface's curvature. That part was 10 to 20 times the information, and clipping it biased the mean | The measured standard deviation of p from one resident was 20 to 70, for a true 8. Whitening then lengthened the axis, which clipped more | An axis is shortened until the curvature along it is 2 |
| The weights could not fall far enough to ignore extreme rows | The chart's information was centred on 0.5 km, for a true 2.5. The ridge became a spiral, and p moved 0.04 in a round | A row's weight starts at, and is limited by, the inverse of its leverage |
| The search ends within a whitened 0.8 of the optimum, and the whole term has the size 0.26 | The estimation began 2 radians from the maximum, approached it from one side, and ended short | Further rounds until the shape stops turning; moves of at most 0.5 radians; an inner member counts as a logarithm when rounds are pooled |
| The linear search was as rough | A constant of -1.0 for a true -1.9 made a null bell curve look like one of size 0.31 | A weak term gets a precise linear search |

Without the first, third and fourth changes in turn, on 20 seeds each of walking time and of distance, in a close variant of the final code:

| Variant | Converged | Largest error |
|---|---|---|
| All changes | 39 of 40 | 2.3 |
| No widening | 18 | 4.7 |
| No shortened axes | 35 | 15.9 |
| No leverage in the weights | 40 | 10.5 |
| No further rounds | 39 | 6.2 |
| Inner members pooled as linear ones | 36 | 2.7 |

The last five rows also had the second calibration step below, with which all changes gave 39 of 40 and one error of 25 in b.

## Options that were dropped

| Option | Result |
|---|---|
| Converting all earlier measurements exactly to a new chart in every round | 27 of 30 against 25, but a largest error of 17 against 5 |
| A second calibration step on the terms' own block of the Hessian | Nearer the Fisher information, but it followed the clipped Hessian's bias: see above |
| 36 calibration steps instead of 12 | 43 of 50 against 47 |
| Measuring turns with equal leverages too | No gain, and the steps became too short |
| Treating an inner member as a rare attribute | 31 of 40 against 35 |
| Widening every column | A cost with a spread of 2.2 made the first unit 8 times too long. A factor outside a function acts as a weight anyway |

## Terms too weak to chart

The scan's 31 slopes are smoothed by the correlations of their shapes, and the best is tested up to four times, which lowered the smallest detected size from about 0.11 to 0.06.
A bell curve of size 0.08 passed that test, and 3 of 15 fits then ended without any interval, while others converged at a trough. So a term must also be 6 expected errors
large after its search, or 16 with several inner members. Otherwise its shape is held.

A held shape biased a time coefficient by 4.5 errors when the term was real. An undetected size is within 3.5 errors of 0, and a parameter may take up about half of it, so the other errors are multiplied by 1.42.

## A maximum at infinity

An estimate that stops short of the surface's edge leaves the correlated linear parameters short too, by up to 4.1 errors. Their covariance now includes the shift to the best point of the surface.

## A peak for a trough

A peak at age 35 and a trough at 66 fit almost equally. With a whitened size near 0.2, about a third of the fits converged at the trough, up to 30 errors off. There were four causes.

| Cause | Change |
|---|---|
| A rival had to be significant in the scan, which a weak term never is | The scan only excludes rivals |
| The chain that discards rivals of the search's own basin solved for the outer member, and so jumped through 0 | It keeps the sign, and never discards a rival of the other sign that has the steeper slope |
| The ordinary search's long axes hid the rival's shape | The rival gets the refinement's rounds |
| After those few rounds, the noise in the other parameters cost the rival 0.02, for a true difference under 0.01 | The rival is also compared with the first chain's other parameters |

## A null term that passed the test

A chart needs a term of some size, so a smaller one is enlarged to 0.15. The scan then removed that term with another chart's weights, which left the constant off. Its gradient passed for a slope of up to 0.19 in 6 of 30 fits of
a null `b * (age + m) ** k`. A second query along the step confirmed the gain, which ruled out a wrong step length. The scan now starts from the linear search's own optimum, and none of the 30 passes.

## A typical value at the column's maximum

One bell curve in about 150 ended without any interval. Its typical age had been measured as 79.7 in a range that ends at 80, so half of the reference trips were clipped to 80, and a narrow peak there was the most regular start.
A measured median is now at most two thirds of the way to the maximum.

## A null term that was searched all the same

A null `b * (age + m) ** k` still passed its test in 2 of 60 fits. The search then found a shape that is large only on the reference trips, such as a pole beside the youngest age, and the other constants lost their intervals.
So after its search, a term that began as a weak one must gain half of what its least size would, against the linear search's optimum without it. Otherwise the fit starts again from that optimum, with the shape held.
That repaired one of the two. In the other, the linear search had ended so far from its optimum that the term's constant part had a real gain.

On fresh seeds, the cause of what remains was the typical age. Without a range in the dictionary it was measured as 90 to 1,900 for a true 49 in the 3 of 60 fits that failed, so a nearly constant term was large on the reference trips.
With a range of 0 to 110, all of 90 fits held the shape, and gave the other parameters their intervals.
