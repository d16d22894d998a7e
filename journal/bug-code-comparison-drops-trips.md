# A comparison with another mode's no-service code dropped the trip

Found by an independent model tester, who was trying to break a fix.

**How it showed.** With `available = "time_transit < 999"` on park-and-ride, a forecast gave a drive share of 0.331
for 0.44. The previous release was right.

**Cause.** [The fix for scenarios](bug-scenario-creates-service.md) made the code missing in every expression, also in
other modes' availabilities and utilities.

**Fix.** A model's utilities and availabilities read the code as infinity again, which is also what earlier fits
meant. Filters, segments, weights and scenarios read it as missing.

**Test.** `test_code_of_one_mode_leaves_the_trip_usable_for_the_others` in `tests/dictionary/test_value_semantics.py`.
