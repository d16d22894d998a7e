# `pooled` took a dip for a bell curve

Found while comparing nonlinear terms with an independent maximum.

**Symptom.** `b * exp(-((age - m) / s) ** 2)`, with a peak at 35, converged to a dip at 68 in 2 of 4 fits, over 59 below the maximum.

**Cause.** The starts of `m` were multiples of the median age, of either sign, so few lay among the ages.

**Fix.** Up to five more starts make each such sum zero at a quantile of the trips. No finite set of starts can rule out every local
maximum. **Cost.** Up to 30 starts instead of 25.

**Test.** `test_bell_curve_of_age_is_not_taken_for_a_dip_elsewhere`.
