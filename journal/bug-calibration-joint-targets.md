# A calibration returned a model for targets that two modes could not reach together

Found while fixing the same bug for one mode. Two modes were available on the same 12% of the trips, and their targets
added up to 13%. At epsilon 0.5, 2 of 10 jobs gave a model.

**Cause.** Each target was compared with its own mode's availability alone.

**Fix.** The targets of modes with the same availability expression are added, and compared with the mean of their
measured availabilities. No job of 10 then gave a model. Different expressions that overlap were
[fixed later](bug-calibration-overlapping-availabilities.md).

**Cost.** Targets that add up to 6% got a model in 8 of 10 jobs at epsilon 1 (before: 9), and in all 10 at epsilon 2.

**Tests.** `test_modes_with_one_availability_must_reach_their_targets_together`.
