# A surplus over a wide lognormal cost coefficient was half its value, with too narrow an interval

Found by an independent model tester on London's survey, with a `sigma` of 4. The result was 5,000 for an exact 11,000, and an
interval held 48% of the values that the fit's covariance implied.

**Causes.** Most of the mean of 1 / b was in a few residents' rare draws, which were clipped. And the delta method is linear in
exp(sigma^2 / 2 - mu).

**Fix.** Half of the draws come from the density tilted by 1 / b, so that each draw's value is bounded
(`tasks/predict/lognormal_surplus.py`). The interval is extended by the skew of that exponential, in proportion to the surplus's
measured dependence on it. A cost that is a sum of coefficients is refused if a `sigma` exceeds 1.5, a limit that was estimated and not measured.

**Not used.** Tilting every draw would move the heavy tail to scenarios that change a price.

**Cost.** Such a job evaluates the model twice.

**Tests.** `test_surplus_over_a_wide_lognormal_coefficient_covers_the_fits_uncertainty` and the two after it.
