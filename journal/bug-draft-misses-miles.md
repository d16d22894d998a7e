# A drafted dictionary missed a file in miles

Found by the project's developers.

**How it showed.** `pooled` and `local up` accepted one file in miles among four in kilometres.

**Cause.** Medians may differ tenfold, since real nodes differ by more than 1.6.

**Fix.** A column that is named like a distance is compared, in logarithms of medians, with a constant and with every other
column. A comparison counts if the other files agree within a fifth of log 1.609. A file is refused if one counts, and all that
count put it within a quarter of that factor. A comparison that agrees within half of it can still clear a file, so a node whose times are
longer too passes.

**Measured** on 100 draws of files with 200 residents, whose trip lengths and speeds vary between nodes by these standard
deviations of their logarithms:

| Length, speed | Found, of 5 files | Of 20 | Falsely refused, of 5 | Of 20 |
|---|---|---|---|---|
| 0, 0 | 96 | 100 | 0 | 0 |
| 0.3, 0.05 | 55 | 72 | 0 | 0 |
| 0.3, 0.15 | 15 | 0 | 1 | 1 |

On 200 random splits of the MTC survey into 4 to 8 ranges of home zones, it refuses none falsely, and finds a planted
factor only once: real districts differ too much. The limits were chosen on these same draws.

**Failed.** A median absolute deviation, with a window that grew with it, falsely refused 11 of 100 in the last row. Without the rough
comparisons, a tester's real districts were refused, as were 20 of those 200 splits, for 59 planted factors found.

**What remains.** Under four files, small files, nodes that differ as real districts do, and an error that all files share. The data
then hold no evidence, and only a declared unit and `median_range` help.

No rule can close this. A file in miles is, byte for byte, the file in kilometres of a district whose trips are shorter by that factor
and slower, so a rule that refuses one refuses the other. If all files share a unit, the estimate is right in that unit, and a draft
declares none.

**Tests.** `test_draft_notices_one_file_in_miles` and `test_draft_tells_longer_trips_from_another_unit`;
`test_draft_notices_a_unit_that_all_files_share` is expected to fail.
