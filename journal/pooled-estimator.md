# The pooled estimator

It is the reference for the private search, so it shares no numerical code with the kernel: it uses
float64 and analytic derivatives. The sections up to "Two failures" describe the first version, and those after
it what replaced parts of that.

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

## An independent check of both references

`benchmarks/accuracy/survey_optima.py` imports nothing from the package and differentiates the normal density
instead of the diary. It takes Newton steps from the published table until they are below 0.003 standard
errors. S3 uses the trapezoid rule: a grid 1.6 times finer on each axis changes the log-likelihood by
0.0002 and no standard error by over 0.05%. E2 uses importance sampling: 65,536 and 262,144 Sobol draws
with different seeds differ by 0.001 and 0.9%. The tables give the finer runs as estimate (Hessian
standard error, clustered standard error).

| S3 | Table | Independent optimum | `pooled` |
|---|---|---|---|
| `asc_train.mean` | -0.4377 (0.2399, 0.2863) | -0.4844 (0.2215, 0.2391) | -0.4853 (0.2212, 0.2380) |
| `asc_train.sd` | 2.6567 (0.2532, 0.2977) | 2.5983 (0.2395, 0.2560) | 2.5997 (0.2377, 0.2524) |
| `b_time.mean` | -6.0594 (0.3148, 0.3859) | -6.0966 (0.3114, 0.3576) | -6.0954 (0.3109, 0.3565) |
| `b_time.sd` | 3.5958 (0.2025, 0.2366) | 3.7910 (0.2887, 0.3031) | 3.7880 (0.2840, 0.2937) |
| `b_cost` | -3.5311 (0.1984, 0.3428) | -3.8413 (0.2179, 0.3233) | -3.8410 (0.2184, 0.3244) |
| `asc_car.mean` | 0.3421 (0.2104, 0.2331) | 0.4142 (0.2063, 0.2262) | 0.4134 (0.2063, 0.2265) |
| `asc_car.sd` | 4.1261 (0.2562, 0.3561) | 3.9497 (0.2386, 0.2912) | 3.9501 (0.2394, 0.2934) |

| E2 | Table | Independent optimum | `pooled` |
|---|---|---|---|
| `pf.mean` | -1.0112 (0.0391, 0.0566) | -1.0115 (0.0393, 0.0567) | -1.0116 (0.0393, 0.0568) |
| `pf.sd` | 0.2246 (0.0197, 0.0218) | 0.2231 (0.0200, 0.0218) | 0.2233 (0.0204, 0.0226) |
| `cl.mean` | -0.2284 (0.0263, 0.0275) | -0.2331 (0.0262, 0.0270) | -0.2332 (0.0261, 0.0269) |
| `cl.sd` | 0.4129 (0.0256, 0.0282) | 0.4105 (0.0253, 0.0274) | 0.4105 (0.0251, 0.0271) |
| `loc.mean` | 2.3287 (0.1337, 0.1426) | 2.3554 (0.1355, 0.1447) | 2.3553 (0.1354, 0.1451) |
| `loc.sd` | 1.8745 (0.1309, 0.1401) | 1.8893 (0.1307, 0.1385) | 1.8885 (0.1314, 0.1402) |
| `wk.mean` | 1.6819 (0.0986, 0.1079) | 1.6784 (0.0986, 0.1068) | 1.6783 (0.0985, 0.1069) |
| `wk.sd` | 1.2315 (0.0980, 0.1070) | 1.2505 (0.0971, 0.1050) | 1.2502 (0.0968, 0.1046) |
| `tod.mean` | -9.7061 (0.3493, 0.5098) | -9.7312 (0.3500, 0.5117) | -9.7325 (0.3502, 0.5127) |
| `tod.sd` | 2.4893 (0.2123, 0.2437) | 2.5039 (0.2031, 0.2161) | 2.5053 (0.2018, 0.2136) |
| `seas.mean` | -9.8776 (0.3369, 0.5012) | -9.8912 (0.3382, 0.5043) | -9.8921 (0.3392, 0.5071) |
| `seas.sd` | 1.5959 (0.1881, 0.1687) | 1.6100 (0.1932, 0.1736) | 1.6107 (0.1959, 0.1785) |

`pooled` is within 0.011 standard errors of both optima, and its clustered standard errors are within
4%. The S3 table is 1.42 standard errors from the optimum, with clustered standard errors 0.78 to 1.22
times the exact ones; the E2 table has 0.20, and 0.97 to 1.13. So an exact estimator fails a tolerance of
1 standard error or 15% on S3. The tests now use the optima (`SURVEY_OPTIMA`).

xlogit 0.2.7 with its default draws reproduces both tables to four decimals, so the model and the
data are the same. Merely permuting its Halton bases shows its simulation error. Each row maximizes
xlogit's simulated likelihood, starting from the table, with scores summed per person:

