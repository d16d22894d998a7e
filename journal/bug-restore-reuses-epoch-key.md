# A second restore keeps the abandoned history's epoch keys

Found by an independent model tester.

**How it showed.** After the same backup was restored and vouched for twice, all three `epoch-key.json` files were unchanged. No leak was shown,
but the abandoned history's sessions stay decryptable until the operators change.

**Cause.** `KeyKeeper` replaces a key if its epoch differs, and both histories reach the same epoch number.

**Fix.** An operator publishes only a key that its running process has drawn for the current membership. Recording the vouch's number in the file
was the first idea, but changes its format, and this rule needs no comparison of numbers.

**Test.** `test_second_restore_of_a_backup_erases_the_abandoned_keys`.
