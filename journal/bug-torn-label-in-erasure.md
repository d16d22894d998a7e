# An interrupted erasure could make the store unreadable

Found by the project's developers.

**Symptom.** The project's own review noted that a write could stop inside a multi-byte character of a label.

**Cause.** The manifest then failed to decode.

**Fix.** While the header marks an erasure, an undecodable label reads as blanks of its length.

**Test.** `test_erasure_that_stops_inside_a_character_harms_no_other_diary` in `tests/node/test_store_recovery.py`.
