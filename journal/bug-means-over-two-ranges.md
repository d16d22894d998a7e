# Two means of one column were refused as given twice

Found by an independent model tester.

**How it showed.** `mean distance_km(0, 5)` and `mean distance_km(5, 25)` could not share a job.

**Cause.** A table's title names its sums and omitted the range.

**Fix.** Means whose titles would collide have the range in their titles and statistics' names. Other jobs keep their
names, so they replay. Counts or shares that differ only in their classes still need separate jobs, and the refusal says
so.

**Test.** `test_means_over_two_ranges_are_two_tables`.
