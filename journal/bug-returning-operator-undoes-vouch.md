# A returning operator put the vouched survivors back into recovery

**Found.** An independent model tester. Three of five operators served after a restore and a vouch. When a fourth
started, all three waited for the fifth for ever.

**Cause.** The fourth remembered higher incarnations of the survivors. Each began a new recovery and reported itself
as not recovered, so no quorum was left.

**Fix.** A process that has recovered, and only needs a higher incarnation, has forgotten nothing. It still counts as
recovered, in its own quorum too. The new incarnation reaches a majority that includes it, and every later quorum of
other operators intersects the rest of that majority.

**Rejected on paper.** Discarding the incarnations from before a vouch, which can revive a cancelled vote. Raising the
counter at a vouch, which repeats when one backup is restored twice.

**Cost.** One election when the operator returns.

**Test.** `test_returning_operator_with_later_incarnations_does_not_undo_a_vouch` in
`tests/consensus/test_restored_disks.py`.
