# A weak nest or nonlinear term cost every other estimate

[Charts](nonlinear-charts.md) have since replaced the modules named here.

Earlier accuracy runs had recorded it. If such a term failed, the fit had spent its budget, and no parameter had a standard error.

**Fix.** `partial_results.py` keeps the parameters that can take no part in the term's ridge and are nearly uncorrelated with those that can, and widens them. These fits had no usable parameter before:

| Case | Fits | Now partial | Their parameters | Largest error |
|---|---|---|---|---|
| A nest on Optima | 5 | 5 | 29 | 2.3 |
| Two nests on MTC | 6 | 3 | 36 | 2.0 |
| London, a power of the cost or of the distance | 14 | 14 | 96 | 1.0 |
| A power or a decay beside a linear term | 44 | 37 | 72 | 1.3 |
| Measured ridges | 24 | 0 | | |
| Random nonlinear models of 3,000 residents, at epsilon 0.5 to 1 | 134 | 39 | 45 | 2.3 |

The rule was chosen on the first five rows. With new seeds, 172 of 194 failed fits of the first four kinds had usable parameters, against 15. Of their 693 intervals 4 missed, by at most 3.5 standard errors.

**Failed attempts.** Correlation with the inner parameter alone kept a linear term of the same attribute, 5.7 standard errors off at a correlation of 0.07.
With starts on the wrong branch and 300,000 residents, 3 of 10 partial fits were 3.8 to 6.6 off, so a given start of a nonlinear term rules out a partial result.

**Still open.** The weak parameter itself has no estimate (`test_weak_nest_gets_an_estimate`). Along a measured ridge every coefficient follows the inner parameters, so none is kept.

**Beside a failed nest, that rule gave wrong values.** With two nests on MTC, 4 of 36 partial fits were 6.5 to 11.7 standard errors off.
They had stalled at a nest parameter near 0.3, against 0.73. Every coefficient within a nest scales with that parameter, but beside the ridge the Hessian shows little correlation.
An undetermined nest did not trigger the rule at all. Now both cases withhold the coefficients of nested alternatives and the constants. None of those 36 fits keeps a parameter, and the first two rows above no longer apply.

## Converged fits of weak terms

In those runs, 3 of the 6 converged fits of the decay with 48,000 residents were 3.1 to 4.3 standard errors off, and 1 of 3 on MTC had a constant 6.5 off.
The information test found the true ridge by regression, but widened only the tested parameters, and the others along the Hessian's ridge, which is turned away from it.
Now every parameter is widened by its sensitivity to the gradient along the true ridges. The same fits converge as before:

| Case | Converged | Over 3 standard errors | Largest error | Standard errors' growth: median, 90th percentile |
|---|---|---|---|---|
| Decay, 150,000 residents | 36 of 64 | 12, now 1 | 9.1, now 3.0 | 1.24, 2.9 |
| Decay, 450,000 residents | 23 of 24 | 2, now 0 | 7.4, now 1.9 | 1.04, 2.1 |
| Two nests on MTC | 15 of 64 | 0 | 2.8, now 1.6 | 1.18, 1.5 |
| Random nonlinear models | 47 of 48 | 0 | 1.3 | 1.00, 1.01 |

On further seeds, 5 of 101 converged fits of the two curves were still 3 to 6.3 off. Most had drifted by 5 to 13 standard errors in steps that the Hessian had shortened.
If a linear term shares a column with a nonlinear one, up to that drift now joins the error, and the largest on those seeds is 2.9. The decay's standard errors grow by a further median of 1.5, and skew multiplies some by over 10.
Applied to every model, this failed three tests of the width of ordinary fits. A partial result always allows for its drift: beside a refuted nest on London, a coefficient had drifted by 27 standard errors and was 8.8 off.

## Steps toward a nest parameter of 0

An independent model tester found that 27 of 99 fits of an ordinary nest of 0.3 failed at epsilon 8. The search arrived near 0.55, and the first Newton step overshot to the bound of 0.05.
The curvature there is a thousand times larger, and the estimation seldom recovered. One round now lowers a nest's parameter by at most a third (`tests/estimation/test_nest_steps.py`).
On a cluster, 74 of 75 such fits converge; the cause of the other is unknown. In process, 200 of 200 do, against 23 of 36, and 23 of 64 with two nests on MTC, against 15. A weighted, filtered nest on London had converged at 0.21 for 0.65 in 1 of 160 fits, 7.3 standard errors off. Now the largest error of those is 1.7.

Churn does not cause that nest's failures. Of 12 fits with 36,000 residents, 10 converged without it and 11 with it for weekdays, and 2 and 2 for work trips, which reach 91 of 100 with 80,000 residents.

## Inconclusive information tests

An independent model tester found that a Box-Cox term of London's walking time, with 18,000 residents at epsilon 1, converged in 2 of 11 fits, and in all 17 before the test required evidence.
The test's noise there is 0.1 to 1, so it can neither confirm nor refute. Passing such inconclusive tests made 30 of 48 fits converge, but with a standard error near 1 for the power, and admitted fits of collinear powers that were 4.1 and 4.6 off. That was not kept.

## Starts on another branch

Those runs gave 240 random models starts of -10 to 30 times the truth. Of 173 that converged, one had a Box-Cox power at its bound of -4, from a start of -3.75, and was 32 standard errors off.
An exponent that goes from a negative start to -4, or to a declared bound of -2 or less, is now withheld. Applied to both bounds, the rule discarded right fits of a true exponent of 4, as an independent model tester found.

A start that puts a pole among the attribute's values can end at a local maximum between two trips' poles, with a coefficient near 0. Of 400 such fits, 9 converged there, 110 to 5,000 standard errors off.
`poles.py` compares the likelihood's sensitivity to the denominator's parameter with that to the whole term. Removing the term was equivalent to at most 0.03 units in the wrong fits,
and to over 0.5 in ordinary ones. The limit is 0.1, so `1 / (k - age)` converges for a true k of 84 and ages up to 80, but not for 81. Most fits from such a start still spend their budget without a result.

**Rejected.** Replacing a start on the pole's side would break `1 / (capacity - flow)`. Requiring a significant coefficient would pass fits whose coefficient is 25 standard errors from 0.

**Still open.** From the default start, a bell curve converged to a trough at another age, 83 standard errors off, in 1 of 6 fits (`test_bell_curve_reaches_its_global_maximum`). It is a true local maximum, so no local test shows it.

**Tests.** `tests/estimation/test_partial_results.py`, `tests/estimation/test_information.py`.
