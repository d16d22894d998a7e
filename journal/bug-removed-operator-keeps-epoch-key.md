# An operator that was down at its removal kept its epoch key

**Found.** An independent model tester.

**Cause.** The key was erased only when the removal was applied, and the others closed a revoked operator's links
without a word.

**Fix.** They answer with a notice first. The operator erases its key, marks its log as stale and logs an error. It
ignores a notice from a ledger that is not ahead of its own, which a vouch may have abandoned.

**Test.** `test_operator_that_was_down_at_its_removal_erases_its_key_and_supports_no_recovery` in
`tests/deterministic/test_restores_and_revocations.py`.
