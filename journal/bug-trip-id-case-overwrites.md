# Identifiers that differ in letter case overwrote each other

Found by an independent model tester, in an earlier fix.

**Symptom.** Trip `1A` replaced trip `1a`.

**Cause.** Uniformly cased identifiers were hashed in lower case, but short generated codes differ in case alone.

**Fix.** Only long hexadecimal codes are folded. An identifier that an earlier source has in another case stops the
import, unless one source has both or the mapping lists the column under `text`.

**Cost.** `t1` after `T1` is refused, and each such identifier is hashed up to four times for each part.

**Test.** `test_identifier_in_another_letter_case_is_refused` in `tests/importer/test_trip_identity.py`.
