# An erasure on a full disk left the diary's texts

Found by an independent model tester.

**Symptom.** A small store still held an erased address.

**Cause.** The last column's blanks were still buffered when the labels in use were read through another descriptor.

**Fix.** They are flushed first.

**Test.** `test_erasure_leaves_no_text_and_no_link` in `tests/node/test_store_recovery.py`.
