# `compare` missed a restriction on a multiplier, and trusted a Wald test at a bound

Found by an independent model tester. A logit against `b * (1 + m * female) * cost` got Vuong's test. And a Wald test of an
estimate at its bound gave p = 0.07 for a gain of 230 in log-likelihood.

**Causes.** Only exponents were tried at fixed values. At a bound the score is not 0, so the distance from the restriction
understates the gain.

**Fix.** Every parameter that occurs only in nonlinear terms, and whose name the smaller model lacks, is tried at fixed values too.
A restriction that moves an estimate off its bound gets Vuong's test.

**Cost and limits.** Up to 32 more trials in the planner. A multiplier is found only if the term's other parameters keep their names.

**Tests.** The multipliers' cases in `tests/tasks/test_comparison_nesting.py`, and `test_estimate_at_a_bound_gets_vuongs_test`.
