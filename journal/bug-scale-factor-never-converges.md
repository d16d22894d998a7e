# `exp(mu) * (V)` and `(V) / scale` spent their budget

[Charts](nonlinear-charts.md) have since replaced the modules named here.

An independent model tester found that these spellings of a model in willingness-to-pay space failed in 5 of 5 fits, although `b * (V)` converged.

**Cause.** The scale counted as a parameter inside a function, so the other coefficients were not searched as products with it, and it started at a constant.

**Fix.** `scale_factors.py` gives the search a model in which the factor is a multiplier: a lognormal one without a variance, or the reciprocal. Nodes evaluate the model as written.
On London, 9 of 9 and 3 of 3 fits converged, at most 0.6 standard errors from `pooled`.

**Failed attempts.** Searching exp(mu) itself with a bound of 0: probes beyond the bound reversed every utility, in 1 of 3 fits. Then 4 of 9 fits were said to have the wrong sign,
because a small mu had drifted. Requiring a standard error above a third as well left 5 of 12 such fits at epsilon 1, as a second model tester found.
Without a variance, the drift no longer counts: 6 of 6 fits of the wrong sign were undetermined anyway.

**Test.** `tests/estimation/test_scale_factors.py`.

## A factor within noise of zero

The second tester also found that 10 of 17 converged fits of `b * exp(mu) * x` missed, where the factor was a third of its error. Only fits that stopped high converged, with an interval that is symmetric in mu.
Such a mu is now withheld above a standard error of a third: in 12 of 12 fits. The same limit for the scale of whole utilities would withhold most right fits, so that has about a half, and 11 of 12 converge.
