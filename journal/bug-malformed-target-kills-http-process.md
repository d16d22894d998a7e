# One malformed request ended an HTTP process

Found by an independent model tester.

**How it showed.** `GET https://xn--a.invalid/readyz` got no answer, and the process exited at its next garbage
collection.

**Cause.** aiohttp builds the request outside its error handling, so the connection's task ended with an exception
that nobody read. `runtime.py` took every such report for a fault of the state.

**Fix.** An unread exception of a task or future is logged. The one unawaited task that changes state uses
`raise_task_exception`. The request factory is guarded, so the client gets a 400.

**Test.** `tests/test_runtime.py`, and `test_malformed_request_gets_the_error_document_and_is_not_logged` in
`tests/cluster/test_request_guards.py`.
