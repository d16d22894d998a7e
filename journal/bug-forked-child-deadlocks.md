# A forked child's client could deadlock

Found by an independent model tester.

**How it showed.** About 1 in 250 children of a parent with 12 reading threads hung in its first handshake.

**Cause.** The stacks suggest an OpenSSL lock that another thread held at the fork.

**Fix.** A fork waits until no request is in progress (`client/fork_barrier.py`). Cost: up to 2 s for a fork while a
request waits for its operator.

**Test.** `test_fork_waits_for_the_requests_of_other_threads`.
