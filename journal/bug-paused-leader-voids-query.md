# A frozen leader voided its sealed query

Found by an independent model tester.

**Symptom.** The leader froze for 33 s between a seal and its step. It then voided the query, and the job failed with its whole budget charged.

**Cause.** A timeout of 30 s, which included the freeze, was taken for the loss of the mask keys.

**Fix.** A query is void if every holder of a key says that it lacks it, or if the remaining holders are unreachable for 5 minutes of
the leader's running time. A holder that is reachable is awaited without limit.

**Cost.** If one operator has lost its key and another is gone for good, the job stalls for 5 minutes instead of 30 s.

**Tests.** `test_slow_holders_void_nothing`, `test_query_is_voided_once_the_last_holder_of_a_key_stays_away`.
