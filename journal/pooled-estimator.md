# The pooled estimator

It is the reference for the private search, so it shares no numerical code with the kernel: it uses
NumPy in float64 and analytic derivatives.

## Scores

Differentiating the prior is noisy for a weakly informed coefficient, and differentiating the diary at
fixed standardized draws is noisy for a long one. The draws therefore follow the posterior mode, which
also keeps the Hessian from being a small difference of two large terms.

That was not enough. Two runs on `city` that differed only in the proposal's scale gave estimates of a
lognormal spread 0.46 standard errors apart, although both passed the stopping rule, which averages
over 40 parameters. Largest standard deviation of an estimate over 12 randomizations, at 64 draws, in
standard errors:

| Change | `city`, 1,000 residents | Swissmetro, 3 random | Electricity, 6 random |
|---|---|---|---|
| Draws follow the mode | 0.28 | 0.23 | 0.20 |
| Stein control variate for the spreads | 0.11 | 0.12 | 0.13 |
| Proposal sheared along the lognormal ridge | 0.09 | 0.12 | 0.13 |

## Hessian

The information matrix at one draw costs as much as 25 to 30 draws of the score, so it is averaged over
a resample that favours steep draws. With one draw per resident, two of `city`'s clustered standard errors
were 5 and 6% above their inverse-Hessian ones. Largest standard deviation of a Hessian diagonal,
relative to the score products, over 8 randomizations with 1,000 `city` residents:

| Control variate | Noise |
|---|---|
| None | 0.42 |
| The information at the mode, random coefficients only | 1.29: it unbalances the cancellation with resident-level terms |
| The information at the mode, all coefficients | 0.14 |

The two kinds of standard error of `city`'s spreads now agree within 2%. Small problems get a larger
resample: with two draws per resident, Swissmetro needed 39 passes instead of 14.

## A reference that was not the maximum

On that model the estimate of the cost coefficient is 1.6 Hessian standard errors from the reference
(xlogit at 5,000 Halton draws). I suspected the estimator. Quadrature on a 501 x 48 x 48 grid gave:

| Point | Log-likelihood |
|---|---|
| The reference | -3574.60 |
| The pooled estimate | -3571.72 |

A Newton step of the quadrature moves the pooled estimate by under 0.02 standard errors. Its clustered
standard error of the time coefficient's spread is 0.30, against 0.24 in the reference. A first check on
an 81 x 81 x 81 grid seemed to confirm 0.24, but that grid had not converged.
