# A write could be reported as forbidden although it had taken effect

Found by the developers.

**How it showed.** One copy of a write is unanswered, the credential is revoked, and another operator answers `forbidden`. The client reported that rejection.

**Cause.** It assumed that a revocation bars every copy, but the first may have committed before it.

**Fix.** Such a write is `unconfirmed`, and the message quotes the rejection.

**Test.** `test_write_whose_credential_is_revoked_meanwhile_may_have_taken_effect`.
