# Imports guessed whether a row without an identifier was a stored trip

[Batches](import-batches.md) have since replaced these rules.

**Found by** independent model testers, four in a row, each of whom broke the previous guess.

**How it showed.** Imports that exited with 0 lost an equal week that overwrote its file, stored a corrected row beside its old
version, and stored old trips twice when an export with recomputed values had a new name. With identifiers, up to ten
renumbered trips that differed in one cell overwrote earlier ones.

**Cause.** Each of these inputs is identical to an ordinary one with the opposite meaning. The merger chose between the two
from file names, shares of habitual trips, similar rows and unit factors.

**Fix.** Values never identify a trip (`node/inputs/overlaps.py`). Only dates do, and the fact that a file is unmodified since its
import: the store's manifest keeps a hash of its inode, size and modification time, so that it commits with the trips. Any other
row of a resident with earlier trips stops the import, and the error gives the command with `--append`, `--merge` or `--replace`. The
column of file name hashes, the similarity tests and their five thresholds are deleted, and so are the cell counts for renumbered trips.

A stored column may also date a row's export or last edit. So an instant that a diary's trips share dates nothing, and a row is not new
while another of its dates equals an omitted trip's, unless its time is on that date and named like a departure or an arrival. A margin of two days
alone let a tester's edits of the next morning through (`test_time_of_an_edit_does_not_hide_a_correction`). So did the name `Timestamp`, which is no longer
believed beside a date, while `dep_time` was wrongly doubted (`test_later_time_of_a_trip_continues_the_last_stored_day`).

**Failed attempts.** All earlier ones were guesses: see the entries on equal weeks, corrected rows, new skims, growing exports and
incremental exports. A second reading of the last showed that it still lost a return trip that equalled its outbound trip. A digest of the
content is no proof, since an equal week has the same, and it would let an erased diary be guessed from the others.

**Cost.** Without identifiers, these need an option: every undated file for residents with earlier trips, including a copy or a longer
export; and, without times, a file that continues the last stored day or has other trips of the same days. With identifiers but no dates, so
does a file that mostly corrects residents' first trips. A store without identifiers is 8 bytes a trip smaller.

**What remains.** Identifiers and dates are believed. An undated week that restarts its numbering [can be the same input](bug-renumbered-week-taken-for-export.md)
as a longer export with corrections, which must import. Likewise a row that differs from every stored trip in its
date, in a file that repeats nothing, is new.

**Tests.** `tests/importer/test_export_sequences.py` compares random sequences of exports with the true trips in seven layouts, and requires that
unambiguous ones import unaided. `test_error_gives_a_command_for_each_meaning` runs the printed commands.
