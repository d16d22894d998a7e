# Any rewrite returned an outdated store to queries

Found by an independent model tester.

**Symptom.** After a backup was restored, one `node erase` or weekly import made the node ready. A week of trips was
missing (a drive share of 1.000 for 0.500), and an erased diary was back.

**Cause.** The only test was that the store's counter was not below the ledger's, and every rewrite set it to the wall
clock.

**Fix.** The manifest lists the counters of the store's predecessors. A node is ready only if the ledger's counter is
among them, or precedes an import that declared itself complete: one with `--replace`.
A blocked node writes the ledger's counter to its directory, so that `node status` reports it and an import
refuses to add to the store. An erasure in place cannot grow the manifest, so it adds 1 and each file has a range of
counters. While the clock is behind the counter, the step is random, or a restored backup would reach the lost store's
counter. The ledger's rule is unchanged, so this works before a format upgrade too.

**Cost.** A recovery needs `--replace`, unless the directory's import history shows that the files are complete. Nothing
can check a declared recovery against the lost store.

**Test.** `test_store_in_queries_always_equals_the_model` in `tests/node/test_store_recovery.py`, and
`tests/cluster/test_node_stores.py`.
