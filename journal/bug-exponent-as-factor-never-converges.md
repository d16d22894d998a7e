# `b * p * cost ** p` did not converge

Found by an independent model tester, who was trying to break a fix.

**How it showed.** 0 of 7 fits converged. The previous release converged, but 3 of its 5 intervals missed the maximum.

**Cause.** By reading: a parameter that is both a factor and an exponent leaves its term without a transform, and the
fit then fails the test of its information.

**Fix.** The search now [measures the ridge](bug-unmatched-terms-never-converge.md) of every term without a transform.

**Test.** The case `exponent_as_factor` of `test_term_with_a_second_inner_parameter_converges`.
