# The AIC and BIC of a restricted model

**Problem.** `job restrict` reported an AIC difference of +12 and a BIC difference of -21 for five terms of London's logit, where refits had +582 and +548.
It put the Wald statistic in place of the likelihood ratio. That statistic divides by the estimate's covariance, which holds the privacy noise. So
a smaller budget made every term look useless.

I first blamed the noise alone. But without any noise, the likelihood ratio of 139 single restrictions on the surveys was 0.8 to 40 times the
Wald statistic, with a median of 1.9, because the covariance is clustered by resident and a likelihood is not. Only the Hessian gives the ratio.

## Options

| Option | Outcome |
|---|---|
| Always say "unresolved" | True, and useless at any budget |
| Remove the noise from the covariance | Leaves the factor of up to 40 |
| Release the restricted model's log-likelihood | Right, but it costs budget. That is `compare` |
| **Record the fit's Hessian, and use the quadratic model** | Free, since the fit has paid for the Hessian. Chosen |

The quadratic model is not exact far from the estimate. Without noise, the true ratio over the quadratic one was:

| Largest move, in units of a typical utility | Restrictions | Median | Range |
|---|---|---|---|
| Up to 0.3 | 21 | 1.00 | 0.83 to 1.11 |
| 0.3 to 3 | 89 | 1.07 | 0.90 to 1.47 |
| Over 3 | 29 | 1.10 | 0.95 to 5.45 |

**What failed.** A logit's log-likelihood is self-concordant, which bounds that ratio on both sides by the largest change of a utility. With each attribute's
median for the largest value, the bounds held for 130 of 139, and failed mostly for costs, whose long tails decide. The true maximum is not released.

**What is used.** The interval is the range of the quadratic over the noise's 95% ellipsoid, times the Hessian's error. That error is at least 10%, from the
first row above; it is the one fitted constant. Beyond the fit's own confidence region nothing was measured. There the lower end continues along the tangent,
which concavity permits, and the upper end is open. Continuing with a constant needs no concavity, but it would leave a ratio of 600 unresolved at any budget, so it was rejected on paper.

## Accuracy

    python -m benchmarks.accuracy.restricted_criteria --epsilon 1 --epsilon 3 --epsilon 30 --first-seed 7000 --seeds 5 \
        canada swissmetro swissmetro_rich swissmetro_normal electricity mtc_small optima_rich canada_rich london_logit

Each parameter of each converged fit of 20,000 residents is set to 0, and an independent quadrature refits the same residents. The seeds are fresh. The restrictions of one fit are
not independent, and later changes to the estimator are not in these figures.

| Epsilon | Restrictions | Covered | BIC resolved | Resolved with the wrong sign | Wrong sign before | Median value over the reference; before |
|---|---|---|---|---|---|---|
| 1 | 428 | 100% | 73% | 0 | 26% | 0.82; 0.03 |
| 3 | 455 | 99.8% | 85% | 0 | 7% | 0.91; 0.17 |
| 30 | 455 | 100% | 92% | 0 | 2% | 0.92; 0.41 |

The worst case was `swissmetro` at epsilon 3, with 19 of 20. The intervals are conservative, mostly through their open ends, and the value is about a tenth too low, as the first table predicts.

## Not covered

A weighted fit scales its log-likelihood by a mean that is measured only in its last query, and a nonlinear fit has its Hessian in other coordinates. Neither records one, so both
are unresolved. The worked study is weighted, and now selects terms by the penalized Wald statistic under that name. That is the choice it always made: keep what this budget resolves.
