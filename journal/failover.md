# From a leader kill to the next step

**Problem.** The target is 3 s. On `city` with 6 cores, where a step takes over 2 s, 11 of 24 kills missed it. The time
had three parts:

1. Followers waited for the election timeout, at least 600 ms, although the kernel had closed the leader's links.
2. The new leader abandoned the open query. A node cannot interrupt its scoring thread, so it finished the old query and
   then computed the new one: up to two whole steps.
3. For 1 s the dead leader still counted as reachable. Mask keys requested from it in that time wait for a retry of 250 ms.

## Changes

**Resume the open query.** The new leader sends the same committed query under its own view. A node that has it resends
the same bytes, or answers when it finishes; one that never got it computes it. No mask covers a second value, a node
still answers only through the relay that delivered the query, and only one seal can commit. The leader abandons the
query if too few ready nodes have a session older than it, or if it is older than 15 s or the job's timeout. A change of
membership or a vouch ends open queries as before, and no stored format changes.

The cost: a node that changed relays declines the query, which the leader learns only from the answers. If the leader and
a relay die together, the other nodes' work on that query is wasted, as it was before. Interrupting the old computation
instead was rejected on paper: it still costs an election plus a whole step, and needs a cancellation point in the kernels.

**Campaign when the links close.** Followers campaign in membership order, after 40 ms and then 150 ms apart, to avoid
split votes. Pre-vote makes a false alarm harmless while a majority hears the leader. The same event marks the peer
unreachable. It does nothing for pauses, partitions and power losses, which close no link. The simulation has two new
faults for it: a kill that closes links, and links that close while the operator runs.

## Measurements

`python -m tests.history run DIRECTORY --preset city --fault kill_leader --seed 2 --rounds 8 --fault-seconds 4`, pinned
to 6 cores of a shared machine whose load average reached 190. The first and last rows alternated. No run had a violation.

| Version | Runs | Kill to next step: range of each run, s | Mean, s | Above 3 s | Median step, s | Abandoned queries |
|---|---|---|---|---|---|---|
| Before | 3 | 2.3 to 3.5; 1.7 to 3.9; 1.6 to 4.1 | 2.9 | 11 of 24 | 1.9 to 2.2 | 24 |
| Early campaign only | 1 | 1.2 to 4.4 | 2.9 | 4 of 8 | 2.1 | 8 |
| Resumption only | 1 | 1.0 to 2.6 | 1.7 | 0 of 8 | 2.4 | 0 |
| Both | 3 | 0.5 to 2.2; 0.9 to 2.4; 1.0 to 2.1 | 1.5 | 0 of 24 | 2.2 to 2.4 | 0 |

The election was the first suspect, but shortening it gains nothing measurable alone: the cores are busy with the old
query anyway. With resumption it gains about 0.2 s, which one run cannot tell from noise. In simulated time it elects a
leader within 250 ms, which matters where steps are short; that was not measured on real processes.

The median step was longer with resumption, for no established reason. The whole runs took 2.0, 2.5 and 2.4 s per step before
and 2.1, 2.5 and 2.1 s after, so these runs show no change in throughput.

## Two faults of resumption

A second model reviewed the change by looking for a sequence that unmasks a query twice or charges the wrong residents. Both
of the following were reproduced by directed tests before they were fixed.

**A query no longer has one batch.** A partial sum named only its query, and its bits are positions in the batch. If the
same operator is elected again, it sends a second batch, in which a relay's nodes may be in another order. A delayed sum for the first
batch was then read against the second. In the test the seal named an ineligible resident and was rejected as invalid, which
fails the job; with every resident eligible it would have charged the wrong ones. One TCP connection keeps these messages in
order, but the fault model does not, and a relay can have two links. A partial sum now names its view.

**Abandoning had been a second guard.** Suppose that every operator's disk is rolled back to a moment when a query was open,
after its shares were released. Nodes cannot detect that, since the query is the last entry that they saw. The new leader
resumed and sealed it again, and with one node fewer the two sums would differ by that node's vector. This is outside the fault
model, and needs a restart within 15 s, but disks that ignore `fsync` could produce it. A leader now resumes only a query
that was appended after its own recovery. The cost is one repeated query after a restart of all operators.

No fault was found in these sequences:

| Sequence | Why it is safe |
|---|---|
| The old leader's seal is uncommitted, and the new one seals another cohort | Shares leave only for an applied seal, and a relay has seen each masked vector already |
| A vouch for disks that lack the seal | The vouched epoch is the leader's first entry, and ends the query before the coordinator starts |
| A node changes relays, imports diaries or restarts between the two leaders | Its session's record of accepted queries, or its new session, makes it decline |
| A resident revokes between the two leaders | The query started at its index, before the revocation, as with one leader; the 15 s limit is within the job's timeout |

## Waiting for nodes in a new view, and frozen relays

