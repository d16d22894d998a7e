# Fits that cannot succeed, and parameters without a finite optimum

## When to stop

A fit used to decide after a quarter of its budget, from the norm of the residents' Hessians. On 4,000 `town` residents the same job converged once, and then asked for an epsilon of 3.9.

**Cause.** Two inputs were mostly noise. The mean trip count had 0.06% of the budget, and often went undetected: the predicted deficit of that job was 1.75, where the true count gives 0.2.
And the norm depends on a basis that the search has not yet whitened.

I ran 24 cases with the stop disabled, 6 seeds each at epsilon 1. The deficit is the cost of a usable Hessian over its budget.

| Case, residents | Converged | Usable parameters | Deficit from the norms within a tenth of the budget |
|---|---|---|---|
| A clean logit of 3 parameters, 500 | 5 | 89% | 0.72 to 0.75 |
| A clean logit of 9, 1,500 | 5 | 83% | 0.59 to 0.66 |
| `swissmetro_rich`, 3,000 | 0 | 0% | 0.40 to 1.03 |
| `mtc_small`, 5,000 | 0 | 6% | 0.09 to 0.20 |
| `mtc`, 20,000 | 0 | 8% | 0.03 to 0.11 |
| `town`, 2,500 | 0 | 3% | 0.37 to 0.38 |
| `town`, 4,000 | 1 | 42% | 0.15 to 0.38 |
| `town`, 6,000 | 6 | 100% | 0.06 to 0.40 |

The measured norms are lowest where the fit is most hopeless, because clipping hides the residents who matter. So they were dropped. The decision now follows the scaling, and uses the numbers of
residents and parameters and the mean trip count, which gets 2% of the budget if it can decide. By that formula `mtc`, `mtc_small` and `swissmetro_rich` stop in the cases above.

On 4,000 `town` residents, 12 of 12 fits now converge, since the count also sets the search's first basis. Before, 11 of those 12 stopped after a fifth of their budget, and the other failed.

**Cost.** By the formula the two clean logits stop too, although they would have converged, with errors far above their sampling errors. And the epsilon that a stopped fit names is too low if
the diaries have rare modes: with the residents that give the same noise, `mtc` converged in 0 of 12 fits, and with 1.8 times as many in 9 of 12.

## A rare mode

With 30 users at epsilon 1, a constant falls without limit, and a count at a tenth of the budget cannot tell that from 74 users, for whom the fit succeeds. So such a fit goes on.
The other parameters are usable, and the constant gets a one-sided interval from one query of the likelihood's slope along its path to zero. The likelihood is concave, so the first
clear loss bounds the maximum. That end lies well above the true constant, because the query must see several hundred predicted users.

A Wald limit from an earlier round was rejected: by then the search has left the region where the curvature is resolved. Parameters that diverge together, and those of a binary choice whose
every parameter depends on the rare mode, have no limit that holds whatever the others are. Their intervals are unbounded.

## The forecast

`plan` gave 1.25 to 2.4 times the non-private errors for London at epsilon 2.5, where fits reported 3.1 to 4.3. Its upper end had only the noise of a heavy tail.
On ten specifications with 20,000 to 200,000 residents, nine fits in ten were narrower than 1 + 36 v + 2.5 σ in variance, where v is the noise of a fit without a tail and σ that of a count.
The two constants are fitted, on seeds 200 to 211. They affect no fit.

## Standard deviations

`metro` with 2,400 residents spent epsilon 3 and gave no parameter a standard error, in 4 of 4 fits. The predicted norm of a resident's Hessian divided every parameter's variation by the 150 trips, but a diary is one observation of a standard deviation.
With those 6 parameters counted as such, the deficit is 1.7 at epsilon 3, 1.0 at epsilon 4 and 0.67 at epsilon 5. Before the change, 0 of 4 fits converged at epsilon 4, though most parameters had intervals; at epsilon 5, 4 of 4 converge.
