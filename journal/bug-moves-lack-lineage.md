# A move to another node enrols erased residents, or stops a running node

**Found by** an independent model tester, as costs of the fixes for a node's new name. Both are open.

**How they show.** After any node's revocation, an unrelated node enrols a resident who was erased before enrolment. And a running node of 600 residents
that takes over 700 leaves all queries until an import with `--replace`.

**Cause.** A node cannot ask whether a key is on a revoked node, and the ledger cannot tell a running node from a backup that has enrolled new residents.

**Why they stay.** Undoing the first loses an erasure, and undoing the second lets an outdated store answer. A fix needs new messages, which were not tried.

**Tests.** `test_revocation_of_an_unrelated_node_enrols_no_erased_resident` and
`test_running_node_that_takes_over_more_residents_keeps_its_import_counter`, both expected to fail.
