# Imports: the host names a batch

## Problem

A file does not say whether its rows are new trips or old ones again. The importer decided from name patterns and thresholds: 15 hours between two
versions of a trip, 20 corrected rows, a tenth of the repeated ones, 5% of diaries shorter and longer, a margin of two days. Each fix added one, and
independent model testers then found three more inputs that passed with exit status 0:

| Input | Stored | Why |
|---|---|---|
| A week numbered `T1`, `T2`, ... again, with its rows reversed | 330 of 600 trips | The order of text identifiers was inferred from the rows |
| A re-export of dates that had been stored with two UTC offsets | 180 for 120 | One time zone was assumed for each diary |
| An OpenPATH export whose departures were reprocessed | 630 or 1,200 for 600 | The departure was trusted as an identifier |

The first is byte for byte a longer export with another meaning, so no rule on the file can be right for both.

## Design

The host names a batch, and an import replaces the batch of that name. Nothing is compared with the store, so there is nothing to guess.

Without a name, the result is always that of `--merge`, and the checks only refuse. That keeps a resident's stored trips independent of other residents' rows,
although a check may look at the whole file. What counts as certain has no tuned constant:

- A known identifier is the same trip if it is declared global, is a UUID, includes a date, or returns on the same calendar day.
- Another calendar day makes a row new. Another time of day does not. A repeated trip between two rows also separates them, since reprocessing keeps the order.
- An unmodified file repeats itself. It is recognized by inode, size and modification time, as before, and now also if it has identifiers.

Days are those that the file writes. The store holds instants, so it keeps each column's lowest and highest UTC offset. Two instants are on different days if they are
under one of those offsets, and lie further apart than the offsets do. A date that returns with another offset is then never another day.

## Options

**Undated serial identifiers that return.** Accepting a file that repeats every stored trip unchanged would have kept cumulative exports working without a declaration.
It also loses a week of commutes in which no diary is shorter. Requiring that the trips of a diary differ would have told the two test inputs apart, and is one more guess.
So these files stop, and `global_trip_ids = true` restores the earlier behaviour. This is the design's main cost: 3 older reproduction scripts
repeat such identifiers in their set-up. They pass once they declare it.

**Global identifiers across batches.** When batch B corrects a trip of batch A:

| Option | After B is removed |
|---|---|
| The trip moves to B | It is lost, although A lists it |
| It stays in A with B's values | B's wrong values remain. Removing A loses it, although B lists it |
| It stays while any batch lists it, with the latest values | B's wrong values remain |
| **A's row stays in the store, hidden** | A's version returns |

Only the last makes the store a function of the declared batches, which is what the property test compares. Hidden rows are in row groups of their own, so no reader of
diaries changed. An erasure in place overwrites them too. Overlapping exports under new names keep every version, so a cumulative export should keep one name.

**A correction without a name, for a trip in a named batch.** Moving it to `default` would double the trip when its batch is next replaced. It stays in its batch,
and stops if several batches have the identifier.

**`--batch NAME --append`.** Letting it extend the batch would make `merge = true` in a mapping file turn every replacement into an addition. A batch is always replaced, and
with one file the combination is refused, because the host then expects an addition.

**A column for the batch.** It costs 8 bytes a trip, and is written only if there are several batches. Ranges of rows would be free, but a trip keeps its position in its diary when it is corrected.

**A local day for each trip.** It would be exact, at 8 bytes a trip and date column, and stores of earlier releases would lack it. The range of offsets needs two numbers.

## Wrong guesses

- That an instant's day could be the interval over all offsets of its column. After a clock change, every local midnight then touched the day before, and each next week was refused. Hence the rule with the gap above.
- That skipped rows could count like added ones. Every phone export has unlabelled trips at the start of its window, which would stop each rolling export. They count only against a trip within the file's period.
- That the printed command could keep the refused command's files. A model tester imported `week-*.csv`, followed the advice, and stored week 1 twice. A file that another batch has is now
  left out of the printed command, and refused unless it is named alone.
- That the code would shrink. The four modules had 1,504 lines; their nine successors have about 1,650, of which batches and hidden rows take about 300. Every threshold is gone, but the documented
  imports without a name, and the identifiers that earlier releases hashed, still need their rules. Requiring `--batch` would delete about 750 lines.

## Speed

The inputs of `benchmarks/compute/import_diaries.py`, on two cores of an idle AMD EPYC. Old and new alternated three times; the seconds are the median and the worst run, and the memory is the highest peak.

| Import | Before, s | After, s | Before, MiB | After, MiB |
|---|---|---|---|---|
| 1,000,000 trips, long CSV | 6.9, 7.1 | 6.3, 6.4 | 474 | 481 |
| Wide CSV | 4.2, 4.5 | 3.5, 3.6 | 391 | 401 |
| Wide Parquet | 2.4, 2.5 | 2.2, 2.3 | 452 | 481 |
| The same file again | 5.3, 5.7 | 4.8, 4.9 | 659 | 688 |
| 300,000 trips, OpenPATH | 10.4, 10.8 | 9.9, 9.9 | 311 | 319 |
| The same file again | 12.6, 12.9 | 11.4, 11.8 | 465 | 454 |

On a busy machine, five runs each gave medians from 10% faster to 9% slower. Replacing a batch skips the comparison, so there the Parquet file takes 3.0 s in place of 6.8 s, and 4.3 s as a second batch (three runs each).

On that machine, the first version was 3 to 27% slower. It parsed each OpenPATH time once more, for its local day. Four savings in the reader made up for that: plain ASCII cells skip normalization, a resident's identifier is parsed once for each file,
the hash of earlier releases is computed only if the store has hashes, and their paddings only for columns with numbers. Their separate gains were below the noise, and are not known. A cache of parsed departures cost 43 MiB and was removed.

## What remains

- A trip whose date moves into another file's period looks new, with or without batches. So does a departure that crosses midnight at the boundary of two exports.
- Without `--batch`, a file that continues a day stops even if it has times. It was accepted before.
- Stores of earlier releases do not record offsets, which count as those of the new files. Diaries of one day each, stored as midnights east of Greenwich and repeated as plain dates, would be added again.
- Their OpenPATH trips have no times, so an export that leaves some out stops until the host declares its meaning.
- After a lost disk, batches that are not one file each take one command each.

## Tests

`tests/importer/test_import_histories.py` applies 40 random imports, re-exports, corrections, removals, erasures and moves to a node and to a model of dictionaries, and compares them after each.
Few numbers and values make different trips look the same. The suite runs 12 histories; 120 more passed once. `test_batches.py` runs the printed commands.
