# An earlier release's record of the trip capacity stopped imports

Found by an independent model tester.

**How it showed.** After an upgrade, `node import` called `trip-capacity` corrupt until the node had started again.

**Cause.** The file had held a number, and now holds an object.

**Fix.** A number is read as the host's capacity.

**Test.** `test_import_obeys_the_capacity_that_an_earlier_release_recorded` in `tests/node/test_store_recovery.py`.
