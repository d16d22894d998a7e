# The earlier release adopted new caches, and then restarted

Found by an independent model tester, who was trying to break a fix.

**How it showed.** After the new `operator prepare`, an old operator that restarted failed at its first read of a job,
and replayed its log.

**Cause.** Arrays in the caches had gained fields, but their version was unchanged.

**Fix.** The caches have version 3.

**Cost and limits.** An upgrade rebuilds the caches, which `operator prepare` does ahead.

**Test.** `test_stored_caches_of_earlier_format_versions_are_ignored` and the test after it.
