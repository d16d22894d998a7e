# Nonlinear fits that converged on the wrong branch

[Charts](nonlinear-charts.md) have since replaced the modules named here.

An independent model tester fitted `b * time ** power` and `b * cost / (1 + k * income / 45000)` with default starts. They ended `converged` 27 to 305
standard errors from the maximum. Willingness-to-pay models failed if costs were in cents or pesos. To see the whole kind, I wrote
`benchmarks/cases/nonlinear_models.py`: twelve forms in random units, with a NumPy maximum. On seeds 0 to 71, 38 fits converged, and **27 had a parameter over 5 standard errors off**.

## Starts, units and search parameters

**Cause.** Starts were constants. At `power = 0` the term has no gradient, `k = 1` on a raw income is saturated, and so is `b_cost = -0.05` on 800 cents.
A ladder cannot find the unit of a parameter while its coefficient is 0. And the two branches of `b * x ** p` meet only at an infinite b.

**Fix.** `transforms.py` recognizes the role of each parameter inside a function. `nonlinear_starts.py` climbs the coefficients' ladders first, and then those
of the parameters inside, all from log-likelihoods. `Reparameterization` normalizes every transform by its value or slope at a typical x, which was done for
Box-Cox terms only, and joins the branches. All 72 fits then converged, with none over 3 standard errors off. The default sign of a cost multiplier
now follows most of its terms, not the last.

Wrong guesses: `(1 + k * age) * (a * cost + b * time)` first matched as one transform with three rates. A rate of `log(1 + k * x)` crossed zero in two steps
and left the domain in 3 of 72 weak fits, until its coordinate became logarithmic down to 3% of its magnitude.
A second model tester found that `cost / income ** power` never converged: the typical income had the wrong sign. That sign now comes from the transform itself.

## The information test

Better starts leave the cause: convergence trusted the Hessian, which beside a curved ridge is mostly the gradient across it times the ridge's curvature.
To get failures, I disabled the matching of transforms. Then 18 of 60 fits had a parameter over 5 standard errors off.

| Statistic, computed without noise along each parameter's ridge tangent | Result |
|---|---|
| The fall of the log-likelihood at 2.5 and 5 standard errors | Its quartic term was 0.02 to 4 in wrong fits, and up to 7 in right ones. One resident's second difference is 10 to 40 times the mean, so a release would be too noisy |
| The squared first difference, over the Hessian | Under 0.35 in most wrong fits; 0.6 at the first percentile of right ones |

So `information.py` releases the scores' outer product in the subspace of those tangents. A first version judged each parameter's variance, and passed
`b * time ** (p ** 3)` on the wrong branch, because the Hessian's ridge was turned 60 degrees from the true one. It now judges the least eigenvalue.
Allowing for all of the release's noise passed three wrong fits, so the allowance is capped at 0.1.
An undetermined parameter of a transform withholds all the others: beside it, constants were up to 36 standard errors off, at no local correlation.
Other undetermined parameters withhold those with a correlation above 0.4. That must come from the Hessian; the covariance's tail terms named innocent parameters in 8 seeded tests.

**Not done.** A fit that fails the test does not go on, since its budget is spent. Steering by outer products in that subspace would probably make
unmatched terms converge. Linear mixed logits take no test. The threshold of 0.5 was chosen on these runs, and wrong fits came as high as 0.5 to 0.6.

**Cost.** One to five ladder queries of 0.25% to 1%, and one test query of up to 4%. The mean fit of the random models takes 28 steps instead of 38.
With 8,000 residents of two trips at epsilon 1, the test refuses an estimated 3% to 8% of right fits.

**Result.** On seeds from 70,000, 298 of 300 converge, the largest error is 1.9 standard errors, and coverage is 96.0%.

**Tests.** `tests/estimation/test_data_scales.py`, and the ridges in `tests/estimation/test_usable_parameters.py`.
