# `compare` lost its Wald test to a bound of an untested parameter

An independent model tester found this regression. Both models had a coefficient at its bound, and the larger one added an effect of
7.8 standard errors. The p-value was Vuong's 0.14.

**Cause.** The restriction matrix had rounding errors in every column, so every parameter counted as tested.

**Fix.** `nesting.py` sets the columns of the orthonormal null space to 0 if they are below its tolerance.

**Test.** `test_bound_of_an_untested_parameter_keeps_the_wald_test`.
