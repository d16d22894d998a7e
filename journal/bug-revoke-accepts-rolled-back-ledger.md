# A revocation got a receipt from a ledger that was rolled back

Found by an independent model tester.

**Symptom.** `consent show` reported the rollback, but `consent revoke` with the same client state succeeded. Its receipt named an entry
of a history that the administrator might then discard.

**Cause.** The route skips the read barrier, and only the barrier checked the client's checkpoint.

**Fix.** The revocation still commits first, because it should hold on whichever ledger runs jobs. The route then checks the checkpoint,
and answers `diverged` instead of giving a receipt.

**Test.** `test_revocation_on_a_rolled_back_ledger_gives_no_receipt`.
