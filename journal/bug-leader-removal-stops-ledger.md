# Stopping or removing the leader was allowed while its followers were disconnected

**Found.** An independent model tester. `status --can-stop` permitted the stop, and `operator remove` committed. Both
stopped the ledger, and the removal then reported `refused`.

**Cause.** Both counted the operators that reach the leader. The removal is several requests, and reported the error
of a later one as its own.

**Fix.** Heartbeats list the operators that the sender hears. Stopping an operator, or removing the leader, needs a
majority of the others that all reach one another, and health is degraded while two ready operators do not. A failure
after the removal is `unconfirmed`, and names the commands that finish it.

**Cost.** While two of three operators are disconnected, none may stop, because a restarted one needs both others.

**Test.** `test_operator_may_stop_only_beside_a_connected_majority`,
`tests/deterministic/test_restores_and_revocations.py` and `tests/cluster/test_partial_administration.py`.
