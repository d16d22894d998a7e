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

**Restarted nodes.** At first only nodes that had kept running counted, because a checkpoint was stored once or twice a minute. A
node now stores it for each new leader, before it answers. Its disk may be old too, so the leader waits for a majority of the nodes,
or for 60 s after the last arrival, and one node that has seen more voids the query. The ledger records that, so a second leader after
the vouch, which used to find no witness, can count the nodes that the first has answered.

**An early node.** Another tester had one node of 50 return 70 s before the rest, and those 60 s voided the query. Too few witnesses now void it
only once half of its cohort is back, since other jobs would wait until then anyway. A first version counted nodes, and the next tester
blocked every job with four small nodes of eight away. That query now also gives its step: a seal without the other four would have exceeded its outage limit.
While most residents stay away, `consortium cancel`, or the revocation of their nodes, ends the wait without the step.

**Backups.** A vouch for backups ended the query even if the operators still had their keys, as when only their logs were damaged. It is now
treated like any vouch. The query is void at once if too many operators publish new keys, so that a restore without keys does not wait for nodes.

**What remains.** Without those keys, a query that is sealed in a backup is void. Its nodes could encrypt their mask keys again, but only if every one has kept
running since, and a new answer has new noise, so it is a second release. If a node has seen later entries, the step is among those that the restore lost. The backup must not hold the keys, since their erasure is what protects
old sums. The charge cannot be returned, since the lost entries may have released the result. A backup cannot wait for a moment
without a seal either: a fit's step can share its batch with the next seal.

**Cost.** One more write on each node per election. Other jobs wait for the decision.

**Tests.** `tests/deterministic/test_voids.py`.

**Since then,** a vouch [decides a sealed query without the nodes](forced-recovery.md#a-sealed-query). A change of operators still waits for it.
