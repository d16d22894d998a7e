# After a vouch, a removal timed out with a false cause

Found by an independent model tester, who was trying to break a fix.

**How it showed.** With the relay still down, `operator remove` ended after 36 s with "the majority was lost", again
and again.

**Cause.** A change of operators now waits for a paid query, and after a vouch that query waits for its nodes. The
change was dropped without an answer.

**Fix.** The change is refused at once, with the job and the two remedies. The client repeats it for 30 s, so it goes
through if the nodes return.

**Cost and limits.** The lost operator stays a member until the nodes return or the job is cancelled. That keeps the
paid query.

**Test.** `test_change_of_operators_names_the_job_that_waits_for_nodes_after_a_vouch`.

The same refusal covers a query that was sealed by the earlier release during an upgrade, which no upgraded leader finishes.
