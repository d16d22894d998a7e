# A date that was written as midnight with an offset passed for a departure time

**Found** as a lead, by reading the rules for files without trip identifiers.

**How it showed.** With dates such as `2026-03-02T00:00+01:00`, a file that continued the last stored day lost a return trip that equalled its outbound trip.
The same trips, once with plain dates and once with such midnights, were stored twice. A departure time beside such a date was ignored, so a new trip was refused.

**Cause.** Only midnight in UTC counted as a date, and the store keeps no offsets.

**Fix.** A diary's times also count as dates if all are at one quarter of an hour of the day, or an hour from it, as after a change of the clocks. A column that is named like a
departure time is exempt, since a commuter may leave at 08:15 every day. An import stops if a trip returns on the same local date in the other spelling.
An independent model tester then doubled trips with two nonzero offsets, since one zone had to fit both files. That comparison now allows each file its own zone.

**Limit.** An offset of over 13.5 hours east or 10.5 west is taken for the neighbouring date when the two spellings are compared.

**Cost.** If every resident of a file travels only at one time of day, in a column such as `date`, a file that starts on the last stored day needs `--merge`.

**Tests.** In `tests/importer/test_overlapping_files.py`: `test_midnight_with_an_offset_does_not_prove_a_repeat` and the four after it.
