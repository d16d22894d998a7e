# A regional outage hid in ordinary churn

**Found by** the project's own benchmark, and shown on a cluster by an independent model tester.

**How it showed.** Where every node is absent 3% of the time, an outage of 2% or 4% gave 68% coverage and errors of up to 5.2 standard errors,
with no wait or warning. At 7% and 9%, coverage was 88%.

**Cause.** The leader compared only the absent share with the histories, and such a region lies within its fluctuation.

**Fix.** `queries/silent_groups.py` scans the times for which the absent nodes have been silent. Independent absences have a density of ages
below 1 / (e × age) whatever their mean duration, so the test needs no history of durations. A run of ages that is too dense counts as an outage.
Relays remember when they last heard each node, so the evidence survives a change of leader, and the ledger's list of absent nodes stands in for a lost relay.

A job waits while such a group is under two minutes old, which dissolves the groups of a coincidence. It also waits, for two minutes in all, for
a surplus beyond coincidence, such as the restart of a reliable node. The allowance rose from 0.6 to 1 standard deviation between residents. The
simulator no longer freezes its first nodes at one instant.

The scan alone, for exponential absences with a mean of 60 s (500 draws for false groups, 50 for each region):

| Nodes absent on average | False group | One that outlasts the wait | Region found when 3 s old | When 120 s old |
|---|---|---|---|---|
| 1.5 | 7% | 0.4% | 2 nodes: 68%; 3: 100% | 2 nodes: 98% |
| 6 | 12% | 0 | 2: 16%; 3: 72%; 4: 100% | 2: 58%; 3: 100% |
| 60 | 2% | 0 | 4: 6%; 8: 96% | 4: 66%; 8: 100% |

With absences of an hour on average, a false group outlasts the wait in 5% to 14% of the draws, and widens the intervals needlessly.

**Results** of `outage-churn` in the harness, with 200,000 residents on 200 nodes and new seeds. Every job converged. A cell has the lowest coverage
and the largest error in standard errors.

| Outage | Fits, 100 seeds | Shares, 100 seeds | A fit's mean duration |
|---|---|---|---|
| 2% | 98%, 4.3 | 98%, 2.2 | 34 s |
| 4% | 100%, 1.2 | 100%, 1.0 | 118 s |
| 7% | 100%, 1.0 | 100%, 1.0 | 153 s |
| 9% | 100%, 0.9 | 100%, 0.9 | 533 s |

The seeds start at the percentage times a million, plus 200,000 for fits and 300,000 for shares. Those regions had been away for two minutes
when the job began. With one of 2% that was 3 s old, 45 fits had 96% and 2.6, and took 127 s.

At 91ed3a8 all 800 jobs were repeated, on seeds from plus 700,000 and 800,000, and all converged. At 2%, fits had 99% and 2.0, and shares 99% and 2.2.
At the other sizes every interval covered, and the largest error was 1.2.

**Cost.** With 3% of residents offline and 3% of 200 nodes frozen, and no outage (21 seeds), fits took 10.6 simulated seconds against 8.4 without any
correction or wait for groups, and intervals were 1% to 3% wider. All converged unaided. An outage of 7% makes the constant's interval 36 times wider.
On a running cluster with live churn (`python -m benchmarks.cluster.absence churn --fits 10 --nodes 100 --residents 50000 --seed 71000`, three cores,
at 8b03591), all ten fits converged unaided, with 1% to 5% of the residents unreachable. The largest error was 1.2 standard errors.
Seven took 8 to 13 s, and three took 30, 47 and 70 s.

**What remains.** One or two recent nodes among six absent ones are no group. The replicates cover them as independent nodes, and they cause the misses at 2%.
A region over two standard deviations away exceeds a fit's interval, but [not a table's](bug-distant-region.md).

**Tests.** `tests/queries/test_silent_groups.py`, `test_nodes_that_fall_silent_together_are_an_outage_across_a_failover` and its neighbours, and
the `outage-churn` case in `tests/tasks/test_absent_residents.py`.
