# The error that stopped a server was not a log record

Found by an independent model tester.

**How it showed.** On a full disk the last line was plain text, and no record had the level `error`.

**Cause.** `run_process` let the exception reach the command line's handler.

**Fix.** `run_process` logs the cause and exits with status 1. Python's warnings become records too.

**Test.** `tests/test_runtime.py`.
