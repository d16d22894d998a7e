# One node with an old disk let a query be released for a second cohort

**Found** by an independent model tester, on real processes. Two operators and one node with a third of the residents
returned from old images, the administrator vouched, and the other nodes stayed away. After 61 s, a query that had been
released for 770 residents was released for 750.

**Cause.** [An earlier fix](bug-operator-change-fails-job.md) let any witness with more residents than the outage limit
prove that no other seal exists. The timeout then waived the majority of witnesses, so one old checkpoint decided.

**Failed attempt.** The timeout ended the wait only once the nodes of half of the sealed cohort had returned. Another independent model tester got
the second cohort again, with one node of over half of the residents, and by revoking an absent node, which counted as returned. The same tester blocked a job
whose own nodes all ran, because the sealed query's residents were in another region.

**Fix.** The witnesses must exclude another seal even without the largest of them, unless they are all of the sealed nodes. Otherwise the query
waits, and is void once every other sealed node is revoked or has returned without a checkpoint. Two old node disks can still decide.
At first a majority of witnesses was exempt, and a third tester completed one with three idle nodes of 5 residents. The cost of ending that: where one node holds nearly all residents, the query waits for the others.

That tester also had a query voided because its large nodes had been renamed long before: every resident who had ever moved was disregarded. Now only moves after the opening count.

**What remains.** All jobs wait for an undecided query, as when a single node has returned, because an operator holds one epoch key. Its job now says so, and no job expires meanwhile. Publishing a new key
beside the old one would end that, but changes the key file, the mask worker and the rule by which keys are erased, so it was not built for a wait that loses nothing. Voiding the query
after a timeout was tried before, and [lost paid steps](bug-operator-change-fails-job.md) on intact disks.

That tester also got a second cohort in two ways that are open, for lack of time. A rebuilt node takes a checkpoint from the first leader after the vouch, and the next leader counts it as a witness.
Refusing every checkpoint from after the vouch would void paid queries at a change of leader, so the checkpoint would have to record where its chain began. And a node that cannot write keeps answering with its earlier file.
Deleting that file would lose the node's guard against a rollback. Both have a test that is expected to fail.

**Test.** `test_seal_on_an_old_disk_is_not_unmasked_after_a_later_leader_sealed_the_query`, with a delay of 90 s,
`test_vouch_voids_nothing_if_only_nodes_without_the_jobs_residents_return` and `tests/operator/test_witnesses.py`.
`test_query_that_waits_for_nodes_after_a_vouch_blocks_no_other_job` is expected to fail.

**Since then,** a vouch [decides a sealed query without the nodes](forced-recovery.md#a-sealed-query), and the witnesses and their tests are gone.
