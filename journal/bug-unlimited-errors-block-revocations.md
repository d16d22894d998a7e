# Requests that no rate limit covered made revocations fail

Found by an independent model tester.

**How it showed.** One address kept 5,000 connections busy with requests for an unknown path, and 10 of 10 revocations
ended `unconfirmed`.

**Cause.** The event loop parsed and answered every readable connection in each iteration, and a revocation needs
about a dozen iterations. Errors before admission had no limit.

**Fix.** `SourceScheduler` runs at most 64 parses or request starts, or 5 ms of them, in an iteration, and takes
source addresses in turn. A rate for errors was considered and dropped: it would not cover parsing, and would delay
honest clients' errors on an idle server.

**Cost and limits.** A resident at the flooding address still waits behind that address's requests. Pipelined requests
take memory until they are answered.

**Test.** `tests/http/test_source_scheduler.py`.
