# A tiny range looked like an outage, and 150 labels were refused

Found by an independent model tester. `mean x(0, 1e-320)` raised on every node, and `count by zone`
was refused beyond 100 labels.

**Cause.** A clip bound underflowed, and classes were stored in one byte.

**Fix.** A range below 1e-15 is refused, and a column may have 1,000 classes. The bug's other half was that a
job's cells had to fit into one query, which holds about 2,000. Tables are now divided into groups that fit, each with its own
queries and its share of the budget. Nodes then compute a group's sums in each query, since all 32,000 would take half a megabyte
for each resident. A result that could exceed one ledger entry is refused at submission.

**Cost.** Three more queries for each further group.

**Test.** `test_job_may_have_three_tables_of_the_largest_size`, `test_range_that_would_underflow_is_refused` and
`test_column_may_have_more_classes_than_a_byte_holds`.
