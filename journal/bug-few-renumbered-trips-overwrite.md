# A few renumbered trips without dates overwrote others

Found by the project's developers.

**How it showed.** A second file with trips 1 and 2 replaced the first file's trips 1 and 2.

**Cause.** [The check](bug-reused-trip-ids-overwrite.md) needed three rewritten trips, and missed a file that had only
trip 1 of a longer diary.

**Fix.** One trip suffices, if it differs in two cells and its diary's numbering may restart. In a table of under three
value columns, two changed values in one diary count too.

**Rejected.** Stopping for one changed cell refused the ordinary correction of a first trip's mode or time.

**Cost.** A file that mostly rewrites residents' first trips needs `verified`. Up to ten trips that differ from their
namesakes in one cell each are corrections, as the guide says.

**Tests.** `test_few_renumbered_trips_without_dates_are_not_overwritten` and `test_one_renumbered_trip_is_refused`.
