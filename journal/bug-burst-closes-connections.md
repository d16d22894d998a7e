# A burst on a busy machine had its connections closed

Found by an independent model tester.

**How it showed.** `test_burst_from_one_address_gets_no_connection_error` failed under load with
`ServerDisconnectedError`. With five busy loops on the cluster's one core it failed in 3 of 3 runs with a reset before
the handshake. With only the client slowed, by eight busy loops, 257 of 600 requests were reset after it.

**Cause.** Two fixed timeouts of 10 s: one for the listener's queue, and one for the handshake. In TLS 1.3 the
client's handshake ends first, so a slow client sends its request on a connection that the server has already closed.
The first suspects, the limit on open connections and the shutdown timeout, were not needed to explain either run.

**Fix.** An HTTP process waits 75 s for both, as for an idle connection. After 10 s a connection is overdue, and is
closed if its own address needs the slot, so a flood gains nothing from the longer timeout.

**Test.** `test_client_on_a_busy_machine_may_finish_its_handshake_late` in `tests/cluster/test_request_guards.py`, and
`test_overdue_connections_yield_their_slots_to_their_own_source`.
