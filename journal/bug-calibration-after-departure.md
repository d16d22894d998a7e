# A calibration missed its targets after a late departure

**Found by** an independent model tester.

**How it showed.** A rural node with a quarter of 30,000 residents left before the last query. Six of six jobs converged, 7 to 11 standard errors from the constants that the others need.

**Cause.** The earlier queries had solved for the old population, so the last Newton step was long. The covariance had no term for that step's curvature. An import or an outage could do the same.

**Fix.** Every calibration's covariance now includes a bound on the second-order error of its last step, from the measured substitutions. It needs no knowledge of why the step is long.
In simulated jobs the worst error fell from 168 to 1.6 standard errors.

A tester then showed errors of 6 standard errors in a nested logit, where the curvature is larger. The bound now allows for [the nests' scales](bug-nested-calibration-too-wide.md).
The lower bounds of an availability in `share_equations.py` and `target_reachability.py` still assume a logit's derivatives; no wrong result from that is known.

**Tried.** With that bound as the end of the 95% interval, errors still reached 2.2 standard errors, since a constant follows from two shares. Another step would need budget that every job holds back.

**Cost.** On three real surveys without a departure, median standard errors grew by at most 0.01. After a quarter of the residents with far longer trips left, they were 0.03 to 0.1 instead of 0.003 to 0.008.

**Tests.** `tests/tasks/test_calibration_departures.py`.
