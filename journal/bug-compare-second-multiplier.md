# `compare` gave no Wald test for a second multiplier

Found by an independent model tester. `b * (1 + m * female)` against `b * (1 + m * female + n * cars)` got Vuong's p = 0.68, where
the Wald test has 0.007. Four multipliers at once got no Wald test either.

**Cause.** Nonlinear terms are compared by their structure, and `0 * cars` remained in the restricted one. With four multipliers,
the trial with all at 0 was beyond the limit on trials.

**Fix.** Substitution removes neutral operands, and all zeros is always tried.

**Limit.** The shared part of a nonlinear term must have its operands in the same order in both models.

**Test.** `test_added_multipliers_are_restricted_to_zero`.
