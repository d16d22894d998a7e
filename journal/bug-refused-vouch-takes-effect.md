# A refused vouch took effect later

**Found.** An independent model tester. `operator vouch a b c d` was refused because d was down. When d started, the
others resumed from a backup, although an intact operator was about to return.

**Cause.** The command posted to one operator after another and reported only the last failure. Each operator kept the
vouch for ever.

**Fix.** The command first waits until all the named operators run and reach one another. A failure after one has
accepted is `unconfirmed`. An operator drops a vouch that has had no quorum for 10 s.

**Test.** `test_refused_vouch_does_not_take_effect_later` in `tests/cluster/test_partial_administration.py`, and
`test_vouch_for_an_operator_that_does_not_report_lapses`.
