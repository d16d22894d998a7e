# A return trip on the day of the last export stopped an import

**Found by** an independent model tester, as a regression of comparing dated trips by resident, date and mode.

**How it showed.** A second export, with dates but no times or identifiers, began with one resident's return trip of the first export's last day.
All 1,401 rows were refused as old trips with recomputed values.

**Cause.** Only the shared dates were compared, so one trip of one was a majority.

**Fix.** If an export shares only one of a resident's earlier days, only a change of units is evidence of a repeat.

**Cost.** An export with other recomputed values is not noticed if its whole overlap is one day without times.

**Test.** `test_return_trip_on_the_day_of_the_last_sync_is_added`.
