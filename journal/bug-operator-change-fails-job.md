# A change of operators, or a vouch, discarded a sealed query

Found by independent model testers.

**Symptom.** A tabulation failed with its whole budget charged, after `operator add`, or after a vouch for intact disks, came between
its last seal and its step.

**Cause.** Every membership entry ended all queries and keys. A change waited only 3 s for them, and a vouch not at all.

**Fix for a change.** After the 3 s the leader seals nothing more, and waits for the queries that are sealed. It gives the change up
after another 30 s, and the client reports `unconfirmed`.

**Fix for a vouch.** The sealed query and the operators' old keys outlast it. Unmasking it at once would be unsafe: if the disks are
old, their seal may never have committed, and a later leader may have released the query for another cohort. The two sums would differ
by a few nodes, with little noise. Every node of that other cohort would have synced with that leader, and would hold a checkpoint that
the vouched log lacks. So the leader unmasks once the nodes with a matching checkpoint leave too few for a second seal.

**Rejected.** An entry that confirms each seal costs a commit per step, and misses the common case of a seal that was still uncommitted
when the majority was lost.

**What remains.** The query is void if its nodes have restarted too, because a stored checkpoint may be outdated, and after a restore,
which has no keys. Other jobs wait up to 60 s for the decision.

**Tests.** `tests/deterministic/test_voids.py`.
