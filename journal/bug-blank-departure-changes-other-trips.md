# One blank departure changed other residents' periods

Found by an independent model tester.

**Symptom.** One blank cell decided whether 500 placeholder departures were skipped, and in which period 02:30 fell on
the day that the clocks change.

**Cause.** A batch went through Arrow's cast if every cell allowed it, and otherwise through another parser.

**Fix.** There is one parser. A local time keeps its hour.

**Cost.** With the normalized identifiers, a million OpenPATH trips take 35 s, against 10 s in an earlier measurement.

**Test.** `test_no_cell_changes_the_trips_of_other_residents` in `tests/node/test_resident_independence.py`.
