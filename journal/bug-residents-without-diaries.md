# Erased residents, and those of an empty node, stayed eligible

**Found by** two independent model testers.

**How it showed.** After 100 of 1,000 diaries were erased, `count` still gave 999.9 residents, and the node's other diaries had a weight of
1 / 0.9 for ever. Separately, 600 residents of a node without diaries paid for a fit of 100 diaries, and filled the minimum of 500.

**Cause.** The ledger kept both kinds eligible. A node reported an erased resident as offline, and its weights stood in for them.

**Fix.** In ledger format 4, consent excludes the erasures that nodes record, and a node without columns lacks every job's columns.
A job's documents give only counts, so a researcher does not learn who erased a diary.

**Cost.** An erasure counts as a departure for a running fit. A resident without trips on a node that has other diaries still pays, because
leaving them out would disclose that.

**Tests.** `test_erased_resident_is_neither_eligible_nor_charged` and `test_residents_of_a_node_without_diaries_do_not_fill_the_minimum`.
