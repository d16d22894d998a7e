# Machines that half work

## Problem

Crashes and partitions were handled, but injected faults showed four that were not. A node that hung but sent heartbeats cost every job its
query timeout of 300 s, because relays kept their stragglers per job. A node that was 50 times slower took a fit from 26 to 308 s. A leader that
heard no relay led for ever, while `status` said to start the relays. A leader with writes of 0.5 s made revocations take 3 to 5 s, at `healthy`.

## Who sets a node's deadline

| Option | Why not |
|---|---|
| The node states its padded time | It calibrates that on its own processor, so a machine that is 50 times slower states a deadline that is 50 times longer. A hang before the calibration states nothing |
| The node reports how long its current step has run | It shows the steps' boundaries, so its safety would depend on how padding is divided |
| A fixed timeout | A query of 60,000 residents on a slow core takes minutes, and a table milliseconds |
| **The relay predicts it from the peers' times, scaled by each node's padded size** | Chosen. One rule covers hung and slow nodes, and the node states one public number |

The first three were rejected on paper. [Cutting off slow nodes](slow-nodes.md) once moved an estimate by 20 standard errors, so every choice errs toward waiting:

- The prediction is the *slowest* timely peer's time, so only a gap in the tail of the answers makes a node late.
- The clock restarts at any answer of the node, and any recent query of any job may explain its silence.
- A deadline alone would let a node that is always a little late cost that on every query. So lateness draws on a credit, which an answer does not refill.
- The relay only reports a node. The leader omits it from a job if the job could spare it as absent, by the same function that decides an outage.
  Otherwise the query keeps waiting. Abandoning it, as for a silent node, would turn a slow fit into one that never ends.

An omitted node still gets every query. The stragglers' probes do not work across jobs, since a short job ends before its probe does. So at first every query gave the node half of the peers'
time again, and fits of 7.7 s took 9.8 and 10.4 beside a hung node. Now only one query every 10 s does. A sound node that is always over 1.5 times slower than the rest gets a whole deadline every 10 minutes.

That interval was too simple. A node that recovered between two jobs missed the next job's first query whenever it answered after the others on its relay, and an analysis may have no other.
The fault test was given a pause of 10 s instead of a fix, which was wrong; it has its original timing again. A relay cannot know of a recovery without a signal or a wait:

| Option | Cost, or why not |
|---|---|
| The node reports that its worker is blocked | Free for a hang, but it shows the steps' boundaries, and says nothing about a slow node |
| The relay sends a second sum if the node answers before the seal | Free, but a node that answers last of all still misses it |
| Every query waits half as long again | 27 to 35% of every fit, as above |
| **A job's first query waits for 1/n of its time more, after n answers** | Chosen. That is the mean interval between answers. Among 40 simulated nodes a hung one costs a later job at most one tick of 25 ms |

Later queries need no wait, since an answer clears the node even if it arrives after the relay's sum.

**A wrong guess.** The first version predicted from the peers' latency. The simulation passed, and the history checker's run found a hung node after 25.8 s
instead of 9: with 12 queries in flight, latency is mostly queueing. A query's time now starts when the peers finished its predecessor.

## Handing over

A follower could not tell whether it hears the relays, which write only to the leader. Each operator's list of members, now sent twice a second, asks for a reply. That
tests both directions. Operators put their count of replying relays, and the median of their last 7 writes, into their heartbeats.

Absolute thresholds would pass the leadership round for ever when all disks are slow or all relays down, so both rules compare with the peers. A leader that
steps down says so in a heartbeat, and followers campaign as after a closed link. That saves their election timeout of 0.6 to 1.2 s.

**A second wrong guess.** An operator made one attempt in 30 s, since a failed one interrupts revocations. One that had handed over for its disk, led again and
then lost its relays took 10.8 s. The interval now ends once a successor has led.

Moving log writes to a thread would keep a slow operator responsive, but commits would still need a new leader to be quick on 3 operators with one down, and every
flush would gain a thread switch. It was not built.

## Founding

A first start over 24 hours after `consortium create` needed a vouch, because such a disk looks like an old image. Nothing on that disk can tell them apart, so the evidence
must come from elsewhere.

| Option | Why not |
|---|---|
| No lease for a log that has only the genesis | Copies from before the first start, which the administrator's own directory holds, would form a second ledger by themselves |
| A vouch that the audit does not count | A vouch releases nodes and clients from their checkpoints, so a second ledger would be accepted |
| **A command that renews those leases** | Chosen. It needs every operator's log to be unused, and the administrator's stored checkpoint too. It records nothing, so checkpoints still expose a second ledger |
