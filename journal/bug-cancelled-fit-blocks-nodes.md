# One accepted fit held every node, also after its cancellation

Found by an independent model tester.

**How it showed.** A 30 KB model needed 215,000 powers for each trip. Another researcher's table had not started 150 s
after the cancellation.

**Cause.** No limit applied to a model's expanded size, and a node builds and pads its design arrays in one call.

**Fix.** Such a model is refused, by [the limits on expanded size](bug-plan-exhausts-operator.md), which also cover an
analysis's scenarios.

**Cost and limits.** A cancellation still takes effect only after the node's current piece of work. Ending the padding
early would show when the real work ended.

**Test.** `tests/http/test_task_sizes.py`.
