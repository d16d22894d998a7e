# keep did not apply to the residents' attributes

Found by an independent model tester.

**Symptom.** A column that the host meant to withhold was stored, and listing an attribute failed.

**Cause.** The list was given whole to the diary, and not to the table.

**Fix.** It is split like the other keys.

**Cost.** A mapping with `keep`, such as one that an earlier `synth` wrote for phone diaries, must now list its
attributes.

**Test.** `test_keep_selects_among_the_residents_attributes` in `tests/importer/test_ambiguous_input.py`.
