# A large cookie blocked the resident's page and was logged

Found by an independent model tester.

**How it showed.** A Cookie header over 8,190 bytes got a plain-text 400, and the log had the address and the start of
the cookie.

**Cause.** aiohttp's default header limit, and its handler for parse errors.

**Fix.** `HttpConnection` accepts headers of 32 KiB, answers a parse error with the JSON error, and logs nothing about
it.

**Test.** `test_cookies_of_the_parent_domain_do_not_block_the_page` and
`test_malformed_request_gets_the_error_document_and_is_not_logged` in `tests/cluster/test_request_guards.py`.
