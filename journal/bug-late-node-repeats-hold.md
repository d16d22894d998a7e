# A late node held jobs again, and voided a query that it could not have seen

**Found** by an independent model tester, from the code. Both forms need a paid query that waits for its nodes after a vouch.

**How it showed.** A job that its researcher had continued after a restore was held again when a node returned with a lost checkpoint.
And a node that had been away since before a restore voided the paid query of a later vouch for intact disks, and held all jobs.

**Cause.** `RollbackDetected` always held the jobs. The leader proposed it for any lost checkpoint with a higher index than the query's,
although the indexes of two histories are not comparable.

**Fix.** One vouch holds the jobs once. A checkpoint counts against a query only if its vouch number is at least that of the query's opening, since
no other history can contain that query.

**Tests.** `test_later_proof_of_the_same_rollback_does_not_hold_a_continued_job` and
`test_checkpoint_that_an_earlier_vouch_lost_neither_voids_a_query_nor_holds_its_job`.

**Since then,** a vouch [decides a sealed query without the nodes](forced-recovery.md#a-sealed-query), so only the rule on holds remains.
