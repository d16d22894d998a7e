# `pooled` reported an unidentified nest parameter as converged at 1

Found by an independent model tester.

**Symptom.** With a nest over constants and one dummy, `theta` was `at bound`, and the other parameters had narrow
errors, 23 of which they were from the generating values.

**Cause.** Parameters at a bound were removed before the test for flat directions, although no score pushed against the
bound.

**Fix.** Such a parameter takes part in the test. The same function also computed the other errors with every
unidentified parameter held constant, which made them too small; now only the flat directions are left out.

**Test.** `tests/model/test_pooled_nonlinear.py::test_nest_of_constants_is_unidentified_and_leaves_the_other_error_whole`.
