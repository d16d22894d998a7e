# Composite identifiers collided on a hyphen

Found by an independent model tester.

**Symptom.** (`1-1`, `2`) and (`1`, `1-2`) became one resident, or one trip.

**Cause.** The parts were joined without escaping.

**Fix.** A trip's parts are escaped. A resident's joined identifier is public and must stay, so two tuples with one result
stop the import. The store keeps the tuples that have a hyphen inside a part, for later imports.

**Test.** `test_different_identifiers_are_different_trips` in `tests/importer/test_trip_identity.py`, and the test after it.
