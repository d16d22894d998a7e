# The simulation vouched for any expired lease

Found by an independent model tester who read the changed tests.

**How it showed.** With `has_lease_expired` forced to true, 40 of 40 consensus seeds still passed. Without the harness's vouch, 10 did.

**Cause.** The harness vouched whenever an operator reported an expired lease, so it could not show a failure to recover unaided.

**Fix.** It vouches only in runs in which a clock may have jumped by more than a lease. That mutation now fails 21 of the 40 seeds.

The same review read the changes to all 101 earlier test files. It accepted that `test_planted_bug_is_caught` ignores one kind of
progress error and tries further seeds, since it still requires the planted violation.
