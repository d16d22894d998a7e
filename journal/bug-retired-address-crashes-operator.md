# A cancelled dial ended a starting operator

Found by an independent model tester.

**How it showed.** An operator exited with an empty error when a removed operator's address accepted and closed
connections.

**Cause.** Cancelling the dial left the TLS waiter's `ConnectionResetError` unread, which `runtime.py` took as fatal.
An exception other than `OSError` also ended dialling for good.

**Fix.** As for [the malformed request](bug-malformed-target-kills-http-process.md). `maintain_link` retries after any
exception.

**Test.** `tests/test_runtime.py` and `test_unexpected_failure_of_one_dial_does_not_end_dialling`.
