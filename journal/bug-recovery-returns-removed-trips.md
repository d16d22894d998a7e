# A recovery in alphabetical order returned removed trips

Found by an independent model tester.

**How it showed.** After a lost disk, `diaries/*.csv --replace` stored 500 trips for 450, because the file with the
`not_a_trip` rows came first in the alphabet.

**Cause.** The check of the files' order knew no conflict. A first file's skipped rows were discarded, and without
identifiers a skipped row was compared only with earlier trips.

**Fix.** Skipped rows wait until the columns are known. A file that adds a trip which an earlier file skips overrides
that file, so the import stops unless it is known to be newer.

**Test.** `test_recovery_in_alphabetical_order_returns_no_removed_trip` in `tests/node/test_store_recovery.py`.