Failover had slowed from 0.3 to 1.1 s to 1.1 to 1.5 s, although elections took 0.3 s. A new leader sent no query until 98% of
all registered nodes were ready, or none had arrived for 500 ms. So it waited two round trips of the longest links, and with 3%
of the nodes frozen, the 500 ms as well. Now each relay reports when every node that was ready before is ready or silent, which
ends the wait. The round trips remain, because a node checks each new leader's ledger against its checkpoint.

A frozen relay cost its nodes' timeout of 5 s. During a job, relays now send keepalives every 350 ms, and a node's timeout is 2.5
times its link's worst recent gap, from 1.5 to 5 s. The leader's timeout for a relay follows the same rule, from 1.25 to 2.5 s.
A fixed short timeout was rejected on paper, since lossy links and overloaded machines would keep changing relays. The cost: a
relay's first stall of over a second loses its nodes and the queries in flight.

Time added to a job in `tests/deterministic/test_failover_time.py` (simulated, 20 ms round trips, one of 7 nodes frozen, one seed).
The first two rows are the first change alone. These were not measured on separate machines.

| Fault | Before, ms | After, ms |
|---|---|---|
| Leader killed | 760 | 260 |
| Leader cut off | 1,360 | 860 |
| Relay frozen | 4,720 | 1,220 |

## A frozen relay host, on real processes

On 500 machines a frozen relay host added 5 s, where the simulation had predicted 1.2. `python -m benchmarks.cluster.relay_freeze`
reproduced that with 320 nodes, of which 10 stay frozen, by freezing 2 of 16 relays: a step of 1.4 s took 6.3 and 6.9 s, and once none came in 10 s.

| Part of the wait | Time | Change |
|---|---|---|
| The leader drops the relays, and most nodes have moved | 0.8 to 1.3 s; 1.4 to 2.1 s | None. Shorter timeouts would flap on lossy links. Sessions survive a move, so nothing is committed |
| The wait for further returning nodes. Any frozen node triggered it, and each late arrival restarted it | 1.5 s after the last arrival | At most a fifth of the outage's duration |
| The lost query still waited for the other relays | Up to one query | It is abandoned as soon as no seal is possible |
| Nodes that dialled the host's other relay waited for the handshake timeout | 10 s | 2 s for the first attempt after a loss. Relays with another host name come first, which one machine cannot measure |

Seconds from the freeze to the opening of the next query that succeeded, at a load average of 120 to over 2,000. The first two rows alternated.

| Version | Six freezes | Median |
|---|---|---|
| Before | 3.2, 3.5, 3.5, 3.9, 5.9, 6.4 | 3.7 |
| The shorter wait and handshake timeout | 1.5, 1.8, 1.9, 2.5, 2.9, 3.3 | 2.2 |
| Also the early abandonment | 1.8, 1.9, 2.1, 2.1, 2.3, 4.3 | 2.1 |

In the 4.3 s, the frozen relays had 16% of the nodes, and the last few that were needed came 2 s late, as if from the other frozen relay.
The counts of relay changes were alike in all versions. A fit also loses the work of the abandoned query, so the target of 2 s added is still missed.

That handshake timeout is now 0.75 s, which still covers a cellular link. With 64 nodes, four freezes took 2.1, 2.5, 2.5 and 3.5 s before and 1.9, 1.9, 2.1 and 2.6 s afterwards. They did not alternate, and the
later run waited 30 s between freezes instead of 25. The rest is the nodes' silence timeout of 1 to 1.5 s and their three round trips.

## Responses to each failure during a query

| Event | Response |
|---|---|
| A node is slow | Its relay waits while heartbeats arrive, up to the job's timeout (default 300 s). After one timeout, or two declined queries, the node is reported, and the job does not wait for it until it answers a query in time |
| A node is silent for 3 s, or disconnects | Its relay stops waiting, and the node is not queried until it is heard again |
| A relay is lost | Its nodes move to other relays: at once if the connection closes, otherwise after 5 s. During a job, a node whose link has been steady moves within 1.5 s |
| More than 2% of the queried nodes do not answer (for a search query, 10% more) | `QueryAbandoned`: nothing is released or charged. Unless residents were lacking too, the margin widens to 8%, then 32%, until a query succeeds |
| Two queries in a row have too few nodes or residents | `JobPaused` with the reason. The leader retries when nodes return, or after a backoff of up to 30 s, until the job [expires](../docs/architecture.md#the-job-queue) |
| The leader changes | The new leader finishes a sealed query and sends the open ones again; nodes repeat their answers or finish computing them. It abandons a query if that is older than 15 s or the job's timeout, if it predates the leader's own restart, or if too few of its nodes are ready. Followers keep each job's planner current, so it replays nothing |
| The check words differ, or mask keys are lost | `QueryVoided`: the charge stands and there is no step. Two in a row pause the job |
| A planner raises, or returns a record that does not decode | The job fails, and the operator continues |
| Fewer than 500 residents have consent and allowance left | The job fails |

**Since then,** only search queries are resumed, so that the others have [one possible seal](forced-recovery.md#a-sealed-query).
