# The advised `--append` stored earlier weeks twice

**Found by** an independent model tester, as a fault of [the rule for ambiguous imports](bug-imports-guess-trip-identity.md).

**How it showed.** `node import diaries/*.csv` stopped at the new week, and printed the same command with `--append`. That added the first week again,
since an earlier release had imported it or it had been copied: 3,000 trips instead of 2,000.

**Cause.** The error named one file, and the option applied to all.

**Fix.** Among several files, `--append` refuses one whose rows all equal stored trips. The error also says that each command applies to all files.

**Cost.** A week that really equals stored trips must be appended alone.

**Test.** `test_append_for_a_new_week_adds_no_copy_of_a_stored_week`.
