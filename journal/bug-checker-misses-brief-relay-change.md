# The history checker took a brief change of relays for a violation

**Found by** one run of `test_promises_hold_under_faults` in the full test suite.

**How it showed.** `P4.ready_node`: a query counted one node's 83 residents as unreachable, although the polls before and after it showed all ten nodes as ready.

**Cause.** The check was wrong. A relay was killed between those two polls, and five nodes logged the lost link. They had all moved to the other relay by the leader's next poll,
0.15 s after the kill, so no poll showed the outage. The check assumed that polls see every outage.

**Fix.** The check exempts only the queries that were open between the last poll before a relay's kill and the first that shows all nodes on the remaining relays.
A first version exempted half a second, which was 17 of the 519 steps. An independent model tester confirmed the false alarm, and asked for this narrower rule.
A second reading narrowed it again: a query that was sealed before the kill is not exempt, and the poll must lie within that fault, since one of a later fault would exempt every query in between.

**Test.** `tests/history/test_absences.py` has the bounds of the exemption. The record of that run fails the earlier check and passes this one. `omit_ready_node` in `test_checker.py` still shows that the check detects an omitted node.
