# An unconfirmed fit was said to be safe to repeat

Found by an independent model tester.

**Symptom.** The repeated command drew a new job identifier, so both jobs ran and residents paid twice.

**Cause.** The message was true only of the HTTP request, which holds the identifier.

**Fix.** The message gives the `--job-id` to repeat with, and the exception has it as `job_id`. Two equal commands without an identifier
remain two jobs, since a researcher may intend that.

**Test.** `test_unconfirmed_submission_names_the_identifier_to_repeat_it_with`.
