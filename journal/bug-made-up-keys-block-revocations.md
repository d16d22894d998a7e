# Made-up keys ended revocations before enrolment

Found by the developers.

**How it showed.** After 100,000 revocations of made-up keys, every key that was not yet enrolled got
`unknown_resident` for ever. The developers' own notes recorded this.

**Cause.** The bound on the log's growth was one count for everyone.

**Fix.** Beyond that count, each source address may revoke 10 unknown keys at once, and then one an hour.

**Cost and limits.** Many addresses together can keep growing the log, at up to the 10 a second of the class.

**Test.** `tests/residents/test_unenrolled_keys.py`.
