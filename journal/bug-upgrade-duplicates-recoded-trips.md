# A cell that was read differently stored its trip twice

Found by an independent model tester, in an earlier fix.

**Symptom.** After an upgrade, an unchanged export without identifiers turned 240 trips into 320.

**Cause.** `-9` in a text column had become a missing value and `n/a` a label, so the rows no longer equalled the
stored ones.

**Fix.** Labels that are missing values, or were for a release, are compared as missing, and the repeat's reading is
stored. For any other changed value, the import stops if a file repeats trips of a resident, omits one, and adds one
of the same date and mode.

**Cost.** A file that changes every dated row of all its residents still adds them.

**Test.** `test_cell_that_is_read_differently_later_adds_no_trip` and
`test_changed_dated_trip_without_an_identifier_is_refused` in `tests/importer/test_trip_identity.py`.
