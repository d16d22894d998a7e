# The information test rejects true maxima of Box-Cox terms

Fixed by [charts](nonlinear-charts.md), with which London's case converged in 10 of 10 fits. Found by an independent model tester; a regression from 840798c.

**How it showed.** `b * boxcox(t_walk, p)` on London's survey (17,673 residents, epsilon 1) converged
in 17 of 17 fits at 840798c, all within 2.5 standard errors of an independent maximum. It now
converges in 2 of 11, with a standard error of p five times as large; at epsilon 3, in 7 of 8. A
power that is shared with a term whose coefficient is 0 failed in 5 of 10 fits on synthetic data, and
in 0 of 6 at 840798c. The failures spend the whole budget.

**Cause.** `_compute_curved_ratios` in `estimation/inference/information.py` confirms a ridge only if the ratio of its
outer products to the Hessian is above `min_information_ratio` within one standard error, and above
0.15 times the other axes' ratio by 2.5 standard errors. In-process fits, with the ratios logged:

| Case | Rejected | Ridge's ratio in rejected fits | Median of the other axes | Power |
|---|---|---|---|---|
| Shared power (true value 1) | 1 of 6 | 0.41; accepted fits had 0.55 to 0.84 | 0.95 | 1.02 |
| London, a similar model | 3 of 3 | 0.36, 0.51, 1.24 | 2.0 to 2.6 | 0.36 to 0.43 |

So this function rejects them. The shared power fails the first condition. On London even a ratio
of 1.24 is rejected, which only the second condition can do: the regression on the other axes must
have amplified the noise. The other axes' ratio of over 2 also multiplies the variance of fits that pass.

**Attempts.** [Passing inconclusive tests](bug-weak-term-costs-other-estimates.md#inconclusive-information-tests) admitted wrong fits. Lower limits would accept these fits, but they
are what rejects a search that stalled on a ridge, and there was no time to validate others against
those cases. A shared power in a model of 6 parameters did not show the bug (6 of 6 converged).

**Test.** `test_power_shared_with_a_zero_coefficient_converges`. No test shows
London's case, which needs the survey.
