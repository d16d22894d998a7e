# A small power of a cost that is often 0 fails in half of its fits (open)

An independent model tester fitted `b * cost ** power` on London, where the power is 0.2, at epsilon 2 to 4. 5 of 7 fits gave no estimate; in one process, 6 of 12.

**Cause.** The search takes the term's level for absorbed by the constants, and so passes through an infinite b at power 0. Where a fare is 0, it is not absorbed.
The power's private standard error, about 0.16, also reaches that point, and is at the limit of 0.6 units for a determined parameter.

**Failed attempts.** Normalizing by the term's value instead of its slope gave nearer estimates, but 7 of 12 fits were then not identified. [Measuring the ridge](bug-unmatched-terms-never-converge.md) on top converged in 3 of 6.
A fix would need a ladder that detects the zeros, and a unit for the exponent that follows its measured effect.

**Test.** `test_small_power_of_a_cost_that_is_often_zero_converges`, which is expected to fail.
