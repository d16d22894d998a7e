# `job continue` straight after `job limits` excluded no node

**Found.** An independent model tester. The command succeeded, and 3 of 3 jobs stayed paused.

**Cause.** Any change of limits cleared the job's missing nodes, which the leader listed again up to a second later.

**Fix.** Only `job continue` clears them. The leader repeats its pause after a change, to state the new limit.

**Test.** `test_change_of_limits_keeps_the_nodes_that_a_job_can_continue_without`.
