# A recovery undid corrections and removals

Found by an independent model tester.

**Symptom.** `diaries/*.csv` put April before March, so old rows won. On a restored store, removed trips stayed.

**Cause.** The argument order decided, and the files were merged into whatever store there was.

**Fix.** The directory records the name and size of each imported file. In a recovery, known files in alphabetical order are put into
their original order, and replace an outdated store if they are complete. Without that record, files that disagree about
a trip stop the import unless their order is explicit or their modification times confirm it. Sorting by those times was
rejected, since a copy or an edit changes them. A digest would let an erased diary be guessed.

**Cost.** Copied files that disagree must be imported one at a time.

**Test.** `test_recovery_repeats_the_order_of_the_imports` in `tests/node/test_store_recovery.py`, and the test after
it.
