# Whether a node declines a job depended on one diary

Found by an independent model tester.

**How it showed.** Under a memory limit, a model of 900 nonlinear terms ran before one diary grew by 7,000 trips, and
was declined afterwards.

**Cause.** Time is padded to the capacity, but memory follows the stored trips.

**Fix.** The node traces the allocations of its calibration sample, for the build and for the first query of each size, and scales them to
its capacity. It declines unless that fits beside what its other jobs would retain at the capacity. The limit is the least of the address
space limit, the cgroup's limit and three quarters of the machine's memory, less what the process used before it loaded the store.
The sample's own run stops at half of the free memory. Scaling overstates temporary arrays of a bounded size, as in predictions, so a
refused build is traced again on a sample four times as large.

**Rejected.** A probe allocation depends on what other jobs really hold. A bound from the model's size would refuse ordinary jobs.

**Cost and limits.** Tracing adds 0.05 to 0.07 s of CPU time to a `metro` fit on a node of the minimum capacity, which is 3% to 7% of a simulated node's.
That fit needs about 130 MiB beyond the idle node, although it uses a fraction of it. The estimate of the build was 105 MiB for a full node
that used 104. Memory that other programs take, and the kernels' scratch arrays beyond a fixed 48 MiB, are not counted.

Before Python 3.12.5, each trace leaks about 10 KiB (CPython issue 121390), so equal work is traced once and its result is kept.

**Regressions of this fix,** found by an independent model tester. Three fits were admitted on the need of their builds, and then declined one another's larger
queries for ever. A declined job now frees its arrays, and no job is admitted that would displace a known query. And each shard needs about 100 MiB of its own, so a
node with many cores declined a fit at the documented memory. The limit now bounds the number of shards.

The same tester then blocked two jobs across two nodes: after an import, one node admitted the waiting job first, and each node kept the arrays of a different job.
A job that does not fit now evicts the arrays of all newer jobs, by submission time and identifier, which are public and the same on all nodes. An evicted query is
declined. A job that still does not fit evicts again only after one of the older jobs has freed its arrays, so that it cannot make the others rebuild at each retry.
The cost: an older job that starts or resumes late can pause a running one. See `test_older_job_evicts_a_newer_job_that_was_admitted_first`.

**Tests.** `test_running_out_of_memory_does_not_depend_on_one_diary`, under a real limit, and its neighbours.
