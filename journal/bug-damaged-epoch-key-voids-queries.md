# A damaged epoch key voided charged queries

**Found.** An independent model tester. After one flipped bit, the operator looked healthy. When another one stopped,
every query was charged and void.

**Cause.** The stored public key was compared with the ledger's, and the private key with nothing.

**Fix.** The public key is derived from the private one at every load, and a new file has a checksum, which covers the
epoch too. A damaged key is replaced like a lost one.

**Test.** `test_damaged_epoch_key_is_not_loaded` in `tests/operator/test_damaged_files.py` flips every bit.
