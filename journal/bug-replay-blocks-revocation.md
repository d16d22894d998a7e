# A replayed request blocked its signer's revocation

Found by an independent model tester.

**How it showed.** An auditor posted a resident's old message 400 times a second, and 19 of 32 of that resident's
revocations were refused.

**Cause.** Any message with a valid signature used its key's rate, whatever its action, and also if it had taken
effect already.

**Fix.** The action is checked first. A change that has taken effect, or a grant that cannot, has a class of its own
and is answered from the state without an entry.

**Test.** `test_replayed_revocation_appends_nothing_and_does_not_block_its_signer` in
`tests/cluster/test_request_guards.py`.
