# Moves between nodes lost diaries, used backups, enrolled erased residents and stopped running nodes

**Found by** an independent model tester, as costs of the [fixes for a node's new name](bug-new-name-accepts-outdated-store.md).

**How they showed.**

1. A node that had erased its copies of 10 residents took them, as erased, from the node with their diaries.
2. A backup answered under a new name that had enrolled as many new residents as it took over.
3. After any node's revocation, an unrelated node enrolled a resident who was erased before enrolment.
4. A running node of 600 residents that took over 700 left all queries until an import with `--replace`.

**Cause.** An enrolment doubled as a move. The node could not ask where a key was, so it sent every resident that might move. The ledger
could not see the store, so it guessed from counts whether the node was a successor that had to inherit the import counter.

**Fix.** Each side now decides what it knows.

- A node looks up its keys at the leader, which appends nothing. It sends no identifier of an erased resident.
- `ResidentsMoved` names the revoked node and its last import. The node sends it only if the store descends from that import, has replaced all
  trips since, or first got those residents afterwards. For the last case, the manifest has the import that [claimed](bug-split-takes-residents-without-diaries.md) each resident. An import before the
  node's first enrolment does not count, since it may be [one week on an empty disk](bug-weekly-import-readmits-lost-store.md). No node inherits a counter.
- An erased resident never moves. `CopiesErased` binds the node that erased the copy, and its successors if the resident is on one of its sources.
  While a store has diaries of a node that erased a copy, that resident waits until the store has succeeded that node.

The count rule, the number of revoked nodes and the node's list of submitted enrolments are deleted.

**Options that were rejected.** A move that a live enrolment can override would shrink the roster of a running node, which defines the bits of open queries.
Letting a revoked node's erased copies bind everyone would delete a whole node's diaries after a mistaken import into an abandoned node.
Moving only residents who have trips would show the ledger who has none.

**Limits.** A request to erase that arrives between a revocation and the move looks exactly like the removal of a copy. It therefore does not reach
an unrelated host who imports the same resident. A takeover by a plain import is trusted to bring whole diaries, as `--replace` is.

**Cost.** One or two more round trips for each 1,000 residents that a node adds. A node whose copies are older than the revoked node's last import
needs `--replace`, even if that import was only an erasure.

**Tests.** `tests/node/test_moves.py`, whose seeded model renames, splits, merges, erases and restores backups with real stores and node drivers;
`tests/deterministic/test_renamed_node.py` and `tests/ledger/test_moved_residents.py`.

[Declared moves](declared-moves.md) have since replaced the claims, and the tests of their thresholds.
