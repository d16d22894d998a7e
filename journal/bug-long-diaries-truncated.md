# Queries dropped the trips before a diary's last 8,192

**Found by** an independent model tester, from the documents.

**How it showed.** With 9,000 trips per resident, a share of 0.333 was reported as 0.268. Only the node's log said why.

**Cause.** Padding reserves the work of one diary of the maximum length, so queries truncate longer ones, and imports accepted them.

**Fix.** An import that would leave a longer diary is refused, with the resident, the count and the remedy. An erasure still works on such a store.

**Rejected.** An even sample of the diary keeps shares but not counts or likelihoods. Reporting such a resident as offline would disclose the length.

**What remains.** A store of an earlier release can hold a longer diary. Queries truncate it until the next import, which is refused without `--replace`.

**Test.** `test_import_refuses_a_diary_that_queries_could_not_use_whole`.
