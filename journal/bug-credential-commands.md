# Three credential commands misled their user

Found by an independent model tester.

**How it showed.** `consortium revoke` succeeded for a misspelt name. `--renew` into a new directory dropped the
institution. `status --link --hours 8760` stated an expiry beyond the certificate's.

**Cause.** The ledger knows only nodes and researchers with jobs; the authority recorded only each name's role; the
token's expiry was not limited.

**Fix.** A revocation always commits, but the command fails if the name is unknown and close to a known one with the
same numbers. Refusing every unknown name was rejected, because auditors and administrators are all unknown, so a
misspelling of theirs still gets only advice. The authority keeps each name's latest certificate. A link expires with
its certificate.

**Test.** The tests of revoking, renewal and the link in `tests/client/test_commands.py`.
