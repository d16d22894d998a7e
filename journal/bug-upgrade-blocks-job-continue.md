# During an upgrade, `job continue` needs an old operator

Found by an independent model tester, who was trying to break a fix.

**How it showed.** A paused job held back the last old operator, and upgraded operators refused its `job continue`
until the upgrade had ended.

**Cause.** Its entry has new fields, which the earlier release cannot decode.

**Fix.** Upgraded operators forward and append the entry in the shape of the ledger's format (`ledger/downgrades.py`).
It then lacks the request's identifier, so until the format changes a late copy can act, as in the earlier release.

**The same kind.** A job of format 1 or 2 that waited for its own release had no reason, because `JobPaused` has gained
fields too. A second tester found that `consortium cancel` refused such a job of format 1, which has no entry for it, so
the job held back the upgrade for ever. Once no old operator runs, the cancellation is recorded as a failure that
names the administrator.

**Test.** `test_outage_limits_of_an_earlier_releases_job_can_change_during_the_upgrade` and
`test_upgrade_waits_until_a_job_that_has_spent_is_cancelled`.

**Later.** A live upgrade is now from format 4 only, whose entries have the present shape, so the rewriting was deleted.
