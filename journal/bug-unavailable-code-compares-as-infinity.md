# A no-service code passed `time_transit > 60`

Found by an independent model tester.

**Symptom.** That filter counted 16,813 trips for 7,811.

**Cause.** The code read as infinity in every comparison.

**Fix.** That of [the scenario's bug](bug-scenario-creates-service.md): the code is missing, except in the service test.

**Test.** `tests/dictionary/test_value_semantics.py::test_no_service_code_is_missing_except_in_the_service_test`.
