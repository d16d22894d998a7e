# The resident's page omitted studies, and gave costs in epsilon

Found by an independent model tester.

**How it showed.** After 11 jobs for another purpose it said "No recent study has used your diary". After any save,
earlier costs read "epsilon 1 of your allowance".

**Cause.** The overview covered the consortium's last 10 jobs. The record does not say whether a grant changed the
allowance, so the page gave up on shares.

**Fix.** The page reads earlier jobs until it has five studies or has accounted for all that is spent. A cost before a
grant is a share "of your present allowance". Cost: one more read per 100 jobs, for a resident with few and old studies.

**Test.** `test_page_lists_a_study_that_precedes_the_recent_jobs` and
`test_study_before_a_grant_is_named_as_a_share_of_the_present_allowance`.
