# Queries used a diary after its erasure was confirmed

Found by an independent model tester.

**Symptom.** Up to 18 later queries included and charged the resident.

**Cause.** The node polled its store every 1.5 seconds.

**Fix.** It also reads the store's header before it accepts each query.

**Cost.** One `open` and one read for each query.

**Test.** `test_erasure_holds_at_once_and_after_a_lost_disk` in `tests/cluster/test_node_stores.py`.
