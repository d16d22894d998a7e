# A group of outliers moved the optimum without a warning

Earlier accuracy runs had recorded it for a few residents. Varying their number showed that it also broke the narrower promise, for the capped estimate.

**Symptom.** In a binary logit of 6,000 residents at epsilon 1, 90 residents always pay a cost of 40 standard deviations. That exceeds the 60 who are capped,
so the capped cost coefficient is 0.04. Four of six fits reported -0.50 ± 0.03 as converged, without a warning.

**Cause.** Each layer of the scores was tested on its own, at a level that falls with its distance. But a resident's code word spans several layers,
and the largest holds at most 0.71 of it.

**Fix.** `MeanEstimate.find_far_group` projects the undetected layers on each knot's code word. A significant group adds its whole Newton step to the standard errors, and raises the
warning `sensitive to a few extreme residents`. Of eight fits, 4 were then wrong without a warning for 60 outliers, 3 for 70, 1 for 80, and none for 90 or 110.
It found no group in 400 fits of real surveys, rare modes and random mixed logits.

**Cost.** With such a group, most intervals are too wide to use. The outliers must be filtered out.

## A few residents cannot be noticed

In that logit, 1, 3 and 10 such residents move the uncapped optimum by 2.9, 8.7 and 27 sampling standard errors. One with a larger cost moves it as far as ten.
Let E be the event that a fit warns, or that its interval reaches that optimum. A fit at epsilon 1 is rho-zCDP with rho = 0.0202, so replacing k diaries changes its output by a Rényi divergence of at most
alpha k² rho (Bun and Steinke 2016). If E has the probability 0.95 with the outliers, Hölder's inequality at the best alpha gives it at least

    exp(-(k sqrt(rho) + sqrt(-log 0.95))²)

without them: 87% for one resident, 65% for three and 7% for ten. So any method that is right with one extreme resident warns, or has a useless interval, in 87% of fits of clean data.
With Gaussian noise the figure for ten is 36%, even if the whole budget only counts them.

Between about 25 and 80 residents, a count with a large part of the budget could notice them. It takes 15% of every fit's budget to reach 60.

**Tried: a count only on suspicion.** Before the last rounds, the test of a code word at a level of 10% would trigger a count with 19% of the budget. The trigger was run in 40 fits each, and the count's noise was simulated:

| Outliers | 0 | 25 | 40 | 60 | 80 |
|---|---|---|---|---|---|
| Warned now | 0 | 0 | 4 | 14 | 36 |
| Triggered | 5 | 6 | 16 | 37 | 39 |
| Warned with the count | 0 | 1 | 7 | 37 | 40 |

It would move the limit from 80 to about 60, and do little below. It takes three quarters of the last rounds' budget from an eighth of clean fits, with unmeasured effects on their convergence, so it was not adopted.

**Failed attempt.** On Swissmetro, where a few respondents are copied 27 times each, a larger allowance along the undetected tail lengthened the median interval by 22% to 49%.
The worst coefficient then covered the uncapped optimum in 5 of 6 and 3 of 5 fits, against 2 and 3.

**Tests.** `test_interval_allows_for_a_group_of_outliers_that_no_single_layer_shows`, and `test_interval_covers_the_uncapped_optimum_with_ten_extreme_residents` for what remains.
