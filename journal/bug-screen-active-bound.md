# `screen` treated a parameter at its bound as free

Found by an independent model tester. With a coefficient at its bound, terms got 0.26 for a refit's 0.35, and 10 of 18 intervals
missed it. Only a large epsilon gave the right value.

**Cause.** A parameter was held only if the distance from the unbounded maximum was large enough for a Newton step. That threshold
is of second order, but freeing the parameter changes the term to first order.

**Fix.** The last query holds every parameter that is at a bound. `active_bounds.py` then maximizes the quadratic log-likelihood
within the bounds, so a term that frees a parameter gets the free value, with the noise of the fit's score.

**Cost and limits.** Only such fits pay. In four cases with 20,000 residents, median standard errors were 0.9 to 1.15 times the
earlier ones at epsilon 3, and 0.9 to 1.7 times at epsilon 0.7. All 96 intervals covered the refit, where 73 did. On the
tester's survey, errors at epsilon 3 were 0.04 to 0.11 instead of 0.034 to 0.06, and 8 of 8 intervals covered. A bound that the
fit does not reach is still ignored, even if a refit would reach it.

**Test.** `test_term_has_the_refit_coefficient_with_a_parameter_at_a_bound`.
