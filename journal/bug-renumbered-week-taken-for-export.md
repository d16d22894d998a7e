# A renumbered week of mostly equal trips was taken for a longer export

[Batches](import-batches.md) have since replaced these thresholds, and closed the open case.

**Found by** the project's developers, as what remained of [guessing a trip's identity](bug-imports-guess-trip-identity.md).

**How it showed.** Without dates, a second week that numbered its trips from 1 again replaced the first, if half of its trips equalled their namesakes, as commutes do.

**Cause.** Only a file that changed most of its repeated identifiers counted as renumbered.

**Fix.** Two more findings stop the import and ask for `--merge` or a longer `trip_id`. One is a file that changes over 20 trips and a tenth of those that it repeats.
The other needs no changed value: an older export lengthens no diary and a later one shortens none, but a real week does both. The import stops if each happens to over two
residents and 5% of those whose first trip the file repeats.

An independent model tester found two errors in that count. Text identifiers took their order from the rows, so a week with its newest trips first was lost; the order is now reversed if the
file's added rows mostly precede its repeated ones. And any deleted trip made a diary shorter, which refused ordinary exports; with plain numbers, only the highest now does.
Text identifiers have no certain order, so an export that deletes many of those still needs `--merge`.

**Still open.** A week in which hardly a diary is shorter, or hardly one longer, and nine tenths of the trips are equal, is the same input as another export.
Refusing every undated file that repeats a diary and adds to it was tried. It refuses each longer export of a file with `trip_id`, and each recovery from several such
exports: 16 tests of ordinary imports failed.

**Cost.** An undated export that corrects over 20 trips and a tenth of the earlier ones needs `--merge`.

**Tests.** In `tests/importer/test_trip_identity.py`: `test_renumbered_week_of_equal_trips_with_shorter_and_longer_diaries_is_refused` and the five after it.
`test_renumbered_week_of_mostly_equal_trips_is_not_taken_for_a_repeat` is expected to fail.
