# A repeated submission was refused after the dictionary changed

Found by an independent model tester.

**Symptom.** The same `tabulate --job-id study` failed with "belongs to a different job" once the dictionary had one more mode.

**Cause.** Submissions were compared after the dictionary had filled in their labels.

**Fix.** A job records a hash of the request as it was sent, and the route compares that before it consults the dictionary.

**Jobs of earlier releases** have no hash, and this release adds more to a task, so another independent model tester could not repeat their fits and
comparisons after the upgrade. The route now completes the stored task in the same way before it compares the two. A list of fields to ignore was rejected, since each new field would break it again.

**Tests.** `test_submission_can_be_repeated_after_the_dictionary_changes` and `test_repeated_submission_returns_the_job_of_the_release`.
