# Queries dropped the trips before a diary's last 8,192

**Found by** an independent model tester, from the documents.

**How it showed.** With 9,000 trips per resident, a share of 0.333 was reported as 0.268. Only the node's log said why.

**Cause.** Padding reserves the work of one diary of the maximum length, so queries truncated longer ones, and imports accepted them.

**Fix.** An import that would leave a longer diary is refused, with the resident, the count and the remedy. An erasure still works on such a store.

**Rejected.** An even sample of the diary keeps shares but not counts or likelihoods. Reporting such a resident as offline would disclose the length.

**Stores of earlier releases** can hold a longer diary. Queries now use all of it, and it counts in full towards the
[fixed capacity](bug-diary-changes-capacity.md). It could outlast one slice's budget, so such a node computes each query in one slice of
the same total time. A concurrent job can notice that, and so that some diary is that long; the node's log says so.

**Tests.** `test_import_refuses_a_diary_that_queries_could_not_use_whole`, `test_every_trip_of_an_overlong_stored_diary_counts`,
`test_overlong_diary_within_the_capacity_does_not_change_a_querys_duration`.
