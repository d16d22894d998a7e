# Two spellings of a negative offset stored a trip twice

Found by an independent model tester, who was trying to break a fix.

**How it showed.** `2026-03-02 08:15:00-07`, imported again as `2026-03-02T08:15:00-07:00`, gave 120 trips for 60.

**Cause.** Those forms were hashed as spelled, because reading them as timestamps [merged other
trips](bug-trip-id-suffix-read-as-offset.md).

**Fix.** Such an identifier has the hash of its instant, with the offset mixed into the lowest five bits. Two hashes
that differ only there may be one trip, in either order of the files. They are one if their values are equal, two if
one source has both, and otherwise the import stops until the mapping says which.

Another tester's trip numbers `001` to `010`, saved again by a spreadsheet as `1` to `10`, gave 1,100 trips for 600.
Leading zeros now go into the same bits (`test_trip_numbers_may_gain_or_lose_leading_zeros`).

An earlier release's hashes were first converted through a table of the numbers up to 9,999. A tester then got 780 trips for 480 with
`["date", "number"]`, and with longer numbers. An import now looks in the store for each identifier's other paddings, of up to ten digits,
in any one part or in all alike (`test_any_number_in_an_earlier_releases_identifier_may_change_its_zeros`).
Repeating 300,000 trips with distinct composite identifiers takes 15.2 s instead of 6.6 s (one run each).

**Rejected.** Keeping the reading as a timestamp as a variant, as for letter case, covers only one order of the files.

**Cost.** Two unrelated identifiers among one resident's 5,000 agree in the other bits with probability 4e-8.

**Tests.** `test_short_offset_may_be_respelled_in_either_order` and the two tests after it.
