# Testing by deterministic simulation

**Problem.** The dangerous failures need three or four faults within a few milliseconds, which real
processes almost never produce and cannot repeat. The cores take time, randomness and I/O as
arguments, so one thread can drive them all from a seed.

No seed broke a promise on unmodified code in the first few thousand. (One, with 4 operators, exposed an
error in the final check, which submitted its job while the limit of 16 was reached; it now waits for
the earlier jobs to end.) Passing says little by itself, so the simulation was tuned
against planted bugs, counting the seeds that catch each.

| Planted bug | First version | Change | After |
|---|---|---|---|
| Counting an acknowledgement from before a restore (consensus, 5 operators) | 0 of 400 | A commit must be on a majority of disks *now*, not merely have been written once; links flap faster than any timeout while disks are restored (both together) | 2 of 400 |
| Reading without a quorum (system, 3) | 1 of 150 | Pause and isolate the leader, and wake it after the election | 9 of 150 |
| Reusing a mask after a node restart (system, 3) | 1 of 150 | Repeat old frames three times after a restart, and return the node to its first relay as in production | 5 of 150 |

The first guess for the mask bug was that old frames were repeated too rarely. Repeating them more
did not help by itself: the restarted node had moved to the other relay and dropped them.

The other four required bugs were caught at once, in 150 system seeds with 3 operators:
acknowledging before the write 32, voting without recovery 26, charging twice 55, and releasing a
share early or including a revoked resident 150 each.

**What random seeds miss.** Counting a vote from a superseded incarnation was caught by 0 of 400
seeds in either version. It needs a restore and a complete recovery inside one election. A directed
test holds the messages in that order, and fails when the rule is removed.

**Cost.** The aim was 0.2 s per seed. The whole system takes 0.43 s with 3 operators and 0.73 s with
5. The profile is flat: production `flush` is about half, including a fifth for applying entries,
which every restart replays. Shorter runs were the only large saving and would lose the sequences of
several faults, so a second scope runs consensus alone at a tenth of the cost instead.

**Progress.** Over 900 seeds with 3 operators, the time from the end of the faults until a revocation
had committed and every job, including a new one, had ended was 0.57 s of simulated time at the
median and 4.2 s at worst.

## 100,000 seeds

The first run found a lost entry in 2 seeds and a checker error in 2; see `consensus-recovery.md`. After both fixes,
399,999 of 400,000 runs pass. `system` seed 92800 with 3 operators has its final job refused for too few residents,
under a second after the first leader since the faults began to commit. The guess, unconfirmed, is that the check
waits for all nodes but one, and that the last had not enrolled yet. The check is unchanged until that is known.

## A stale count of ready nodes

`system` seed 92800 with 3 operators failed the progress check: its final job was refused for having fewer than 500
residents. The first guess was that the check, which waited for all nodes but one, had not waited for the last node.
The trace shows that it had waited for none:

| Time, ms | Event |
|---|---|
| 10,686 | The faults end. Nodes 1 and 2 have never enrolled anyone, so 369 residents are on the ledger. The repair imports a complete store into all six nodes, and none is ready. The leader's count, from before the imports, is 5 |
| 10,736 | The count is still 5, since relays report at their next tick. The job has been submitted and refused, correctly |
| 10,786 | All 729 residents are enrolled |

The product was right and the check was wrong. Waiting for a count of 6 would have had the same race. The check now
waits, under the same 60 s timeout, until every unrevoked node is ready, the ledger holds its import counter and all its
residents, and the leader counts it. That implies the earlier condition, and no longer excuses one arbitrary node.

The run with that failure was at d422d26, and committed 19.2, 20.5, 8.0 and 8.2 million entries in the four configurations.

## Two decisions in one flush

The next run of 100,000 seeds, at 0d9fc7a, was the first with the check of each commit's quorum
([consensus-recovery.md](consensus-recovery.md#checking-a-commit-where-it-is-decided)). Three `consensus` runs failed it:
seeds 49023 and 99118 with 3 operators, and 61530 with 5. All had the same form. In seed 99118:

| Index | Entry | Acknowledged by |
|---|---|---|
| 70 | D joins A and B | A (up to 71), D (up to 75), and the leader B (up to 78) |
| 75 | A proposal | B and D |

A flush advances the commit index before the leader's own write and again after it. The first advance committed 71, and so
the addition, with both majorities. The second committed 75 with the new majority alone, which is correct once the addition
has committed. The checker looked only at the end of the flush, and demanded both majorities for 75.

It now also checks before each message that the leader sends, so every decision is judged by the same rule, and earlier
than before. Two planted bugs fail exactly the same seeds of 400 under both versions: 11 for the addition without the
earlier majority, and 47 for acknowledging before the write. A directed test makes both decisions in one flush.

The repeat at 69748b6 passed all 400,000 runs, with the same totals in the `system` scope.

## Long runs

At commit 4b050b9, 20,000 `system` seeds passed with 3 operators, and 20,000 with 5
([journal](promise-check.md#the-repeat-after-the-fixes-of-outages-and-the-rate-limit)). A seed takes about 2 s of CPU time
on an AMD EPYC machine. At an earlier commit, 2,000 `consensus` seeds passed with each number of operators.

With marked backups and vouches ordered by time, 5,000 new `restore` seeds and 5,000 new `consensus` seeds passed with each
of 3, 5 and 7 operators.

With leases, at a28c788, 5,000, 5,000 and 2,000 `restore` seeds passed with 3, 5 and 7 operators, and 5,000, 2,000 and 1,000
`consensus` seeds.

At 01c1dae, 5,000 new `system` seeds passed with each of 3, 5 and 7 operators. With moves of residents, at 8ee80b7, 1,000 new seeds
of each scope passed with each number, and at 439e6ba 500 `system` seeds.
