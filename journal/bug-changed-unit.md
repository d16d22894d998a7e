# An earlier fit was applied to a column in another unit

Found by an independent model tester. After the dictionary changed a column's unit, analyses used
the old coefficients.

**Cause.** Nothing compared the units.

**Fix.** An analysis is refused, at no charge, if a unit that the fit recorded differs from the
current one. Synonyms are equal. A fit of an earlier release recorded no units, so the state machine keeps
the log index of each change of a unit, which it finds again when it rebuilds its caches. A column that had no unit
at the time of a fit is taken to have had the first one that was declared later.

**Cost.** None.

**Test.** `tests/tasks/test_changed_units.py`.
