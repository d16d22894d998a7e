# One node with an old disk let a query be released for a second cohort

**Found** by an independent model tester, on real processes. Two operators and one node with a third of the residents
returned from old images, the administrator vouched, and the other nodes stayed away. After 61 s, a query that had been
released for 770 residents was released for 750.

**Cause.** [An earlier fix](bug-operator-change-fails-job.md) let any witness with more residents than the outage limit
prove that no other seal exists. The timeout then waived the majority of witnesses, so one old checkpoint decided.

**Fix.** The timeout ends the wait only once the nodes of half of the sealed cohort have returned.

**Cost.** The query's step waits while most residents are away, as every other job does.

**Test.** `test_seal_on_an_old_disk_is_not_unmasked_after_a_later_leader_sealed_the_query`, with a delay of 90 s.
