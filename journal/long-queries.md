# Queries that take minutes

## Problem

The protocol was tuned for queries of a second and 7 KB. A [search](specification-search.md) of 200 variants has queries of minutes, with hundreds of kilobytes in each direction. Its first rehearsal
on production nodes ([the benchmark](../docs/shared-consortium.md), 44 nodes, 3% frozen) made no step in its last 7 minutes, and was stopped at step 22 of about 30. Reading the code for
long frames found three more faults, which loopback links hide.

| Fault | Why it matters | Change |
|---|---|---|
| A node that was silent for 3 s left the query for good | Freezes of a minute at 3% start every 2,000 s for each node. So a query of 200 s loses a tenth of the nodes that are still computing, and so does its repeat | A node that returns with its link and session is awaited again |
| The query ended without a node that it could not spare | The repeat costs as much as the query did | After 10 s, the relay waits as long again, unless the leader's cutoff says that it can spare the node. That is the ski-rental bound |
| The margin of nodes fell back to 2% after each seal | The next long query was lost in the same way | A seal after 10 s keeps the margin, which at 8% adds 7% to the noise's variance |
| The leader and the relays resent the whole query every 2 s until it was answered | 350 KB would take 70% of a 2 Mbit/s link, and 175 Mbit/s from a relay | Beyond 20 KB, a repeat waits 1 ms for every 10 bytes. The leader's other repeats omit the entries |
| A long frame held back the heartbeats behind it | After 3 s the relay would drop the node, and after 1.5 s the node would leave its relay | Any received byte shows that the peer is alive |
| A mirror copied every frame | It doubles a long transfer, inside which TCP repairs losses without delay | Only frames of up to 32 KiB are copied |

The second rehearsal had all of these but the margin, and finished its search in 1,295 s. A search of 70 variants on three nodes behind emulated links of 0.5 Mbit/s took 120 s before, with three changes of relay and
an abandoned query, and 54 s afterwards, with neither. That is one run each, of 22 and 19 queries, and the estimator changed between them. The changes were not timed apart.

## Options rejected on paper

| Option | Why not |
|---|---|
| Nodes acknowledge queries in their heartbeats | It would end repeats altogether, but changes a message on every link for a loss that TCP does not have |
| Split long frames, and send heartbeats between the parts | The kernel's buffer would still hold them in order |
| Keep a node's finished sum for longer than a minute | The largest node sets the time, and it has not finished |
| A margin of 8% from the start | Among 2,000 nodes, 2% is 40 nodes, and most answer early. Every fit would pay for the few that need it |

## Two mistakes

**A held node was sent repeats.** A stopped process reads nothing, so its receive window filled, and `TCP_USER_TIMEOUT` closed the link that the query was waiting for. The second rehearsal lost four queries
for lack of nodes, and its logs showed such resets. A suspended node now gets no query.

**A node was added twice.** Its answer could precede its heartbeat, which then resumed it although it had answered. The sum's checksum of sessions caught that, but blamed the relay. An overloaded benchmark
showed one such fault. A randomized test of one relay then failed for 40 of 100 seeds, where the simulation's seeds and the scripted tests had all passed.

## What remains

A new leader, or an import on most nodes, still loses the open query, and a node that has not finished starts again. Continuing that computation under the repeat's identity would save up to one query for each such event.
