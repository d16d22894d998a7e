# The status took a lost leader for lost relays

Found by an independent model tester.

**How it showed.** After a leader was killed, the page said "No relay is connected". With a frozen leader, all five
operators were safe to stop. A dead relay needed "no action", and jobs that waited for nodes were said to omit them.

**Cause.** Counts that no leader had reported were zeros. Readiness outlasts a leader by 3 s, and the page used reports
from before its own timeout.

**Fix.** A report says whether the leader's counts are known (`nodes_unknown` otherwise). A leader that no ready
operator hears is `no_leader`. The page asks again after a timeout, as the command does. `relays_missing` compares the
connected relays with the credentials' list. Cost: the consortium is degraded for up to 5 s after an election, and while
a retired relay is still in the operators' credentials.

**Test.** `test_lost_leader_is_not_reported_as_lost_relays`, `test_missing_relay_is_a_problem` and
`tests/residents/test_health.py`.
