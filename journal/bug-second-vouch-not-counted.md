# A second vouch for an older backup did not outrank the first

**Found.** An independent model tester. Nodes and clients rejected the ledger, and a returning operator's abandoned
log replaced a revocation that was confirmed after the vouch.

**Cause.** The vouch's number, and so its term, was the restored log's count plus one, which repeated that of the
first vouch.

**Fix.** The number is the administrator's time in seconds, or one above the highest in the logs, the terms and the
administrator's checkpoint. Checkpoints carry it, so nodes and clients of earlier releases follow without a change.
The documents' `vouch_count` is derived from the log. It omits a vouch that was itself lost with the entries after the
backup.

**Rejected on paper.** The checkpoint alone, because another administrator or a new machine lacks it. Each operator's
own clock, because different numbers would record one vouch twice.

**Cost.** Terms have 17 digits after a vouch, so the metric is now modulo 10^9. Operators of 840798c show the number
as the count, so the client then asks an upgraded one. They accept checkpoints only until 2057.

**Test.** `test_second_vouch_for_one_backup_outranks_the_first` in `tests/consensus/test_restored_disks.py`, and
`test_clients_and_nodes_follow_a_second_vouch_for_the_same_backup`.
