# An outage was measured against all residents

**Found by** an independent model tester.

**How it showed.** A filter selected 1,600 of 81,600 residents, on two nodes. With one of them stopped, fits converged with a coverage of 99%,
no warning, and errors of 4.9 to 5.7 standard errors.

**Cause.** The allowance was the missing share m of all residents times their standard deviation. If a fraction f holds the information, the
outage can hold m / f of it, and the error is 1 / sqrt(f) times larger.

**Fix.** `NodeAbsence` takes f for each value. A fit uses the smaller of the share with usable trips and, for each parameter, the inverse of
the mean norm in the far layers of the Hessian, which shows regional attributes and large weights. A table or prediction uses its segment's
share of the trips, and a rare class's own share. Comparisons and score tests use the first two moments of the residents' values. The allowance itself rose from 0.6 to
1 standard deviation, so that an interval covers a region two away. A result whose intervals this widens has a warning at any share.

With 600 of a district's 1,300 residents missing from 30,000, in one process (one seed), the worst error in standard errors was:

| The district has | Before | After |
|---|---|---|
| The filter | 3.1 | 0.3 |
| A weight of 50 | 6.1 | 1.1 |
| Its own constant | 2.9 | 0.3 |

**Cost.** Those intervals are 5 to 10 times wider than before. An evenly spread filter or segment pays the same in an outage.

**What remains.** A single node that is often absent is no outage. If it holds half of a district, the replicates do not show that: at the optimum
the other node's scores add up to zero. Counting every absent node as an outage of a small f would, by arithmetic, widen an evenly spread filter's
intervals thirtyfold under ordinary churn. Not tried: replicates of the flag for usable trips, which would tell the two cases apart.

**Tests.** `test_fit_covers_a_district_that_has_lost_half_of_its_residents` and the table's beside it.
