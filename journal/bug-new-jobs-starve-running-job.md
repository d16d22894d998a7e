# A stream of new jobs starved another researcher's fit

Found by the developers, with `python -m tests.cluster.combined_loads`.

**How it showed.** While one researcher submitted and cancelled heavy models, another's fit stayed at step 0 for 80 to over 100 s, in 2 of 5 runs.

**Cause.** In a node's fair queue, a new job always preceded one that had run, and virtual time stood still meanwhile.

**Fix.** Virtual time advances in every turn, by the turn's duration over the number of jobs.

**What remains.** A step can still wait for one build of each other job. With the operators, the floods and the niced nodes on 4 cores, one fit afterwards took 22 s, and
another advanced only one step in about 15 s. The 100 revocations of such runs took up to 6.9 s; 1 failed in one run, and 12 in one that shared its cores with tests.

**Test.** `test_stream_of_new_jobs_does_not_starve_a_running_one`.
