# A forked child's client could deadlock

Found by an independent model tester.

**How it showed.** About 1 in 250 children of a parent with 12 reading threads hung in its first handshake.

**Cause.** Inferred from the stacks and from the two attempts below: each request had its own thread, and OpenSSL takes
a process-wide lock, without the GIL, when such a thread exits. A child inherited that lock.

**Failed attempt.** Making a fork wait for the requests in progress was not enough: fork 476 hung.

**Fix.** Request threads are reused and never exit, and a fork waits until they are idle (`client/request_threads.py`).
None of 5,192 forks in two runs hung. Cost: a process keeps as many threads as it has had concurrent attempts, and a
fork takes up to 2 s while a request waits for its operator.

**Test.** `test_thread_that_has_used_tls_does_not_exit` and `test_fork_waits_for_the_requests_of_other_threads`.
