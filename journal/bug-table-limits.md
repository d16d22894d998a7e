# A tiny range looked like an outage, and 150 labels were refused

Found by an independent model tester. `mean x(0, 1e-320)` raised on every node, and `count by zone`
was refused beyond 100 labels.

**Cause.** A clip bound underflowed, and classes were stored in one byte.

**Fix.** A range below 1e-15 is refused, and a column may have 1,000 classes. A job's cells must
still fit into one query, which allows about 2,000. More would need several surveys in one job,
sparse sums on nodes, and a result of several ledger entries.

**Cost.** None.

**Test.** `test_range_that_would_underflow_is_refused` and
`test_column_may_have_more_classes_than_a_byte_holds`.
