# A fit converged where most residents' utilities were undefined

Found by an independent model tester.

**Symptom.** With `b_time * sqrt(time + shift)` and an optimum at the edge of the domain, 5 of 6 fits converged at a `shift`
that left 66% to 80% of the residents without a likelihood, with a `rho_squared` near 0.8 and no warning.

**Cause.** A node replaced all 64 values of a resident by 0 if one was not finite. A move out of the domain lost nothing in
the Metropolis test, and removed the residents who would have opposed the next move.

**Fix.** Only the undefined candidate is replaced, by -1e6, so the move loses the whole clip norm for each such resident. The
sensitivity and the work are unchanged. A few residents cannot veto a move under differential privacy, so for a model with a
parameter inside `log`, `sqrt` or a power, the last step also releases the share of undefined residents. If that stands clear
of its noise, the fit gives no estimate and says why. `pooled` already rejected such steps.

The general evaluator also took `0 ** 0.5` and `(-2) ** -2` for undefined when the base held a parameter. They now have the
values that predictions give them.

**Failed attempt.** A penalty that grew with the distance from the domain, so that scores pointed back inside. Those scores
spoiled the whitening basis: with an optimum just inside the domain, 3 of 7 fits converged instead of 5.

**Cost.** For those models, the log-likelihood gets half of its budget, so its noise is 1.4 times as large.

**Tests.** `tests/estimation/test_undefined_utilities.py`, and `test_candidate_with_an_undefined_utility_loses...` in
`tests/model/test_model_meaning.py`.
