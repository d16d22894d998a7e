# A mean missed extreme values in long diaries

Superseded by `analysis-estimands.md`, whose tests are in `tests/tasks/test_caps.py`.

Confirmed by an independent model tester. Of 20,000 residents with 8 trips, 12 had 100 trips of 200 km instead. The true mean was
4.9, and every interval at epsilon 1 ended near 4.1. With 60 such residents the truth was 10.6, and intervals ended near 4.8.

**Cause.** The outliers' word counts a resident for at most 1.5 mean diaries. The upper layers show such a group only from about
100 residents, because a detection there must be nearly certain.

**Partial fix.** If the word stands out by two standard deviations, and a knot beyond that range by p = 0.01 over all of the job's ratios and knots, the interval reaches
the sum at the next knot. The value does not change, nor did any median width on four real surveys.

| Residents, and their trips | 12, 100 | 30, 100 | 60, 30 | 60, 100 | 80, 100 |
|---|---|---|---|---|---|
| Intervals of 20 that cover, before | 0 | 0 | 3 | 2 | 9 |
| With p = 0.01 for each knot | 0 | 1 | 12 | 15 | 18 |
| After | not run | 1 | 5 | 11 | 17 |

**A regression on the way.** With p = 0.01 for each knot, ordinary outliers in any ratio let noise widen others. The worked example's test failed once,
with a change of a share of 0.036 in an interval from -1 to 0.04. `test_ordinary_outliers_give_none_of_many_means_the_margin_of_long_diaries` shows it.

A tester then showed that this correction hid 100 such residents in a job of 12 means (3 of 15 intervals covered). Omitting it if the job has
detected long diaries covered only 9 of 20 on other seeds, although 13 had detected them. Now, if a job detects long diaries and the word stands out, a table lets their
excess trips have any value in the range. 15 of 20 cover. The job's 11 ordinary means then have a median width of 76 instead of 2.2, in a range of 200. Long diaries
with ordinary values change nothing. At epsilon 1 only 3 of 20 jobs detect the diaries, and 3 cover. The test is
`test_one_of_many_means_allows_for_extreme_values_in_detected_long_diaries`.

**Failed attempt.** Raising the word's range covers the small groups, but widens every mean. Without any such resident, the
interval of a mean of 3.47 was 3.45 to 3.96. It became 3.1 to 9.5 for diaries of up to 12.5 mean lengths, and 0 to 100 for up to 200.
Changes of shares, appraisals and elasticities use the same word.

**Why no method does much better.** At epsilon 1, even a job's whole budget separates two cohorts that differ in one resident by only about 0.2
standard deviations. One diary of 8,192 trips at 200 km moves this mean from 3.5 to 13. So an interval that covers 95% with
that resident must reach 13 in over 90% of the jobs without. A narrow interval needs a public limit on a diary's length, or
a mean in which long diaries count less.

**Test.** `test_mean_allows_for_extreme_values_in_long_diaries`, whose case of 12 residents still fails.
