# A stream of new jobs starved another researcher's fit

Found by the developers, with `python -m tests.cluster.combined_loads`.

**How it showed.** While one researcher submitted and cancelled heavy models, another's fit stayed at step 0 for 80 to over 100 s, in 2 of 5 runs.

**Cause.** In a node's fair queue, a new job always preceded one that had run, and virtual time stood still meanwhile.

**Fix.** Virtual time advances in every turn, by the turn's duration over the number of jobs.

**A second cause.** A job kept its turn for only 0.5 s after an answer. When the operators were slower than that, each step waited for one build of the other researcher's:
a fit advanced one step in 11 s, and took 97 s. It now keeps its turn for as long as the other job's latest step took, up to 10 s, and still pays for the idle time.
The cost is that a job that pauses can leave a node idle for that long, once.

That duration does not expire when the other job ends, which a tester suspected of delaying later jobs. It does not: the fair queue charges the idle
time, so a new job waits only for what the first has left of its share. That was at most 10 ms after a step of 6 s (`test_long_step_of_an_ended_job_does_not_delay_a_later_job`).

**Result.** In 8 runs with the operators, the floods, the residents and the niced nodes on 4 cores, the fit took 15 to 47 s. In 4 of the runs the residents shared
[one address](bug-handshake-floods.md). 799 of 800 revocations committed, within 6.9 s.

**What remains.** A step can still wait for one build of each other job. A resident's client gives up after 7 s, to keep the whole command within 10 s, and the run with the failure had reached that.
About half of a revocation's time there is CPU time of the one process that runs all 100 residents.

**Tests.** `test_stream_of_new_jobs_does_not_starve_a_running_one`, `test_job_with_slow_round_trips_does_not_wait_for_a_long_step_after_each_query`.
