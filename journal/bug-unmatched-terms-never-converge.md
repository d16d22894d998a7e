# Nonlinear terms without a transform spent their budget

[Charts](nonlinear-charts.md) have since replaced the modules named here.

An independent model tester found that a logistic curve, `boxcox(cost + v * time, p)`, `x ** (p + q * z)` and `b * p * x ** p` failed the information test
from default starts, after the whole budget was spent. Of 60 fits of 20 such terms (8,000 residents, epsilon 4), 14 converged, one of them 15 standard errors off.

**Cause.** Only terms that matched a transform got starts from the diaries and a straightened ridge. On any other the Hessian is mostly the gradient across the ridge times its curvature.

**Fix.** The ridge is measured instead of recognized (`ridge_search.py`, `ridges.py`). The scores' outer products have no such term, so they steer, and regressing the inner
parameters' scores on the others' gives the ridge's slope. Slopes on both sides of the top give its curvature. `argument_roles.py` gives each inner parameter a ladder and a start.
The first version converged in 55 of those 60 fits. A fit whose outer products never resolve the ridge stops early: such fits had passed the information test 7 to 16 standard errors off.

| Tried | Result |
|---|---|
| Calling a basis whitened below a condition number of 8 | Shrinkage hid ridges that were 100 times longer; the curvature was noise, and 2 of 90 fits were wrong. The least eigenvalue must exceed 0.45 |
| Starting inner parameters at the bend, not at half of it | The bell curve converged in 0 of 5 fits, against 3 of 5 |
| Holding the inner parameters until the basis is whitened | 11 of 36 of the hardest fits at epsilon 1, against 25: the rounds used up the budget |
| Secant updates of the curvature; lengthening unresolved axes faster | 24 to 26 of 36; no gain |
| An ordinary search with the inner parameters held, first | Nearer estimates on London, but 15 of 24 synthetic fits, against 23 |
| Measuring the ridge with 23 parameters and 20,000 residents at epsilon 1 | 0 of 3, against 3 of 3 without. It is skipped if a round would cost over 2% |
| Measuring the ridges of transforms too | Fewer London fits converged, and 2 of 12 with a Box-Cox term that is collinear with a linear one were 6 and 14 standard errors off |

Those two had passed the information test, whose subspace omits the linear parameters. Neither the search's outer products nor the spread of the Hessians told them from
right fits. New outer products along every axis did: ratios of 0.29 and 0.52, against at least 0.67 in 23 right synthetic fits. The limit of 0.6 was chosen on these runs, and
also refuses 2 of the 6 right London fits.

**A regression.** A second model tester found that mild terms, such as a scale `1 - female + female * exp(s)`, now failed on London: 3 of 8 fits converged, against 8 of 8 without the ridge search.
Outer products whiten heavy-tailed linear parameters too slowly. With the ordinary search first, for a tenth of the budget, 20 of 24 such fits converge. That costs the weakest synthetic terms
budget: 16 of 24 converged at epsilon 1, against 23. Skipping the rest after two confirming rounds gave 32 of 32, but failed for `cost / (v * income ** p)`, and one such fit was wrong.

**Wrong fits on London.** With `x ** (p + q * female)`, 2 of 24 fits were then 24 and 26 standard errors off, and without the ridge search 11 of 24, by 24 to 160. The outer products of that misspecified model
are 2.3 times its Hessian, so the limit is now also 0.4 of their mean ratio. The other fit lay on the wrong side of p = 0, with a standard error of 0.8 units; the limit is now 0.6. Both limits were chosen on those two fits, and leave 1 of 6
fits of `boxcox(1 + time + v * fare, p)`. If the ridge cannot be measured, no ratio separated wrong fits (0.55 to 1.6) from right ones (1.0 to 2.0), so a model with an exponent now stops before its search.

Those limits did not hold on new seeds. Of 24 fits of `b_km * km ** (p + q * female)` (seeds from 72000, epsilon 2), 3 converged, and they were 4.3, 6.7 and 15.6 standard errors
from `pooled`, which itself gives that model's constants no errors. None of 24 fits with such an exponent on every travel time converged.
The limits were [replaced](bug-noise-passes-information-test.md), and [scales of whole utilities](bug-group-scale-fails.md) no longer have their ridge measured.

**Result.** See [Accuracy](../docs/nonlinear-models.md#accuracy).

**Still open.** On London (29,455 residents, epsilon 2, 13 or 14 parameters), terms with two inner parameters seldom converge. Steps by outer products are as much too short as misspecification inflates them, about threefold there.
Writing `x ** (p + q * z)` as two transforms converged in 3 of 8 fits with an exponent on every travel time, and in none with one near 0.
The map does not bend one inner parameter along another, and heavy tails slow the steps by outer products. See `test_shifted_power_converges_at_epsilon_1`.

**Cost.** Up to 55% of the budget for the search, and up to 4% for the second test. Mild terms that converged before, such as `log(time + k * cost)`, took about 8 more steps,
and had standard errors up to 15% larger, before the ordinary search was put first.

**Test.** `tests/estimation/test_curved_ridges.py`.
