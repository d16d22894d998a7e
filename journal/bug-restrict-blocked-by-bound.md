# A parameter at a bound made harmless restrictions inaccurate

Found by an independent model tester.

**How it showed.** Half of all restrictions moved a standard deviation of 0 slightly below 0.

**Cause.** The minimum-distance estimate ignored the bounds.

**Fix.** A parameter that crosses a bound is held there and the others are solved again, unless a test rejects that.
The standard errors stay those without the bound.

**Test.** `test_parameter_at_its_bound_stays_there_under_a_harmless_restriction` in
`tests/client/test_derived_values.py`.
