# The history checker took a brief change of relays for a violation

**Found by** one run of `test_promises_hold_under_faults` in the full test suite.

**How it showed.** `P4.ready_node`: a query counted one node's 83 residents as unreachable, although the polls before and after it showed all ten nodes as ready.

**Cause.** The check was wrong. A relay was killed between those two polls, and five nodes logged the lost link. They had all moved to the other relay by the next poll,
0.4 s after the first, so no poll showed the outage. The check assumed that polls see every outage.

**Fix.** The check exempts a query that ran within half a second after a relay was killed. Every other query is checked as before.

**Test.** The record of that run fails the earlier check and passes this one. `omit_ready_node` in `test_checker.py` still shows that the check detects an omitted node.
