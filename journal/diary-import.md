# Diary store and import

## Problem

A node must import 10 million trips in bounded memory, atomically, and repeatedly without counting a
trip twice. Up to 2,000 node processes on one machine then read their stores, so reading must not load
a table library or start threads. Two privacy constraints shape the reader: column names go on the
ledger, and the sensitivity bound assumes that one resident's diary affects only that resident's vector.

## Store

One file, replaced by rename: a header with the import counter, float64 column chunks with a CRC each,
and a manifest. A snapshot is one open descriptor, so it stays valid after a later import with no
generation directories or garbage collection, and an erased diary leaves the file system when the node
drops its snapshot. The price is that every import rewrites the store.

Not built: a file per column (a descriptor per column, or a race with deletion), and narrower encodings.
In `metro` 13 of 23 columns would fit in a byte, and the stores total 11 GB, which is 46 s at the
240 MB/s that `dd` measured here. Float64 stays because a value's encoding then does not depend on any
other row. If the start-up of large local clusters matters more, look here first.

## Bounded memory

10 million trips, 23 columns, a CSV file of 1.0 GB:

| Option | Seconds | Peak MiB |
|---|---|---|
| pandas: read and sort only, with no checks and no output (one run) | 30 | 5,509 |
| Arrow batches into an external merge sort by resident, complete import (median of 3) | 32 | 441 |

The sort spills runs of 32 MiB to an unnamed file. The same class sorts a long file before its pivot,
which is why long rows may come in any order. DuckDB and Polars were not tried: both would have left the
per-cell rules and row numbers, which are most of the code, still to be written.

Wrong guess: that parsing each distinct value of a batch once, in Python, is cheap enough for every
column that is not numeric. Trip identifiers are all distinct. A long file of 10 million trips took
160 s (one run); converting serial identifiers with one vectorized cast brought it to 65 s. Other
identifiers, such as UUIDs, still take the slow path.

A node of 30,000 trips imports in about 30 ms in a process that has its libraries loaded.

## No type inference

A CSV reader that infers types lets one cell turn a column into text, which would change every other
resident's contribution. So cells are read as text and each is interpreted alone. A column whose cells
disagree (number, date or text), or a file that mixes decimal separators, is an error for the host.
Requiring every text column to be declared was simpler, but a population directory has no mapping file
and may call its choice column anything.

For the same reason a long file takes its modes from the mapping: `time_hovercraft` on the ledger would
disclose a trip.

## Recognizing a trip

[Batches](import-batches.md) have since made these rules the fallback for imports without a name.

| Rule | Fails when |
|---|---|
| Skip files seen before | A cumulative export grows by one row |
| Drop equal rows | Someone makes the same trip twice |
| Values and ordinal among the equal rows of one file (chosen without an identifier) | Disjoint files have equal rows and no date |
| Resident and trip identifier (chosen with one) | Identifiers are reused between files |

The third rule's failure cannot be told from an overlap, so the summary prints how many trips were
already stored. It also requires equal columns: with one more column every old trip would look new.

## Links before the store

A key in the store whose link was lost locks a resident out for good, because the ledger keeps the first
key. So the links are written first and the store is renamed second. A repeated import takes its keys
from the links file, so a kill between the two does not give anyone two links.

## Files as people save them

The sample files were rewritten in 77 (wide), 70 (long), 65 (residents), 27 (mapping) and 30 (model)
ways. The first pass found that dates such as `02/03/2026` silently became text, and that a totals row
became a resident; both are errors now. NFKC normalization of cells was a mistake: it rewrote
institution names, and would read `12²` as 122. Cells use NFC. One difference remains by necessity: a
spreadsheet's serial date is read as the number that it is.

## Incomplete, repeated and relabelled trips

These decisions are those of commits 571ee8e and 19542a0.

| Input | Before | Now |
|---|---|---|
| A trip without its resident, identifier, mode or a required value | The import failed | Skipped, and counted by cause |
| Equal rows with one trip identifier in one file | An error | One trip. Rows that disagree are still an error |
| A stored trip that a later export relabels `not_a_trip` | Stayed stored | Removed |
| A negative or very large code in a skim's time matrix | Read as a travel time | The mode is unavailable |
| Several problems | The first was reported | One error, with a line for each faulty column of each file |

Skipping many trips could bias results. So an import still fails if the incomplete trips are all of a file, or more than
ten trips and more than 10% of it. Both limits were chosen without measuring.

## Relabelled trips without identifiers

A skipped row that equals a stored trip but for its mode is not always that trip: a phone diary stores no time, so it may be the
next week's commute. It removes the trip only if the file accounts for all of that resident's earlier trips, or if the two share a
date that varies within the diary. Other matches are counted in the summary, as are a changed mode and an unmatched skipped row in a
repeated diary. An error instead would block ordinary weekly imports. Counting every skipped row flagged 25,045 rows of 200 disjoint files; now none.

CPU seconds for 500,000 rows with 5% skipped, one run each on a busy machine. The cost grows with files times rows.

| Files | First import, before and after | The same again, before and after |
|---|---|---|
| 1 | 1.2, 1.1 | 1.2, 1.8 |
| 200 | 4.5, 8.6 | 4.4, 10.8 |

Importing the 200 files again flags 13,750 rows, although nothing changed, because each file repeats only part of a diary.

## Codes in skims

A fixed list of codes missed those of other network models. Of 40 files of skims with one network, 12 left an absent path
available (999, 9998, 9999.99, 32767, 1,000,000 and others), and a toll of -9, added to the fuel cost, halved the cost coefficient
(-0.16 for -0.31) without a message. A code in a single cost matrix stopped the import with a remedy that cannot name a skim's
column. Skims are public, so `skim_codes.py` now judges each matrix as a whole: a usual code counts if it is twice every quantity
in its matrix. 38 of the files now give the expected model. Tables in `.zip` and `.xz` are still refused.

## Times and memory at c26afe9

Measured with `python benchmarks/compute/import_diaries.py` on a shared 32-core virtual machine at a load average of 25
to 150, three to five runs each, with start-up, a data dictionary, enrolment and fsync. Wide files have 23 columns
of values and shuffled rows; long files have four rows per trip and store 10; the OpenPATH table has 225 zones and
stores 13. An import uses one core, and `synth` four processes (the peak is the largest one's).

| Command | Median s | Worst s | Peak MiB |
|---|---|---|---|
| synth town | 1.4 | 1.9 | 190 |
| synth phone | 3.2 | 3.3 | 287 |
| synth city | 4.1 | 4.7 | 278 |
| import 30,000 trips, long CSV | 1.0 | 1.2 | 198 |
| import 30,000 trips, wide CSV | 0.9 | 1.2 | 182 |
| import 30,000 trips, wide Parquet | 0.8 | 0.9 | 171 |
| import 1,000,000 trips, long CSV | 7.7 | 9.1 | 472 |
| import 1,000,000 trips, wide CSV | 4.2 | 4.8 | 385 |
| import 1,000,000 trips, wide Parquet | 3.1 | 3.4 | 437 |
| import 1,000,000 trips, the same Parquet file again | 4.8 | 5.6 | 501 |
| import 1,000,000 trips, OpenPATH CSV with skims | 9.7 | 9.9 | 381 |
| import 10,000,000 trips, OpenPATH CSV with skims | 98.3 | 101.3 | 456 |
