# The saved keys were refused after a weekly import on an empty disk

Found by an independent model tester.

**Symptom.** The recovery command failed with "a key cannot change".

**Cause.** The weekly import had issued new keys, and `--replace` kept them.

**Fix.** With `--replace`, a residents file's keys replace the stored ones, whose links are deleted. The ledger keeps
an enrolled resident's key in any case.

**Test.** `test_replacement_restores_saved_keys_and_deletes_their_obsolete_links` in
`tests/node/test_store_recovery.py`.
