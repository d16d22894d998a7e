# A fast clock blocked a later recovery

Found by an independent model tester.

**Symptom.** After one import 30 days ahead, no import could overtake the ledger's counter.

**Cause.** A new store's counter was the wall clock.

**Fix.** A recovery starts above the counters in the directory's records, one of which the blocked node copies from the
ledger.

**Test.** `test_store_in_queries_always_equals_the_model` in `tests/node/test_store_recovery.py`, which moves the clock.
