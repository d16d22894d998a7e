# Revoking a researcher started queued jobs at an earlier time

**Found** by an independent model tester, from the code.

**How it showed.** A job that was queued behind the revoked researcher's planned for 600 residents, although the consent of 50 had expired since.
The same time decides which long-absent nodes a job expects. No expired resident was queried, because each query has its own time.

**Cause.** `CredentialRevoked` had no time, so the cancellation and the queue used that of the cancelled job's last step, which can be days old.

**Fix.** In format 4 the entry has the operators' time, like every other entry that ends a job. In an earlier format it is forwarded and written without one.

**Tests.** `test_revocation_of_a_researcher_starts_queued_jobs_at_its_own_time` and `test_revocation_of_a_credential_stays_decodable_by_the_earlier_release`.
