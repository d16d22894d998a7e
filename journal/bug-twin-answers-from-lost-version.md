# A twin answers from a version that the ledger has given up

**How it showed.** A seed of the simulation failed with "node-2 read version=1, not 2".

**Cause.** A node was paused, and a copy without its earlier stores was started. The copy committed `DiaryVersionLost`, and its own session two entries later. A query opened between the two.
The original, which had resumed, still held the session and the version, and answered from it, although the ledger had counted its residents as changed. An import already ended the session for this reason.

**A wrong guess.** That answer was a repeat, so the node's reuse of sums was the first suspect. The trace showed that a fresh task would have read the same store.

**Fix.** A loss that affects a job ends the node's session. A repeated statement affects none, so it does not.

**Test.** `test_lost_version_ends_the_session_that_a_twin_may_hold`.
