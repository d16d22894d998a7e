# A restricted nonlinear model was marked accurate far from a refit

Found by an independent model tester.

**How it showed.** For `b_cost * cost * income ** b_p` with income in dollars, the true restriction `b_p = 0` gave
`b_cost` as -0.12 to -0.21, where a refit gave -0.302 (0.005). 7 of 9 results with `is_accurate` were over 3 errors off.

**Cause.** The derivation follows the ridge's tangent. The earlier check measured the move in the *fit's* standard errors, and only
for a visibly skewed parameter. But the restriction shrinks the error 20 to 50 times, so a second-order term that is
small beside the fit's error is large beside the restricted one.

**Fix.** A fit releases no curvature, so the client bounds it: the ridge's slope changes by about the largest relative change
of a parameter of a nonlinear term or a nest (the absolute change, if that is larger, inside `exp`). A model is inaccurate if a
parameter's move times that change exceeds half of its restricted standard error.

**Options.** On 15 binary logits with 3,000 and 30,000 trips, 40 seeds each, 333 of about 1,100 unrejected models lay over one error from a refit.

| Rule | Worst accepted model, in errors |
|---|---|
| Relative changes, limit 1 | 5.3 |
| Relative changes, limit 0.5 | 2.0 |
| With absolute changes too, limit 0.5 (chosen; that run applied them to every parameter) | 0.5 |
| Also counting a move to 0 as a change of 100% | 0.3, but it accepts hardly any `k = 0` in an uncentred term |

**Cost.** With an uncentred term, two fifths to over nine tenths of the true restrictions need a fit of their own for estimates. Centred terms and
willingness-to-pay space lost none. Tests are unaffected.

**Test.** `tests/client/test_curved_restrictions.py`.
