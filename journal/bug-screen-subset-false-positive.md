# `screen` found significant effects for an irrelevant term that only some trips have

An independent model tester found it. A column was filled only for work trips, which favoured driving. Its term had a
true coefficient of 0, but got p < 0.001 in 13 of 20 jobs, and a larger epsilon did not help.

**Cause.** The score test removes the fit's errors to first order only. On the term's trips the fit was dozens of
standard errors from the maximum, so the second-order term and the Hessian's noise dominated the score.

**Fix.** For a term that omits trips, every Hessian query also measures the score of the fit's own parameters (`tasks/screen/base_scores.py`). If that
implies a bias above a quarter of the sampling error, the planner takes a damped Newton step and repeats the query, up to
six times. The remaining distance, and after a step its noise, widen the interval. If the bias still exceeds the error,
the term gets no value and no p-value, and a warning says why.

**Failed attempt.** Steps only after the first query left 17 of 20 jobs with weights near 0.001 without a value: that
query's clip bounds hid the score.

Taking steps for every term also repaired a fit whose diaries had changed, but cut the coverage of ordinary terms on two
real surveys from 95% and 97% to 89% and 88%. Clipped at the last detected norm, skewed scores have a mean even at the
maximum, so every job stepped away from it. The bound is now four times that norm, and
[every term takes steps](bug-screen-changed-diaries.md).

**Cost.** For a term that omits trips, the new blocks take about 11% of each Hessian query. Each step is one more query, for which nodes recompute
the Hessians.

**Tests.** `tests/tasks/test_screening_distant_fit.py`.
