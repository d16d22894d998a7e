# A displaced job that was submitted not to queue failed

Found by an independent model tester.

**Symptom.** A `--no-queue` job waited for an outage. Another submission displaced it, and it failed with "fewer than 500 residents".

**Cause.** The queue tried it again at once, against the reservations that it had just given up.

**Fix.** From format 4, `--no-queue` applies only to a job's first start.

**Test.** `test_displaced_job_waits_although_it_was_submitted_not_to_queue`.
