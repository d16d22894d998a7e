# A weak nest or nonlinear term cost every other estimate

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

**Converged fits of weak terms can be wrong too**, as before. In those runs, 3 of the 6 converged fits of the decay with 48,000 residents were 3.1 to 4.3 standard errors off, and 1 of 3 on MTC had a constant 6.5 off.
There the test widened the nests' errors two- and threefold, but only along the Hessian's ridges, and the constant's interval stayed too short. No fix was tried (`test_weak_term_that_converges_has_no_wrong_parameter`).

## Starts on another branch

Those runs gave 240 random models starts of -10 to 30 times the truth. Of 173 that converged, one had a Box-Cox power at its bound of -4, from a start of -3.75, and was 32 standard errors off.
An exponent that ends at its default bound after a given start is now withheld.

A start that puts a pole among the attribute's values can end at a local maximum between two trips' poles. One did, with a coefficient near 0, thousands of standard errors off. **That is open**
(`test_start_with_a_pole_among_the_diaries_gives_no_wrong_parameter`). No local test shows it. Refusing a negative offset would refuse `log(age + k)` for adults, and a second search from the default start would cost up to a third of the budget.

**Tests.** `tests/fit/test_partial_results.py`.
