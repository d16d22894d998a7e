# `theta = 1` became 1.0000000000000002

Found by an independent model tester.

**How it showed.** The restriction was marked inaccurate in about one fit of five.

**Cause.** A least-squares solution was compared exactly with the bound.

**Fix.** A value within rounding error beyond a bound is set to it.

**Test.** `test_restriction_to_a_bound_is_not_rounded_beyond_it` in `tests/client/test_derived_values.py`.