| xlogit on S3: draws, Halton bases | Log-likelihood | `b_cost` | `b_time.sd` | Clustered s.e. of `asc_car.sd` | Of `b_time.sd` |
|---|---|---|---|---|---|
| 5,000; 2, 3, 5 (the table) | -3577.98 | -3.531 | 3.596 | 0.356 | 0.237 |
| 5,000; 2, 5, 3 | -3576.68 | -3.544 | 3.721 | 0.366 | 0.211 |
| 5,000; 3, 2, 5 | -3579.52 | -3.526 | 3.621 | 0.430 | 0.236 |
| 5,000; 3, 5, 2 | -3580.45 | -3.559 | 3.709 | 0.435 | 0.227 |
| 5,000; 5, 2, 3 | -3573.13 | -3.639 | 3.682 | 0.312 | 0.219 |
| 5,000; 5, 3, 2 | -3578.13 | -3.626 | 3.631 | 0.387 | 0.222 |
| 50,000; 2, 3, 5 | -3575.35 | -3.651 | 3.733 | 0.340 | 0.298 |
| 50,000; 5, 2, 3 | -3572.40 | -3.778 | 3.847 | 0.259 | 0.222 |
| The independent optimum | -3571.72 | -3.841 | 3.791 | 0.291 | 0.303 |

On E2 at 10,000 draws, three orders of the Halton bases give `tod.sd` a clustered standard error of
0.244 (the table), 0.187 and 0.236, against 0.216 at the independent optimum.

I expected the permutations to scatter around the optimum. In `b_cost` all six fall on one side, so the
error is mostly bias, and ten times the draws remove only about half of it.

## Two failures with a positive lognormal coefficient

Both appeared on 8,000 residents with 8 binary choices each.

- One Newton step landed on sigma = 0, a stationary point, and the fit ended 84 log-likelihood points below the optimum.
  A spread that is small and has positive curvature now takes a fixed step outward.
- Sigma's standard error was 0.16, 0.09 or missing in three fits, against 0.03. The Hessian's control variate used the information
  at the mode with each draw's own coefficient, and one extreme draw dominated it: the entry went from -2,300 to -45. With the
  coefficient in the control variate limited to 1.5 times the mode's, 18 of 18 fits gave 0.028 to 0.033.

## A wide lognormal coefficient

With sigma 2.5, two normal constants and 3,000 diaries of about 4 trips, the first version ended at sigma 2.10 after
60 s, unconverged. It reported a log-likelihood of -9322.6 where dense quadrature gives -9291.9. On Swissmetro with a
lognormal cost it ended at -4418.4 against an optimum of -4416.3.

The cause was the shear, the last row of the first table. It moves the normal coefficients in proportion to
exp(sigma u). On a short diary the likelihood levels off at large u, and the constants return to their prior, but every
draw there had been sheared far away. More draws hardly help, so the stopping rule could not see the error. Removing the
shear cured that, and tripled the error on `city`. So the proposal became a mixture. Largest root mean square error of an
estimate, in standard errors, over 8 randomizations at 256 draws plus the defensive ones:

| Main components | Defensive components | `city`, 2,000 residents | Sigma 2.5 | Swissmetro, lognormal |
|---|---|---|---|---|
| Both sheared | Wide along the ridge, sheared | 0.038 | 7.6 | 0.29 |
| Neither sheared | As wide as the prior | 0.095 | 0.15 | 0.32 |
| One sheared | As wide as the prior | 0.035 | 0.16 | 0.26 |
| One sheared | Wide along the ridge | 0.040 | 0.33 | 0.058 |
| Neither sheared | Both | 0.047 | 0.069 | 0.089 |
| **One sheared** | **Both** | 0.038 | 0.076 | 0.096 |

Every row searches for the mode from u = 0 and from u = 8, since the posterior can have a second mode far out. The fit now
gives sigma 2.545 ± 0.100 in 2 s, 0.002 standard errors from the quadrature's optimum.

A standard deviation is now differentiated as u times its location, with the same velocity. That makes the Stein control
variate unnecessary, and the limit on the Hessian's control variate too. Two mistakes on the way:

- The resample's offset reused the draws' random shift. With one trip per resident, the standard error of a standard
  deviation came out as 0.0025 instead of 0.0022.
- I dropped the preference for steep draws as unnecessary. The Hessian's noise at 256 draws was then 0.15 instead of 0.07
  on `city`, and 1.3 instead of 0.4 at 1,024 draws with two standard deviations of 2 on 60-trip diaries. It is back.

## The search

Steps were limited to four times a unit derived from each attribute's variance. A time of 99,999 for "no path" shrank that
unit a thousandfold, and 60 steps reached -0.021 instead of -0.060. The trust region now grows with the value, and the
multinomial logit that supplies the start converges there in 16 passes. The same logit tells when a lognormal coefficient
has the wrong sign.

The fixed step away from sigma = 0 cycled for 100 iterations when the optimum was at 0.017. A scoring step in the variance
replaced it: 3 s instead of 107 s.

Rank is judged at 1e-12 of a unit diagonal instead of 1e-8, which a year beside its square needs. Perfect prediction is
found by the generalized eigenvalues of the score's variance against the information. They also find it along a
combination, as when nobody chooses the base mode.

## Random models

