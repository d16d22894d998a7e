# A repeated submission was refused after the dictionary changed

Found by an independent model tester.

**Symptom.** The same `tabulate --job-id study` failed with "belongs to a different job" once the dictionary had one more mode.

**Cause.** Submissions were compared after the dictionary had filled in their labels.

**Fix.** A job records a hash of the request as it was sent, and the route compares that before it consults the dictionary.

**Test.** `test_submission_can_be_repeated_after_the_dictionary_changes`.
