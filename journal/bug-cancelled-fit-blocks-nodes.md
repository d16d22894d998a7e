# One accepted fit held every node, also after its cancellation

Found by an independent model tester.

**How it showed.** A 30 KB model needed 215,000 powers for each trip. Another researcher's table had not started 150 s
after the cancellation.

**Cause.** No limit applied to a model's expanded size, and a node builds and pads its design arrays in one call.

**Fix.** Such a model is refused, by [the limits on expanded size](bug-plan-exhausts-operator.md), which also cover an
analysis's scenarios.

A node now also stops building a cancelled job's arrays. The build has an interruption point at each operation of an expression
and every 512 trips of a copy. Stopping at the next one, or at once during the padding, would show how far the real work had come.
So the node stops a fixed time after the cancellation: the longest interval between two points on its calibration sample, scaled like a budget.

**Rejected.** Building the arrays in parts of 65,536 trips. Parts by length would let one diary decide which residents share random
numbers. Parts by row each need a capacity of their own, and each reads every column whole.

**Cost and limits.** For the `metro` model, the wait is 0.015 s of a budget of 0.15 s at the minimum capacity, and 0.14 to 0.19 s of 1.6 s with
600,000 trips in one process. It no longer grows with the model, but one operation on one column still grows with a process's capacity.

**Tests.** `tests/http/test_task_sizes.py`, the tests of cancellations in `tests/node/test_side_channels.py`, and
`test_end_of_a_job_interrupts_its_step_and_no_other`.
