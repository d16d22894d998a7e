# A missing region far from everyone else biased a result

Fixed for `tabulate`, and open for fits and their analyses. **Found by** an independent model tester.

**How it showed.** A region of 2% had a mean three standard deviations above the others'. With its nodes down, the interval of the mean missed.
A weighted share missed too, if that region held all of the large weights, and a weighted count was half of the truth.

**Cause.** An outage's allowance is two standard deviations of the residents who are present.

**Fix for tables.** A table's values have a public range, and weights a maximum. The interval now holds the result for any values of the missing nodes'
residents within them (Manski's bounds), if their diaries have the mean length. Offline residents of present nodes keep the smaller allowance.

A tester then showed two gaps. With a filter, the region was assumed to pass it as seldom as others do, so a filtered table now measures the diaries' full length.
And a node with a history of absence is no outage, so one absent node may now always have any values in the range. It keeps ordinary weights: with a maximum
of 10 times the mean, one node of 50 would add 0.16 to a share's interval in most jobs, by arithmetic.

**Cost.** With 2% of 30,000 residents in an outage, at epsilon 2 (one seed), a mean of 3.5 had these interval widths:

| Statistic | Before | After |
|---|---|---|
| The mean in a range up to 200 | 0.36 | 4.3 |
| The mean in a range up to 25 | 0.12 | 0.54 |
| A share of 0.3, and that of a segment | 0.020, 0.098 | 0.025, 0.125 |

One absent node of that size costs a mean or an unweighted share the same. If 20 to 50 nodes are each absent 3% of the time, a tenth to over a quarter of the queries lack over 5%, and count as outages.

**Why a fit has no such fix.** A log-likelihood has no useful range. Take two populations that differ only in the missing region. Every release is the same for
both, so an interval must hold both optima. A region of 2% whose times are fifty times the others', with the opposite effect, holds most of the information on
that coefficient, and takes it to near 0. So every interval in any outage would have to include 0. Only waiting is right for every region, which
`--outage-limit 0` does. As a default, it would stop every job of a large consortium, where some node is always absent.

**Rejected for forecasts.** The same bounds apply, but the range of a change of a share is -1 to 1. An outage of 2% would hide every change below two points, and the fit behind the forecast would still assume an ordinary region.

**Tests.** `test_mean_covers_a_region_that_is_far_from_all_other_residents`, and the two with weights in `tests/fit/test_regional_absence.py`.
`test_fit_covers_a_region_that_is_far_from_all_other_residents` is expected to fail.
