# Unread responses and unfinished headers took memory without a bound

Found by an independent model tester; the headers by the developers.

**How it showed.** 250 connections that asked for a long list of jobs and read nothing took an HTTP process from 188 to 3,014 MiB.

**Cause.** A response left its rate limiter before it was written, and was copied whole into the connection's buffers. aiohttp also holds 128 headers
of an unfinished request, which is 4 MiB at 32 KiB each.

**Fix.** A large body is written in chunks of 64 KiB, as the client reads them. Beyond 128 MiB of unsent bodies, the process closes the oldest such connection of
the caller with the most. A request's head may have 64 KiB. The tester's 400 connections now add 193 MiB.

**Rejected.** Keeping the limiter's slot while writing, since slow readers would then use up other callers' share.

**Tests.** `tests/http/test_large_responses.py`, `test_unfinished_headers_are_not_held_beyond_a_bound`.
