# Operators whose states diverged did not notice

Known from the design of snapshot transfers, and shown by an independent model tester with two versions of Python: one operator had
charged nobody for a job, and `status` said healthy.

**Cause.** Operators compared their logs, but never what they derived from them.

**Fix.** From format 4 the state has a running digest of every rejection, each query's count of eligible residents and the total
of all charges after each seal. Heartbeats carry it with its log position. An operator logs a peer that differs, and stops if a majority does.

**Rejected.** A digest of the whole state costs a pass over all residents for each comparison.

**What remains.** A difference is noticed only once it changes one of those, and an audit does not compare its replay with an operator.

**Test.** `test_operator_that_derives_another_state_stops`.
