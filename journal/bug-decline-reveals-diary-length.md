# Whether a node declines a job depends on one diary (open)

Found by an independent model tester.

**How it showed.** Under a memory limit, a model of 900 nonlinear terms ran before one diary grew by 7,000 trips, and
was declined afterwards.

**Cause.** Time is padded to the capacity, but memory follows the stored trips.

**Fix.** None yet. The limits on expanded size refuse that model and bound the memory for each trip, but a smaller
model can still meet a tight limit. The node should decline from public values alone: the sum of its jobs' needs at
its capacity, against its limit. Three ways to get that need were considered, and none was built. A probe allocation
still depends on what other jobs hold. A bound from the model's size would refuse ordinary jobs. Tracing the
calibration sample is exact, but filtered jobs build their arrays in a later query, so every query would be traced.

**Test.** `test_running_out_of_memory_does_not_depend_on_one_diary`, which is expected to fail.
