# A start that was ten times too large gave a wrong, converged logit

An independent model tester fitted a linear logit on London with `--start-from` a Box-Cox fit of the same names. It ended `converged`, with coefficients twice their size.

**Cause.** The start saturated the probability of walking. The few residents who opposed it had scores in layers that noise hides, so the search stalled. The convergence test
passed because the likelihood is straight there: the scores' variance was 160 to 550 times the curvature, against 4 in right fits. The sandwich then gave an interval that held any step.

**Fix.** `given_starts.py` compares the log-likelihood at the start with that at 70% of it, and uses the default start unless it rises. 6 of 6 such fits then converged, at most
1.3 standard errors off. Independently, `convergence.py` withholds a fit whose wide interval comes from such a ratio; without the first fix, it withheld 4 of 4.

**Failed attempt.** Requiring a significant rise discarded every right start at epsilon 1.

**Cost.** One query of 0.25% to 1% for a fit with starts. At epsilon 1, noise discarded 1 of 6 right starts, which took 55 steps instead of 39.

**Test.** `tests/estimation/test_given_starts.py`.

## Two faults of that fix

A second model tester found both. One start of 8 times its size, for an attribute of few trips, did not show in the total. Starts beyond 4 units are now replaced without a query; at 6 units, 1 of 6 such fits still failed.
That also discards London's right starts, at a cost of about 12 steps. And a bound that saturated the probabilities was taken for a stall, so parameters at bounds now count as fixed in that test.
