# The dictionary's label n/a was read as missing

Found by an independent model tester.

**Symptom.** A share was 0.590 for a true 0.419, since 29% of the residents had that label.

**Cause.** The built-in missing texts applied whatever the column's labels.

**Fix.** A label of the dictionary wins, unless the mapping lists it under `missing_values`.

**Test.** `test_label_of_the_dictionary_is_not_a_missing_value` in `tests/importer/test_ambiguous_input.py`.
