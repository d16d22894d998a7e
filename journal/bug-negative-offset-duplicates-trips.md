# Two spellings of a negative offset store a trip twice (open)

Found by an independent model tester, who was trying to break a fix.

**How it showed.** `2026-03-02 08:15:00-07`, imported again as `2026-03-02T08:15:00-07:00`, gave 120 trips for 60.

**Cause.** Those forms are hashed as spelled, because reading them as timestamps [merged other
trips](bug-trip-id-suffix-read-as-offset.md).

**Fix.** None yet. Their reading as a timestamp could be kept as a variant, as for letter case, so that a match stops
the import. That covers only one order of the two files. The guide names the two forms.

**Test.** `test_timestamp_with_a_short_negative_offset_identifies_one_trip`, which is expected to fail.
