# A fixed threshold made an identified model look unidentified

Found by an independent model tester, who was trying to break a fix.

**How it showed.** A logistic step at a fixed age of 65 was refused.

**Cause.** The check's arbitrary trips have attributes near 1, so that function was flat on them.

**Fix.** A model is not checked if a fixed parameter inside a function is outside 0.25 to 4.

**Test.** `test_fixed_parameter_in_real_units_is_no_redundancy` in `tests/dictionary/test_value_semantics.py`.
