# The public host name accepted TLS 1.2

Found by an independent model tester.

**How it showed.** A client limited to TLS 1.2 got the page.

**Cause.** The public certificate's context kept Python's default minimum.

**Fix.** It requires TLS 1.3.

**Test.** `test_public_host_name_requires_tls_1_3`.
