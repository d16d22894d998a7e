# `sd = 0.001` had four times the statistic of `sd = 0`

Found by an independent model tester.

**How it showed.** 23.7 against 6.0.

**Cause.** The step was linear in the variance only for a target of exactly 0.

**Fix.** It is for every lower target.

**Test.** `test_statistic_grows_continuously_as_a_standard_deviation_is_restricted_towards_zero` in
`tests/client/test_derived_values.py`.
