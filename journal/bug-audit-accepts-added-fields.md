# The audit accepted an export with added fields

Found by an independent model tester.

**Symptom.** A key added to the signed head, or an element added to an entry, passed `audit verify` under a recomputed checksum.

**Cause.** The decoder skipped unknown fields, and the hashes cover only decoded ones.

**Fix.** A record must equal its own encoding. A field that is later added to `LogEntry` or `Membership` therefore needs a new export format.

**Test.** `test_added_field_fails_under_a_recomputed_checksum`.
