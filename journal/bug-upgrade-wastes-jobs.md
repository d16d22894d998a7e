# An upgrade wasted jobs

Found by independent model testers, in two forms.

**Symptoms.** During a rolling upgrade, `status` said healthy and an old leader accepted a fit. It failed at step 220 when an upgraded
operator took over, and its charge stood. After an upgrade in place, a restarted planner of the new release failed every job of its old
parent, again after the charge, and a restarted HTTP process ended the operator.

**Causes.** An old leader cannot be made to reject jobs, and a new one failed every job of an earlier format. `status` ignored what
upgraded followers knew. Children were started from the installed package without a check of its release.

**Fix.** Planners and nodes differ between releases, so a job is only ever run by its own. While jobs are active, upgraded operators
campaign late and step down in favour of an old one, and `status --can-stop` holds back the last old operator. If that is stopped
anyway, jobs that have spent pause, and the format stays until they end, so the old release can still return. Nodes and relays answer
only a leader of their own query version. A child compares a digest of the package's source with its parent's and exits if it differs;
a leader that so loses a worker steps down.

**Rejected.** Continuing a job with the new planner would mix two algorithms in one result. Deposing an old leader would make jobs
rejected sooner, but a job that it accepted just before would still need all of the above.

**What remains.** A running operator of an earlier release cannot be changed. If its package is replaced and its planner then exits, it
keeps leading, and jobs wait at no charge until it is restarted. The guide now installs each release in its own environment.

A second attempt found no fix for that. The only new code that runs is the child, which has neither the old planner nor a message
that makes its parent step down. If it answered with a failure, jobs that have spent would end. If it stopped its parent, an operator
would restart without `status --can-stop`. If it paused its parent for an election, its own death would leave the parent paused.
`test_planner_refuses_a_running_operator_of_another_release_and_nothing_is_charged` runs 840798c from the repository's history. That code cannot change, so the job waits for a restart, and the manual makes a new environment an upgrade step.

**Cost.** A handover takes up to 4 s, at most once in 30 s per operator. Researchers can delay the last step of an upgrade with new jobs.

**Measured.** Consortia of 9910925, 564bd18 and 840798c were each upgraded one operator at a time, during a fit of 1,500 steps and
revocations by old and new clients in turn. Each fit finished, all 233 confirmed revocations were in the ledger, and every operator's
export passed the audit. The last run also had a power cut and a vouch while releases were mixed, which voided one query, as
format 3 requires, and refused two revocations.

**Tests.** `tests/deterministic/test_upgrade.py`, `test_last_operator_of_a_release_must_finish_its_jobs`,
`test_child_refuses_to_serve_a_parent_of_another_release`.