72 random models (1 to 8 random coefficients with standard deviations from 0 to 3, 30 to 1,500 residents, 1 to 60 trips) showed
two faults. A weakly informed standard deviation at 1e-5 was not reported as zero, and got a clustered standard error of the
same size. And a Hessian that integration noise made indefinite was reported as lack of identification. Now the draws also
grow until the standard errors are stable, and an indefinite Hessian means "not converged".

What remains: 7 of the models, all with 5 or 8 random coefficients and at most 4 trips a diary, were stopped after 50 s on one
thread. Of the other 65, 13 report no convergence. Seven of those have 30 residents with 1 or 2 trips, and the other six have 5
or 8 random coefficients. A normal coefficient on an attribute of 99,999 puts a step into the likelihood, and gets the
warning about standard errors or no convergence; at 999 it matches quadrature.

## Weights that vary within a diary

In Optima, 17 of the 1,483 respondents have different weights on different rows. With each one's mean, the estimates are up to 0.09
standard errors from the row-weighted reference, and the log-likelihood 0.49. A multinomial logit factors over trips, so
`pooled` keeps each trip's weight there, and warns that a private fit uses the mean.

## Threads

The first version made NumPy calls on arrays that fit the cache, and 32 threads did not finish 56 million trips in 19
minutes, although 7.5 million cost only 348 s of CPU time. I attribute that to the global interpreter lock. Processes would
have had to copy the diaries, and would need a `__main__` guard in users' programs on Windows. So the loops over trips
are compiled by Numba without the lock, at the price of a second softmax. On 7.5 million trips `py-spy --gil` found the lock
held for 6 s during the passes, out of about 260 s of CPU time; batches were then made four times larger.

A trip and draw costs about 15 ns on a loaded machine: 6 in the softmax and 8 in two matrix products, which run at 17 billion
multiply-adds a second. The CPU time of a fit is therefore much as before. On `city`, going from 64 to 256 draws moves the
estimate by 0.034 standard errors, and on to 1,024 by 0.005.

`python benchmarks/compute/pooled_fit.py DIRECTORY` on a 32-core AMD EPYC virtual machine, one run each:

| Trips | Threads | Machine | Wall time, s | CPU time, s | Peak memory, GiB |
|---|---|---|---|---|---|
| 7.5 million | 5 | shared, load 25 | 56 | 229 | 3.6 |
| 56 million | 32 | idle | 230 (target 300) | 2,720, of which 458 system | 30.2 |

The larger run is at `3b566f5`, with compiled kernels and files that had just been written. It converged at 256 draws, with
estimates 0.93 standard errors from the generating values (root mean square; the largest is 2.55). Reading, checking and the
multinomial logit took 86 s, the passes over a sample 11 s, and the three passes over all residents 36, 32 and 65 s. It used 12 of
the 32 cores on average, and 1.6 times the smaller run's CPU time per trip. Neither was profiled.

## London's lognormal model

It took 135 s of user CPU time, because the standard error of `b_cost.mu` kept changing up to 16,384 draws. I blamed the
Hessian's noise, but 16 and 64 Hessian draws give the same errors, and lattice points instead of Sobol points changed
nothing. Holding a wide lognormal coefficient constant as the draws move made the errors stable at the last stage, and
saved no time. The cause was the ridge: each stage took one Newton step along it, and the error grows along it. Cheap
passes now iterate to 0.04 standard errors, and the fit ends at 1,024 draws after 25 s of user CPU time. It gives
-2.887 ± 0.272, where 16,384 draws give -2.929 ± 0.298. Four runs of the command on 4 cores, at a load of 20 to 28, took 14.7 to
17.9 s, and 37 to 45 s of CPU time. The first run after an installation took 27 s.

## Capped influence

`capped_fraction` is solved by reweighted Newton steps. With 0.5% capped, it converged on all 14 surveys of the corpus
and London's three models. Its bound is an order statistic, not an interpolation, so copies of a survey share its estimate.

## References

`pytest tests/model/test_pooled*.py` checks the rows marked *, and skips them if the surveys' files are absent.
The mixed logits' references come from dense quadrature or from `benchmarks/accuracy/survey_optima.py`, without the
package's code.

| Model | Log-likelihood | Reference | Largest difference, in s.e. | Clustered s.e. / reference |
|---|---|---|---|---|
| Swissmetro, multinomial * | -5331.252 | -5331.252 | 0.00 | 1.00 |
| Swissmetro, 1 normal coefficient * | -4359.41 | -4359.41 | 0.01 | 1.00 to 1.01 |
| Swissmetro, 3 normal * | -3571.67 | -3571.72 | 0.01 | 1.00 to 1.01 |
| Swissmetro, 1 normal and 1 lognormal | -4416.32 | -4416.34 | 0.01 | 0.97 to 1.00 |
| Electricity, multinomial * | -4958.649 | -4958.649 | 0.00 | 1.00 |
| Electricity, 6 normal * | -3878.87 | -3878.86 | 0.00 | 1.00 |
| Optima, weighted multinomial * | -1323.19 | -1323.19 | 0.00 | 1.00 |
