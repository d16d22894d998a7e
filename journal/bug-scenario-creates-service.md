# A fare scenario created transit service

Found by an independent model tester.

**Symptom.** With a no-service code on 20% of the trips, free fares gained 0.169 of the share for 0.100, and the filter
`cost_transit > 3` counted the coded trips.

**Cause.** The code read as infinity in every operation, and availability was evaluated on the scenario's value.

**Fix.** The code is missing in every operation but the service test `COLUMN < 1e30`, which recorded models already
contain. A scenario adds a mode to a coded trip only if the mode's other conditions were false there and the scenario
makes them true. Utilities and availabilities [still read it as infinity](bug-code-comparison-drops-trips.md).

**Test.** `tests/dictionary/test_value_semantics.py::test_only_a_change_of_an_availability_adds_a_mode`, and the one
before it.
