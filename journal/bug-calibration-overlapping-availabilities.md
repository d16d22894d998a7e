# A calibration passed unreachable joint targets, and withheld reachable ones

Found while fixing [the case of one shared availability](bug-calibration-joint-targets.md). With two availability columns that
are true on the same 12% of the trips, targets that add up to 13% got a model in 14 of 30 jobs at epsilon 1. Targets that add up
to 6% got none in 4 of 30.

**Causes.** No set of modes with different availabilities was checked. The rough rounds left a rare mode up to three times
from its target, so the last step was long, and looked like saturation. The availabilities of modes that are always
available took half of that measurement's precision.

**Fix.** Every set of modes is checked against two lower bounds of its availability (`analysis/target_reachability.py`), which
need no further sums. In a job with targets and availabilities, 35% of the main query comes first and gives one more step.
The availabilities of both parts are pooled, or dropped from the second if they clearly suffice.

| Joint target, epsilon | Models in 30 jobs, before | After |
|---|---|---|
| 13%, two columns, 1 and 0.5 | 14 and 3 | 0 and 0 |
| 6%, one column, 1 | 26 | 30 |
| 6%, two columns, 1 | 26 | 28 |
| 6% for one mode, 1 and 0.5 | 28 and 23 | 30 and 25 |
| 9% for one mode, 1 | 15 | 22 |

**Not built.** Measuring each set's availability takes 2^n values, whose noise would hide ordinary targets.

**Cost and limits.** One more query. Standard errors are 1.06 to 1.14 times as large on three real surveys, and up to 1.4 times
in the table's cases. A target within the noise of its limit still gets no model. An exemption for rare modes
was [narrowed later](bug-noise-exempts-joint-target.md).

**Tests.** `test_modes_with_overlapping_availabilities_must_reach_their_targets_together`,
`test_reachable_joint_targets_get_a_model_at_epsilon_1` and `test_modes_with_disjoint_availabilities_reach_more_than_either_has`.
