# Noise let wrong fits pass the information test

[Charts](nonlinear-charts.md) have since replaced the modules named here.

Found in accuracy runs on the London survey: 3 of 24 fits of `b * km ** (p + q * female)` ended `converged`, 4.3 to 15.6 standard errors off.
Synthetic diaries with repeated trips then showed the same for a plain power or decay beside a linear term: 5 of 64 fits were 5 to 11.6 off.

**Cause.** The test looked for evidence against the Hessian, and passed a fit without it. In the three London fits, the exact outer products had an eigenvalue of 0.005 to 0.05, against at least 0.5 in right ones.
One query covered only the Hessian's own ridges, which were turned away from that eigenvector. The other raised each eigenvalue to its noise, and only measured ridges took it.

**Fix.** One query has every axis. The scores along the Hessian's ridges are regressed on the others, and a lower confidence limit of the residuals' outer products must be positive, with a margin.
More noise can therefore only withhold. The interval is widened by the ratio to the other axes, which misspecification raises too.

That left one fit of `(x + k) ** p` 7 standard errors off. Its Hessian was right, but the standard error tripled between it and the maximum. So the last probes of a measured ridge, which lie near the ends of the interval,
now give the rate of that change, and the interval is widened to its flatter end (`ridge_probes.py`). This replaces a fixed limit of 0.6 units. One fit of an exponent on every travel time was 5.6 off
while the widening used the other axes' lower quartile, so it uses their median.

**Failed attempts.** Stopping early if the probes' median shows little information: it also stopped 4 of 24 fits that went on to converge, so only a ridge that no probe resolves stops a fit. Always giving the other axes little of the clip norm. It lowers the noise, but clipped half of a power's information on London. It now applies only where the budget is small.

**Cost.** A weakly determined term is withheld more often: `boxcox(km, power)` beside the walking time converged on London in 13 to 17 of 24 fits, against 17, and `(0.01 + cost) ** power` in 11, against 16. A measured ridge saves one query of up to 4%.

**Tests.** `test_term_that_is_collinear_with_a_linear_one_has_no_wrong_parameter` and `test_interval_is_widened_where_the_information_falls_along_the_ridge`.
