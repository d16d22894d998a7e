# A revocation by link gave up after one dropped handshake

Found by an independent model tester.

**How it showed.** `consent revoke --link` was refused with every operator healthy.

**Cause.** The directory was fetched once, with a timeout of 1 s.

**Fix.** The fetch is repeated for 4 s, and the first request gets what is left of 9 s. Cost: a link whose operator is
down fails after 4 s.

**Test.** `test_link_client_connects_again_after_a_dropped_handshake`.
