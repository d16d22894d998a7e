# During an upgrade, `job continue` needs an old operator (open)

Found by an independent model tester, who was trying to break a fix.

**How it showed.** A paused job held back the last old operator, and upgraded operators refused its `job continue`
until the upgrade had ended.

**Cause.** Its entry has new fields, which the earlier release cannot decode.

**Fix.** None yet. Upgraded operators would have to write the entry in its earlier shape. The guide gives the way out:
`--operator` with an old operator.

**Test.** `test_outage_limits_of_an_earlier_releases_job_can_change_during_the_upgrade`, which is expected to fail.
