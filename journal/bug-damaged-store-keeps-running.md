# A damaged store did not stop its node

Found by an independent model tester.

**Symptom.** With a changed byte among the trips, the node was healthy until a job read that column.

**Cause.** Only the header and the manifest were verified on loading.

**Fix.** Every chunk is.

**Cost.** Each load reads the whole store.

**Test.** `test_outdated_store_stays_out_until_it_is_replaced_and_a_damaged_one_stops` in
`tests/cluster/test_node_stores.py`.
