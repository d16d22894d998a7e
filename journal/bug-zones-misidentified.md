# Trips got another zone's skim values

Found by an independent model tester.

**Symptom.** A fare district named `zone` was preferred to `TAZ` (143 of 144 times wrong), and zones 1.1 and 1.10 were
merged.

**Cause.** The first candidate property won, and identifiers were compared as floats.

**Fix.** Properties that disagree need `zone_id`. Only whole numbers are compared as numbers, and two spellings of one
zone, or a lookup with a duplicate, stop the import.

**Test.** `test_rival_zone_properties_need_a_choice` in `tests/importer/test_ambiguous_input.py`, and the test after it.
