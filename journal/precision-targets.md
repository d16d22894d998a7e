# A fit spends what its precision needs

**Problem.** A user had to guess an epsilon. The manual's value of 1 allowed 8 fits in a lifetime, although `metro` needs a small part of that, and real surveys need more.

## The design

Every stage of a fit prices its queries as shares of a budget. Under a cap of epsilon 1.5, `metro`'s search alone would then cost several whole fits.

| Option | Result |
|---|---|
| Price every query from a target noise | Would change each stage's tuning at once. Not built |
| Run a whole fit, and repeat it with twice the budget | Pays for the search again, and up to four times the need. Not built |
| **Keep the shares, of a budget that starts low and rises** | Chosen. The session has one new method, `set_budget`, and an extension is the same operation |

The first budget is 40% of the cost for ordinary diaries, so it rarely has to fall. Each round sets it from the measured noise and sampling error of the median parameter. The estimand's count of capped residents follows the budget.

## What each rule gains

Swissmetro with 200,000 residents, precision 1.5 and a cap of epsilon 3 (rho 0.157). Its cost is hard to see early, because a single respondent has about 270 copies.

| Rule | Fits that reach the precision | Mean rho |
|---|---|---|
| Stop once two rounds need 1.5 times the cap; the budget may triple each round | 33 of 40. Five stopped with under 0.01 spent, at 3 to 8 times the non-private error | 0.066 |
| Stop only after a twelfth of the cap; the budget is at most three times what is *spent* | 30 of 30 | 0.056 |

The bias bound of a hidden tail falls faster than the noise, so an early round overstates the need many times. A tester still saw a search and a latent class fit stop at 6 and 8 times the non-private error, where the cap bought about 2.
The stop now counts only the scores' privacy noise, and not the bias bound or the extrapolation. So it errs toward spending the cap. It also no longer applies after a third of the cap: London's nest had stopped at two thirds, without a result.

**A coefficient of an attribute that is always 0** cost 55 times an ordinary fit. Its Hessian is never resolved, so the scores got 18% of each round, and two doublings for convergence followed. The budget is now at most four times the scores' need
if only part of the Hessian is unresolved, and a parameter without a unit gets no doubling. A first version applied that limit always, and stopped noisy fits and extensions after a departure a third short.

**The precision must include the longer side of a skewed interval.** Without it, fits at 2.5 reported errors of up to 3.1. The remaining miss at such low budgets is the measured sampling error, which can be 30% too high.

## Where the rho goes, and the limit

The scores take 70% to 80%, so they were studied alone: the exact scores of 380,000 `metro` residents at the generating values, whitened, with the production noise. Errors are in sampling standard errors, and c is the clip norm over the root mean square norm.

| Plain clipping at c | 0.85 | 1.2 | 1.5 | 1.7 | 2.0 | 2.4 |
|---|---|---|---|---|---|---|
| Bias, root mean square over the parameters | 7.0 | 3.0 | 1.09 | 0.53 | 0.18 | 0.04 |
| Rho at which the noise is 1.12, as precision 1.5 needs | 0.00016 | 0.00032 | 0.00049 | 0.00063 | 0.00088 | 0.00126 |

I had guessed that a clip near 1.2 would do, since the noise there allows 500 fits. But the scores of the six standard deviations are skewed, and that clip moves them by up to 9 standard errors.
An oracle that clips at 1.7, knows its own bias, and pays nothing for the scaling, the search or the Hessian, gets 250 fits of precision 1.5 from epsilon 3. Aiming at an error of 1.35, which is just accepted, it gets 310. So 300 fits need all of that at once.

The production estimator, on the same scores. Cells are the actual error / the reported one, as medians of 24 draws, by the rho of the scores and their norms.

| Variant | 0.0006 | 0.0009 | 0.0013 | 0.0019 |
|---|---|---|---|---|
| **First knot 0.85** | 1.43 / 1.64 | 1.20 / 1.37 | 1.02 / 1.18 | 0.84 / 1.03 |
| First knot 0.6 | 1.84 / 1.87 | 1.50 / 1.55 | 1.25 / 1.30 | 1.03 / 1.07 |
| First knot 0.72 | 1.98 / 1.85 | 1.65 / 1.58 | 1.47 / 1.38 | 1.22 / 1.18 |
| First knot 1.0 | 1.53 / 1.71 | 1.27 / 1.44 | 1.06 / 1.21 | 0.88 / 1.01 |
| 3% of the budget for the norms, not 10% | 1.34 / 1.61 | 1.12 / 1.35 | 0.97 / 1.18 | 0.82 / 1.02 |
| A tenth of the prior's floor for heavy tails | 1.41 / 1.61 | 1.19 / 1.37 | 1.01 / 1.19 | 0.84 / 1.03 |
| No hidden layers below the cap | 1.41 / 1.55 | 1.19 / 1.31 | 1.00 / 1.14 | 0.84 / 0.98 |
| Hidden layers turn by a sine of 0.5, not 0.75 | 1.40 / 1.44 | 1.16 / 1.21 | 0.98 / 1.03 | 0.83 / 0.89 |

The noise is within 5% of the oracle's. What costs the factor of two is the bias bound, about 0.7 at every budget, where the true bias is 0.3. `metro`'s third layer turns from the second by a sine of 0.38, but that layer is under two standard deviations long
in 40 dimensions, so no fit can measure the turn. The last row would save a quarter of the rho. It was not kept, because the constant protects the surveys' coverage, and they were not measured with it.

Three whole fits of `metro` cost 0.0013, 0.0020 and, at precision 1.7, 0.0017. That is about 100 accepted fits from epsilon 3, against a target of 300. The overhead is no longer the bottleneck: everything but the scores and their norms takes 9% to 13%.
A population of 8,000 residents copied 50 times cost 0.0023, and misleads: the copies make every clipping error coherent.

## Fewer rounds

Rounds used to merge only if the final noise would be under half the sampling error. They now merge once the Hessian is within its tolerance and the basis is whitened, also if a heavy tail keeps the matrices in each round.
At epsilon 1, `metro` then has 3 queries that wait for every node, not 9, and the plain logit 6, not 9 (one seed each). On 144 fits of three surveys with 200,000 residents, the error went from 1.37 to 1.27, the width from 1.55 to 1.58, and the coverage from 97.3% to 96.8%.
