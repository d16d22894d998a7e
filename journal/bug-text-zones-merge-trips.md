# Texts that spell one number merged two trips

Found by an independent model tester, in an earlier fix.

**Symptom.** Without identifiers, trips to the zones `4.1` and `4.10` were one trip.

**Cause.** Labels were compared by their numeric value.

**Fix.** A numeric text keeps its spelling, except for a whole number's `.0`.

**Test.** `test_texts_that_equal_one_number_are_different_trips` in `tests/importer/test_trip_identity.py`.
