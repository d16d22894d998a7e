# Missing or undefined values selected a few residents without the count of 500

A documented limit. A fit with `x / (zone == 3)`, or with a column that 100 residents have, described only those residents.
So did a scenario or a screened term. The noise always applied.

**Cause.** Only a filter, a weight or an availability led to the count.

**Fix.** At submission, a fit is marked for the count if the dictionary lets one of its columns be missing, if it lacks a mode, or
if a column is in a divisor, a logarithm, a root, an exponential or a power. A forecast and a screened term already measure
whether they lose trips, and then count the residents who keep one.

**Not built.** Counting in every fit would also catch a term that overflows on purpose, but costs every job a query.

**Cost and limits.** One query and 0.5% of the budget, or 10% more if the count is near 500. A term such as `b * (zone == 3)` still
concerns few residents. Counting its nonzero values would not help: `b * ((zone == 3) + 1e-6 * x)` has them everywhere and gives
the same estimate. Nor would any test of a single term: the scores of `x` and of `x + (zone == 3)` both concern everyone, and their difference is the score of `zone == 3`.

**Tests.** `test_invalid_values_that_select_residents_need_the_minimum_count` and
`test_scenario_or_term_with_values_for_few_residents_is_withheld`. `test_term_that_concerns_few_residents_is_withheld` shows what remains.
