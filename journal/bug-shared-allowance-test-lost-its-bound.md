# The test of a shared allowance had lost its lower bound

**Found.** An independent model tester read the history of the tests. The test of three concurrent fits had required
half of a resident's allowance to be spent, and lost that bound after one run spent 47%.

**Cause.** A precise fit leaves part of its budget unspent. Without the bound, the limit of 1 could hold merely because
the fits spent little.

**Fix.** A second test uses tabulations, which spend their whole budget, and has the former bound.

**Test.** `test_one_of_three_concurrent_tabulations_spends_most_of_a_shared_allowance` in `tests/cluster/test_jobs.py`.
It fails when the ledger doubles each allowance.
