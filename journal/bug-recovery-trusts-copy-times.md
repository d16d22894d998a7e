# A recovery trusted the modification times of copies

Found by an independent model tester.

**Symptom.** Before the node had started, `diaries/*.csv --replace` let March override April, and 20 withdrawn trips
returned.

**Cause.** The margin of 60 seconds applied only if the store was known to be outdated.

**Fix.** It applies to every `--replace`, unless the import history has the first file.

**Cost.** With `--replace`, new files that disagree and were written within a minute must be imported one at a time.

**Test.** `test_replacement_does_not_trust_the_times_of_copies` in `tests/node/test_store_recovery.py`.
