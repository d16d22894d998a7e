# The history test timed out on overloaded cores

**Found.** `test_promises_hold_under_faults` once timed out in `kill_nodes`, and `test_checker` once had a revocation of 12.5 s.

**Reproduction.** Five operators and repeated `kill_nodes`, on four cores that ran another cluster and simulations. The seventh fault
waited 180 s for a step, and some revocations took over 10 s. The consortium was healthy, and all its jobs had finished: the
recorder submitted no further one for four minutes, because its event loop lagged by up to 55 s at a time.

**Cause.** The recorder starts 200 reads a second however slowly they are answered, and made up for its own lag. Each read of such a
backlog found no idle connection and opened one, and those handshakes made the next lag longer. It ended with 24,000 reads that were never
sent. Thousands of handshakes from the residents' own address are also the flood that the README lists as able to delay revocations,
which probably explains the slow ones.

**Fix.** The recorder skips the reads that its own lag has made over 0.25 s late. Without lag its load is the same, and
the residents' requests, the limits and the seeds are unchanged. The fault test now also requires 800 reads during each fault, which is the least
that the earlier recorder sent. The driver waits for them before the next fault, since one fault of a run on overloaded cores had
only 741. A floor of 150 reads a second was tried first. It measures the machine: a run on two overloaded
cores kept every promise at 146.

**Result.** The same faults and seed then passed, with 187 reads a second and at most 1.5 s of lag. The cores were somewhat less busy
in that run, so the two do not isolate the change.

**The floor held by construction.** An independent model tester noticed that the driver waited for the 800 reads after the repair,
so reads of the healthy cluster could supply them all. A fault is now held until its reads have been sent, and the test counts
only the logged reads that started during each hold. The recorder counts reads as it sends them, since waiting for the answers of
paused operators would lengthen faults even without lag. `wipe_operator` and `kill_all_operators` restart at once and have no hold,
so their count still includes the recovery. Reads of `/readyz` and of the dictionary have floors of three seconds' worth per hold.

**Leaked launchers.** Nodes are forked from the launcher and keep its command line, so a running node looks like one. Every cluster test starts
its processes in a workspace. The run above was interrupted, and left none.

**Test.** `test_recorder_skips_the_reads_that_its_own_lag_delayed` and `test_fault_is_repaired_only_after_its_reads_were_sent`.
