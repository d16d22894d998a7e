# One resident's link could fill every operator's disk

Found by an independent model tester.

**How it showed.** Sequential grants of 11 KB grew the log by 0.79 MB a second, or 68 GB a day.

**Cause.** A grant beyond its key's rate was only moved to a slower class, and no daily budget applied. The same held for new revocations by a resident who had already revoked.

**Fix.** Each HTTP process accepts 1 MiB or 2,048 of each a day from one key. A revocation that ends a consent is never charged, and an operator confirms its
state with the majority before it refuses any. The tester's minute of grants now adds 2.3 MB.

**Tests.** `test_grants_of_one_resident_are_bounded_and_a_revocation_still_commits`, `test_repeated_revocations_are_bounded_but_one_after_a_grant_never_fails`.
