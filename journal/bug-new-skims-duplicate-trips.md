# New skims or a new mapping stored trips without identifiers twice

Found by an independent model tester.

**How it showed.** The same phone file, imported again after driving cost 10 cents more, gave 6 trips for 3.

**Cause.** Trips are compared by their stored values. With every row changed, no check saw an overlap.

**Fix.** The import stops if an unmodified file gives other trips than before. For a longer export, it stops if, in the diaries of which it
repeats nothing, the file has four fifths of the earlier trips at their positions: in all values that do not come from skims, or, for
another file of the same name, in modes and dates.

A first version looked only at files that repeated nothing at all. A second tester changed only the bus fare, and got 3,360 trips
for 2,800 (`test_longer_export_that_changes_the_values_of_only_some_residents_is_refused`).

The same tester gave such an export a new name, and got 1,050 trips for 700. Under another name, rows now count if they
[nearly equal](bug-corrected-rows-added-as-trips.md) the trips at their positions.

A third tester sorted the export newest first, and got 4,200 trips for 2,800; a moving window gave 3,600. Positions now serve only for undated
phone files. Dated trips are compared as multisets, on the dates that a resident has in both files, and separately for each earlier file
(`test_export_in_another_unit_is_refused_in_any_order_and_period`). Under another name, rows also count if all their values agree up to known units.

**Cost.** A file that continues a day of its earlier version by the same modes, and has no times of day, needs `verified`.

**What remains.** A longer export without dates under a new unit looks like the next week's commutes. With days but no times, a renamed
export with recomputed values looks like a second diary of those days.

**Tests.** `test_file_that_returns_under_another_mapping_is_refused` and `test_longer_phone_export_with_new_skims_is_refused`.
