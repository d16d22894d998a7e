# `--start-from` a failed calibration crashed the handler

Found by an independent model tester.

**How it showed.** Every operator answered 500, and the client reported `unconfirmed`.

**Cause.** Such a job is finished but has no parameters.

**Fix.** It is a bad request that says so.

**Test.** `test_calibration_without_estimates_is_rejected_as_a_start`.
