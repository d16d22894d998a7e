# A small power of a cost that is often 0 failed in half of its fits

An independent model tester fitted `b * cost ** power` on London, where the power is 0.2, at epsilon 2 to 4. 5 of 7 fits gave no estimate. In one process, 1 of 16 fits at epsilon 4 was also 5.3 standard errors off.

**Cause.** The search took the term's level for absorbed by the constants, and so passed through an infinite b at power 0. Where a fare is 0, it is not absorbed.

**Fix.** One ladder moves b at power 0, with the constants following. If it bends, the term is normalized by its value instead of its slope, and its typical cost is not corrected.
The test's synthetic case converged in 24 of 24 fits, against 0 of 8.

**Failed attempts.** Correcting the typical cost from the ridge, in full or damped: 7 and 10 of 24 London fits converged. [Measuring the ridge](bug-unmatched-terms-never-converge.md) converged in 3 of 6.

**Still weak.** On London at epsilon 2, 15 of 24 fits converge, against 11. The power's private standard error is 0.2 or more there.

**Cost.** One query of 0.25% to 1% for a plain power whose level constants can take up.

**Test.** `test_small_power_of_a_cost_that_is_often_zero_converges`.
