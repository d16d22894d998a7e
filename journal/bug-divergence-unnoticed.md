# Operators whose states diverged did not notice

Known from the design of snapshot transfers, and shown by an independent model tester with two versions of Python: one operator had
charged nobody for a job, and `status` said healthy.

**Cause.** Operators compared their logs, but never what they derived from them.

**Fix.** From format 4 the state has a running digest of every rejection, each query's count of eligible residents and the total
of all charges after each seal. Heartbeats carry it with its log position. An operator logs a peer that differs, and stops if a majority does.

**Rejected.** A digest of the whole state costs a pass over all residents for each comparison.

**In the audit.** Operators notice a difference only once it changes one of those, and never if a majority has copied one wrong
snapshot. So an export's signed head now has a digest of the operator's residents, rules, spending, revoked names and jobs, and the
audit compares it with its replay. That pass is made once per export.

**Tests.** `test_operator_that_derives_another_state_stops`, `test_audit_fails_if_the_operators_snapshot_is_not_the_replayed_state`.
