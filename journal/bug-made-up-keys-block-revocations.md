# Made-up keys ended revocations before enrolment

Found by the developers.

**How it showed.** After 100,000 revocations of made-up keys, every key that was not yet enrolled got
`unknown_resident` for ever. The developers' own notes recorded this.

**Cause.** The bound on the log's growth was one count for everyone.

**Fix.** Beyond that count, each source address may revoke 10 unknown keys at once, and then one an hour.

All addresses together could still add 10 entries a second for ever. So each /24 or /48 now has ten times an address's rate, and everyone
together 1,000 at once and then one in 10 s. A refused request is charged to none of the three.

**Cost and limits.** While 36 or more networks keep flooding, a key that is not yet enrolled may have to repeat its revocation. It works 10 s after
the flood. Nothing tells such a key from a made-up one, so no bound on the log can avoid that. Enrolled residents are never affected.

**Test.** `tests/residents/test_unenrolled_keys.py`.
