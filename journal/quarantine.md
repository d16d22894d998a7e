# Naming and quarantining a faulty machine

## Problem

[Checksums](sum-checksums.md) turn a wrong answer into a repeated query. A machine that keeps failing then makes every job repeat queries, until its researcher is
rate limited, and nobody learns which machine it is.

## Decisions

None of the thresholds is measured: there are no fault rates of real volunteers' machines yet.

| Question | Choice | Rejected |
|---|---|---|
| Where faults are counted | On the ledger, as `FaultRecorded` | The leader's memory: a failover forgets, and an auditor sees nothing |
| When a quarantine starts | At faults in two queries within a day | At the first: one cosmic ray would pause a small consortium. At the third: a node that declines two queries is a straggler, and gets few more |
| What counts once | A query, and nothing during a quarantine | Each report: one fault in 16 queries in flight would give the longest quarantine |
| The way back | The leader commits `QuarantineEnded` after 10 minutes, doubling up to a day. An administrator can at once | A restart: a supervisor restarts broken machines too. Only an administrator: a volunteer's one bad day would need a person |
| How a node is left out | It is in no relay's assignment, so every rule for absent nodes applies unchanged | Making its residents ineligible: the result would silently be for another population |
| How a relay is left out | The leader sends it the view of an isolated relay, which its nodes already leave at once | Not answering it: nodes would take 20 s to move |
| An operator | Last choice for shares, and hands over the leadership | Removal: that changes the majority, and is an administrator's decision |

The state machine has no clock, so a quarantine ends with an entry and not at a time. The leader's fleet then reads one set of names, `quarantined_names`, and knows nothing of the reasons.
Another cause of exclusion needs only to add to that set. The state machine does not reject a seal with a quarantined node, since a query in flight may hold its valid answer.

**Blame between two machines.** A message that fails on arrival was good at its sender's last check, so either may be at fault. Always blaming the node would let one relay with bad memory get its 128 nodes
quarantined. So the relay blames itself when its previous such fault, within an hour, was with another node. Two faulty nodes on one relay can therefore get the relay quarantined, which only moves its nodes. A share that
is corrupt on arrival counts against its sender, and one that changes later against the leader, which takes a CRC on arrival.

**A choice of shares that passes need not be the right shares.** The first version blamed whoever differed from the first choice that passed. With a mask worker that flipped one bit in every word, a
test on real processes then blamed both correct operators: the faulty one's errors in its two shares had cancelled. The sum was right. The leader now waits up to 3 s for all recomputed shares, and blames
by the passing choice that the fewest operators contradict. If a holder stays away, it makes the step and blames nobody.

A relay can get any node quarantined by reporting it. It could already leave that node out of every query, and parties that deviate from the protocol are outside the guarantee.
