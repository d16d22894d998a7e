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

**Ordinary absence.** A single node that is often absent is no outage. If it holds half of a district, the replicates do not show that: at the optimum
the other node's scores add up to zero. Counting every absent node as an outage would, by arithmetic, widen an evenly spread filter's
intervals thirtyfold under ordinary churn. Instead one absent node, of share s, may hold h = s / f of a value's residents. It counts as an outage in
full from h = 1/2, and in proportion to h below that. The first attempt, 0.6 standard deviations in full from h = 1/4, missed two of the tests' eight cases.

In one process, a filter selected m of 50 nodes of 1,200 residents, whose means differ by 0.55 of the residents' standard deviation. One of those m
and one other node were absent. Cells show the misses of a share's interval in 40 seeds from 70000 at epsilon 1, and the largest error in standard errors.

| m | Before | After | Median width, after over before | The same for an evenly spread filter |
|---|---|---|---|---|
| 2 | 18, 8.0 | 0, 1.3 | 3.2 | 7.6 |
| 5 | 18, 7.3 | 3, 2.5 | 3.2 | 3.2 |
| 10 | 13, 4.6 | 7, 3.4 | 1.3 | 1.2 at m = 15 |

One of ten nodes is absent a quarter of the time, so the last row's misses are about 5% of such jobs. Fits (12 seeds) missed 2, 6 and 3 times before, and never after.
An evenly spread filter's fit was 10, 7 and 1.2 times wider at m = 2, 5 and 15 (worst 19). With 8 of 300 nodes of 200, the median was at most 1.2 (worst 2.9).

**Larger districts.** An independent model tester found that a district of a tenth of the residents got no allowance: its Hessians stay within the
near layers. With one of its five nodes frozen, its coefficient was 3.3 standard errors off. A fit now also uses the share of the residents who have each
attribute, which its ladders measure, and the error is 0.9. A dummy that is 1 for all but the district [needed another measure](bug-reference-group.md).

Considered: replicates of the flag for usable trips would show that a filter is evenly spread over the present nodes, and spare it that width.
They cannot show that the absent node is like them, as a university's is not for a filter on students.

**Tests.** `test_fit_covers_a_district_that_has_lost_half_of_its_residents` and the table's beside it, and
`test_coefficient_covers_a_district_with_a_tenth_of_the_residents`.
