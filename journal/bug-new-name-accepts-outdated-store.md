# A node under a new name answered from an outdated store, or without its residents

Found by an independent model tester.

**How it showed.** A backup under a new name gave a mean of 3.36 for 2.76, and kept an erased diary. If the old name was
revoked only after the new one had started, its 700 residents stayed out of every job.

**Cause.** [A move](bug-allowance-restarts-under-new-name.md) left the import counter and the erasures with the revoked
node. A node never repeated an enrolment that the ledger had skipped.

**Fix.** Erased residents move too, with their erasure, and a node without residents takes the import counter of the earlier
node. The store must then descend from that one. A node's record has the number of revoked nodes, and a node repeats
skipped enrolments when it changes. Repeating them periodically would have filled the log.

The tester also saw residents who had moved to a running node count as offline, in 1 takeover of 8. The leader caches rosters by the
sessions' revision and the number of residents, and a move changed neither. It now advances the revision.

Three faults of the first version are fixed. Giving the counter to any node put a running node out of queries when it took over
residents by a plain import. An erasure that the old name had not reported never reached the ledger, so erased residents with a
known key are enrolled again. And a revocation could commit between the leader's check for open queries and the enrolment, so the
state machine repeats that check.

Another tester found two more. A rebuilt directory, or a node that was stopped just after its enrolment, knew no keys, and so still lost an
erasure. Once any node is revoked, every erased resident is now enrolled, and then erased; and a node saves its keys when it stops. And one
resident who was enrolled before the revocation let a backup answer (a mean of 59.9 for 20). A node now takes the counter whenever one
enrolment moves more residents to it than it has. An enrolment has at most 1,000, so a backup that has enrolled as many new ones still answers.

These rules caused four more faults, and were [replaced by lookups and explicit moves](bug-moves-lack-lineage.md).

**Cost.** A node with skipped residents reads its record every 5 to 10 seconds.

**Tests.** `tests/deterministic/test_renamed_node.py` and `tests/node/test_moves.py`.
