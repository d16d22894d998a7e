# Analyses of an earlier fit dropped the trips with a newly declared code

Found by an independent model tester.

**Symptom.** After 999 became a no-service code, `predict` gave a transit share of 0.223 for 0.178, with no warning.

**Cause.** The job applied the new dictionary's codes, but the fit's recorded model lacked the matching availability.

**Fix.** Every analysis resolves its fits' models against the current dictionary again. Resolving twice changes nothing.

**Test.** `tests/dictionary/test_value_semantics.py::test_earlier_fit_gets_the_conditions_of_a_later_dictionary_once`.
