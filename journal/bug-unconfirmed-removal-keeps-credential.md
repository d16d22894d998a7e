# An unconfirmed removal left the operator's credential valid

Found by an independent model tester, from the code.

**How it showed.** If `operator remove` or `operator replace` ended as `unconfirmed` but took effect, its repetition said only
"unknown operator". The credential was never revoked, so the former operator could still copy the log.

**Cause.** The removal and the revocation are two requests, and only a failure of the second one named the remaining step.

**Fix.** Both errors name the commands that finish the change. The repetition does not revoke by itself: a revocation is for ever, and
the membership does not show whether an unknown name is a former operator's or a misspelling of someone else's.

The first version advised `consortium revoke` after an interrupted change of address too, which would have barred that operator. A second model tester found that.

**Tests.** `tests/client/test_unconfirmed_removal.py`.
