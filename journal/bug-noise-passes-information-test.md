# Noise let wrong fits pass the information test

Found in accuracy runs on the London survey: 3 of 24 fits of `b * km ** (p + q * female)` ended `converged`, 4.3 to 15.6 standard errors off.
Synthetic diaries with repeated trips then showed the same for a plain power or decay beside a linear term: 5 of 64 fits were 5 to 11.6 off.

**Cause.** The test looked for evidence against the Hessian, and passed a fit without it. In the three London fits, the exact outer products had an eigenvalue of 0.005 to 0.05, against at least 0.5 in right ones.
One query covered only the Hessian's own ridges, which were turned away from that eigenvector. The other raised each eigenvalue to its noise, and only measured ridges took it.

**Fix.** One query has every axis. The scores along the Hessian's ridges are regressed on the others, and a lower confidence limit of the residuals' outer products must be positive, with a margin.
More noise can therefore only withhold. The interval is widened by the ratio to the other axes, which misspecification raises too.

**Failed attempt.** Always giving the other axes little of the clip norm. It lowers the noise, but clipped half of a power's information on London. It now applies only where the budget is small.

**Cost.** A weakly determined term is withheld more often: `boxcox(km, power)` beside the walking time converged on London in 3 of 8 fits, against 5 of 8. A measured ridge saves one query of up to 4%.

**Test.** `test_term_that_is_collinear_with_a_linear_one_has_no_wrong_parameter`.
