# `compare` tested the wrong restriction for a dummy of a no-service code

An independent model tester found it. With the irrelevant term `b * (time_transit < 1e30)`, `compare` gave a Wald
statistic of 1,205 to 2,307 where the fit implied 0.2 to 0.5. No release had the bug.

**Cause.** The synthetic trips on which nesting is decided were clipped to the dictionary's ranges and never held the
code. The dummy was then a second constant, and least squares split the first between the two.

**Fix.** The task records which columns have a code, and the synthetic trips draw it as infinity. Each trip's
differences are taken from its first valid alternative, so a code does not remove the trip. If the larger model's design
is still rank-deficient, no restriction is reported and `compare` uses Vuong's test.

**Tests.** `test_dummy_of_a_service_code_is_restricted_to_zero` and the two after it, in
`tests/tasks/test_comparison_nesting.py`.
