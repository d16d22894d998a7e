# A label in another letter case stored a trip twice

Found by an independent model tester.

**Symptom.** `Work` for `work` doubled two dated trips.

**Cause.** Trips were compared by label index, and each spelling has its own.

**Fix.** Comparisons use the index of a label's first spelling. The stored text is unchanged, so it does not depend on
other residents.

**Test.** `test_label_in_another_spelling_is_the_same_trip` in `tests/importer/test_trip_identity.py`.
