# An optional column with a no-service code removed trips from models that did not read it

Found by an independent model tester.

**Symptom.** With `fare_transit` blank for pass holders, a model that did not name it lost their trips: a constant of
-0.30 for 0.10.

**Cause.** The implied availability `fare_transit < 1e30` was missing for a blank cell, which makes a trip unusable.

**Fix.** The service test is false for the code and true for every other cell. It also finds the code in a column that a
node stores as text, where it read as missing.

**Test.** `tests/dictionary/test_value_semantics.py::test_service_test_is_false_for_the_code_alone`.
