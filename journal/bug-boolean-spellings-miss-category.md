# TRUE and 1 did not match the label yes

Found by an independent model tester.

**Symptom.** With the labels `yes`, `no` and `learner`, a count of `licence == 'yes'` gave 997 for 3,000.

**Cause.** Validation mapped Boolean spellings to 0 and 1, and comparisons did not.

**Fix.** `LabelTable` gives all spellings one code, which also repairs existing stores.

**Test.** `test_jobs_read_every_boolean_spelling_as_its_label` in `tests/node/test_resident_independence.py`.
