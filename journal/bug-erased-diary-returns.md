# Erased diaries returned after a lost disk

Found by an independent model tester.

**Symptom.** An import with the original residents file stored five erased diaries again, and queries used them.

**Cause.** Only the store knew of an erasure.

**Fix.** A node reports erasures with `DiariesErased`, in ledger format 4. It learns them before it becomes ready, keeps
those residents out of queries, and erases their diaries in place. Empty files under `erased/` tell imports, and outlast
a deleted store.

**Cost.** The ledger shows who has erased a diary. An erasure reaches it only once the node has run.

**Test.** `test_erasure_holds_at_once_and_after_a_lost_disk` in `tests/cluster/test_node_stores.py`, and
`test_erasure_outlasts_the_store` in `tests/node/test_store_recovery.py`.
