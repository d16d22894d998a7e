# An interaction near zero made a power fail

**Found by** an independent model tester. `(b_time + b_work * work) * boxcox(time, p)` spent its budget without an estimate in 10 of 20 fits if b_work was 0. At 840798c, 2 did.

**Cause.** Each coefficient's typical x is corrected from its relative change along the ridge. For a coefficient near 0 that is noise, and the logarithm of x went from 3 to 23.

**Fix.** A coefficient keeps its typical x if another one with the same inner parameter is five times as significant. In one process, 24 of 24 fits then converged, against 9 of the first 12.

**Test.** `test_power_converges_with_an_interaction_that_is_near_zero`.
