# A weighted `calibrate` withheld reachable targets after the charge

Partly fixed. Found when measuring the cost of the fix in bug-calibrate-weighted-reachability.md.

**How it showed.** With an unused maximum weight of 100, a target of 50% for an availability of 80% got a model in 5 of 20 jobs at epsilon 1.

**Cause.** The margins for large weights come from one cheap word for all ratios, and are far wider than one test needs.

**Fix.** If those margins prevent a confirmation after the first part of the main query, up to two queries measure the weight of the
available trips minus the target's, for each doubtful set of modes (`target_slack.py`). If they fail too, the job stops and keeps the rest of its budget.
The cells are the models in 20 jobs of 10,000 residents at epsilon 0.5, 1 and 2. The first two targets are unreachable.

| Weights, and their maximum | Availability, target | Margins alone | Now | Median standard error at epsilon 1 |
|---|---|---|---|---|
| 40 of 50; 50 | 67%, 74% | 0, 0, 0 | 0, 0, 0 | |
| 10 of 100; 100 | 73%, 76% | 0, 0, 0 | 0, 0, 0 | |
| Lognormal, 20,000 residents; 10 | 80%, 70% | 19, 20, 20 | 19, 20, 20 | 0.17 |
| All 1; 20 | 80%, 65% | 12, 20, 20 | 18, 20, 20 | 0.43 |
| All 1; 100 | 80%, 50% | 0, 5, 20 | 14, 20, 20 | 1.8 |
| 100 of 5; 5 | 77%, 70% | 7, 10, 19 | 10, 13, 19 | 0.46 |
| 100 of 5; 50 | 77%, 70% | 0, 0, 4 | 2, 5, 12 | 2.7 |

**Cost.** The two queries take up to 72% of the last query's budget, so that standard error is 1.8 instead of 1.1 with a maximum of 100.
Like the margins, the test assumes that diaries with large weights are not much longer than the others. With 15 weights of 50, one of them
on a diary of nine times the mean length, a target 0.3 points above the availability got a model in 3 of 40 jobs at epsilon 1, and 12 of 40 at epsilon 4.
The margins alone gave 0 and 4. `test_target_that_a_long_diary_with_a_large_weight_makes_unreachable_is_withheld` is expected to fail.
No test can exclude such a resident. One diary of 8,192 trips with a weight of 50 and no car makes any target above 9% unreachable in that cohort, and the whole budget at epsilon 4
separates cohorts that differ in one resident by 0.73 standard deviations. A test that accepts 5% of the jobs with that resident accepts at most 18% without.

**Still open.** A target 7 points below the availability, under a maximum of 50, gets a model in 5 of 20 jobs at epsilon 1. Twenty more residents
with that weight would make it unreachable, and a test that tells the two populations apart takes about the whole budget.
Accepting such a target would be worse: the adjustment then has a standard error of 1.7 or more, so the budget buys little, and the model may not exist.

**Tests.** `test_reachable_target_gets_a_model_under_an_unused_weight_cap`, whose last case is expected to fail, and `test_target_that_large_weights_make_unreachable_keeps_part_of_the_budget`.

**A gap.** An independent model tester had 10 of 70 jobs fail on real nodes. A target that the first measurement confirmed at 1.96 standard deviations,
but not at 4, skipped the direct test and could fail the final check. It now takes that test. Of 60 simulated jobs, 2 fail instead of 5.
`test_target_that_is_barely_confirmed_at_first_is_tested_directly` has the other three.

Those two are the direct test's ordinary misses: that slack is four standard deviations of its noise, and 14 of 700 jobs fail. Two attempts left
`test_distant_target_always_gets_a_model_under_an_unused_weight_cap` open:

- A third query saved 5 of 9 failures, with standard errors of 2.7 to 4.7, and spent the budget that an unreachable target should keep.
- With 15% of the main query in its first part instead of 35%, 10 of 900 jobs still failed, including 10 of the 600 on new seeds. The target near its limit got 25 models of 100 instead of 18.
