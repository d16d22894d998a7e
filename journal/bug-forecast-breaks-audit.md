# One valid forecast made the ledger fail its audit for ever

Found by an independent model tester.

**Symptom.** A `predict` job with 16 scenarios and 4 segmentations was accepted and then failed. Every later `audit verify` said
"entry 119 is invalid".

**Cause.** The size check counted only the last query's words, and the first query had more than the limit. The leader appended the
plan unchecked, and the audit takes an invalid entry for proof of a faulty operator.

**Fix.** The size check counts the first query too. The leader runs the state machine's own checks on a plan, a seal and a node's
statement before it appends them: a faulty relay or node could break the audit in the same way. In formats 1 to 3 the audit counts
a malformed plan or statement as rejected, since it changed nothing. A wrong budget, cohort, decision or signature still fails.

**Cost.** The leader checks each seal twice.

**Tests.** `tests/deterministic/test_proposals.py`, `test_first_query_of_every_accepted_forecast_fits`,
`test_malformed_proposals_pass_only_in_the_formats_whose_leaders_appended_them`.
