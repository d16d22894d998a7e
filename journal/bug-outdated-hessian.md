# A fit kept a Hessian from before a departure

**Found by** an independent model tester.

**How it showed.** A node with a fifth of the residents, and five sixths of a dummy's, left after the search. Seven of seven fits converged 6 to 8 standard
errors from the remaining cohort's optimum, with an interval narrower than a non-private fit's.

**Cause.** Only scores were discounted after a departure. The Hessian was four times too large for that coefficient, so the Newton steps and the standard error were too small.

**Fix.** If a share d has changed, a parameter that a fraction f determines may have lost h = d / f of its curvature. From h = 0.1, the next round measures the Hessian
again, and the earlier ones are dropped. If no round is left, the standard error grows by 1 / (1 - h), up to fourfold, and by what the step may have fallen short.

**Failed attempt.** With a new Hessian, the last round's step was long, and a departure just before it left 3 of 3 fits `not converged`. The test for a moving
parameter now allows for the shift by each parameter's own fraction.

That alone let a wrong answer through. After an import of four more weeks at one node, the old Hessian was too small, the first round overshot, and the long last
step ended 7.2 standard errors off. Half of the last step now counts as an error, which gives 1.9.

A tester then removed 91% of a district, and 10 of 15 fits missed by up to 4.2 errors: the step covered a tenth of the shift. From h = 0.5 to 0.75, the
departed residents now also come to count as an outage.

**Open.** In 28 fits with a large import at one of the last four steps, the 20 that converged covered. Eight ended `not identified`, all with the import at the second or third last step.
In five more such fits, the convergence test failed only on the allowance: a standard error of 5 to 8 for the district's coefficient, so passing them would give nothing usable. The slope kept an interval in all five.
No budget is left there to measure the new diaries. A node could keep a job's old diaries instead, but [a restart loses them](bug-population-changes.md).

**Cost.** In one process, departures at the first nine steps of a fit of 13 or 14 gave standard errors 1.1 to 1.6 times the non-private ones. Later ones gave up to 48 times.

**Tests.** `test_regional_coefficient_describes_those_who_remain` and `test_fit_describes_the_diaries_after_a_late_import`.
