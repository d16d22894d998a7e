# Rejected submissions filled the log

Found by an independent model tester.

**Symptom.** One researcher's rejected submissions added 234 MB to every operator's log in 30 s, at no charge.

**Cause.** The quota and the cohort were checked only when the entry, with its model, was applied.

**Fix.** The HTTP process runs the state machine's own check first, and appends neither a rejected submission nor a repeated one.
Only a submission that loses a race with another entry is still rejected in the log.

**Cost.** One more forecast of the cohort per submission, in the HTTP process.

**Test.** `test_rejected_and_repeated_submissions_stay_out_of_the_log`.
