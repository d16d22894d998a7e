# A missing region far from everyone else biased a result

Fixed for `tabulate`, and open for fits and their analyses. **Found by** an independent model tester.

**How it showed.** A region of 2% had a mean three standard deviations above the others'. With its nodes down, the interval of the mean missed.
A weighted share missed too, if that region held all of the large weights, and a weighted count was half of the truth.

**Cause.** An outage's allowance is two standard deviations of the residents who are present.

**Fix for tables.** A table's values have a public range, and weights a maximum. The interval now holds the result for any values of the missing nodes'
residents within them (Manski's bounds), if their diaries have the mean length. Offline residents of present nodes keep the smaller allowance.

A tester then showed two gaps. With a filter, the region was assumed to pass it as seldom as others do, so a filtered table now measures the diaries' full length.
And a node with a history of absence is no outage, so one absent node may now always have any values in the range, and the maximum weight.

**Cost.** With 2% of 30,000 residents in an outage, at epsilon 2 (one seed), a mean of 3.5 had these interval widths:

| Statistic | Before | After |
|---|---|---|
| The mean in a range up to 200 | 0.36 | 4.3 |
| The mean in a range up to 25 | 0.12 | 0.54 |
| A share of 0.3, and that of a segment | 0.020, 0.098 | 0.025, 0.125 |

One absent node of that size costs a mean or an unweighted share the same. If 20 to 50 nodes are each absent 3% of the time, a tenth to over a quarter of the queries lack over 5%, and count as outages.

Allowing that node the maximum weight costs more. These are the widths for a share of 0.3 at epsilon 1, before and after, with lognormal weights of mean 1:

| Absent node's share | Maximum of 5 | Maximum of 20 |
|---|---|---|
| 2% | 0.028, 0.104 | 0.058, 0.43 |
| 0.5% | 0.014, 0.034 | 0.044, 0.137 |
| 0.1% | 0.011, 0.015 | 0.041, 0.060 |

**Still open for tables.** Several nodes in ordinary absence get the bound of one. With the bound for all, 3% churn would make every share's interval at least 0.03 wide in any consortium.
Nodes that fall silent together are an outage, and three given nodes that are each absent 3% of the time are absent by chance in 3 of 100,000 queries.

A tester also showed a miss if a node with 3% of the residents has diaries of 21 trips, and the others of 3. Assuming seven times the mean length covered that share, but widened
every such interval from 0.047 to 0.21, and still missed with 90 trips. A node's number of trips is secret, and 3% of the residents with 8,192 trips each would hold 99% of all trips.
So only an interval of nearly 0 to 1 is valid for any lengths, and only waiting helps.

**Why a fit has no such fix.** A log-likelihood has no useful range. Take two populations that differ only in the missing region. Every release is the same for
both, so an interval must hold both optima. A region of 2% whose times are fifty times the others', with the opposite effect, holds most of the information on
that coefficient, and takes it to near 0. So every interval in any outage would have to include 0. Only waiting is right for every region, which
`--outage-limit 0` does. As a default, it would stop every job of a large consortium, where some node is always absent.

**Rejected for forecasts.** The same bounds apply, but the range of a change of a share is -1 to 1. An outage of 2% would hide every change below two points, and the fit behind the forecast would still assume an ordinary region.

**Tests.** `test_mean_covers_a_region_that_is_far_from_all_other_residents`, and the two with weights in `tests/estimation/test_regional_absence.py`.
`test_fit_covers_a_region_that_is_far_from_all_other_residents`, `test_mean_covers_several_distant_nodes_in_ordinary_absence` and
`test_share_covers_a_missing_region_with_longer_diaries` are expected to fail.
