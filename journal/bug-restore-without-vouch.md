# Operators that were all restored recovered without a vouch

**Found.** It was a documented limit. Restored together, the operators resumed on the rolled-back ledger with no vouch
on record, and nodes and clients then rejected it.

**Cause.** A restored log looked like one after a power cut.

**Fix.** The [stale mark](bug-restored-minority-forks.md). It survives restarts, and is cleared in the write that
completes a recovery. The vouch may now name every operator.

**Test.** `test_backups_on_every_operator_need_a_vouch_even_after_restarts` in
`tests/consensus/test_restored_disks.py`.
