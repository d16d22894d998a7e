# On Python 3.11.2, a client gave up after a dropped handshake

**Found** by running the tests with Debian 12's Python.

**Cause.** That build reports a connection that closes during the handshake as `SSLZeroReturnError`, and the client
connected again only after a reset or an `SSLEOFError`.

**Fix.** It does so after all three. The tests of released consortia also used an argument of `tarfile` that this Python lacks.

**Test.** `test_connection_that_is_dropped_before_its_handshake_is_repeated` in `tests/client/test_connection.py`, on that Python.
