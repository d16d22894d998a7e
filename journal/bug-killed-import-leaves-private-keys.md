# A killed import left a hidden copy of private links

Found by an independent model tester.

**Symptom.** `.links.csv.XXXXXXXX.tmp` kept 5,001 valid links after the host had deleted `links.csv`.

**Cause.** Only the store's temporary files were removed.

**Fix.** Every import and erasure removes both kinds. An erasure also blanks the resident's row of `links.csv`.

**Cost.** The copy stays until the killed import is repeated.

**Test.** `test_import_deletes_the_links_of_a_killed_one` in `tests/node/test_store_recovery.py`.
