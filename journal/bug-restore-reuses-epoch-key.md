# A second restore keeps the abandoned history's epoch keys

Found by an independent model tester. Open, for lack of time.

**How it showed.** After the same backup was restored and vouched for twice, all three `epoch-key.json` files were unchanged. No leak was shown,
but the abandoned history's sessions stay decryptable until the operators change.

**Cause.** `KeyKeeper` replaces a key if its epoch differs, and both histories reach the same epoch number. The key would have to record the vouch's number too.

**Test.** `test_second_restore_of_a_backup_erases_the_abandoned_keys` is expected to fail.
