# The servers' part of a round

## Problem

Once nodes are fast, a fit is about ten rounds in turn, so whatever the servers add is paid ten times. The simulation measures that exactly, as the time from the last answer that
a query needs until the relays send the next query (`tests/deterministic/test_round_latency.py`: 5 operators, 40 nodes with lognormal times, round trips of 15 ms, no CPU time).

## The limit

| Exchange | Why it stays |
|---|---|
| The relay and the leader | The sum goes up, and the next query comes down |
| The seal's commit | No share may leave before it |
| The shares | A minority must not hold a whole mask, and a follower learns of a commit only from the leader |
| The step's commit, with the next opening | No query may reach a node before it, or a revocation could be overtaken |
| In a search query, the cutoff | One relay's counts cannot decide a quorum, and sums with every report would [load the leader](slow-nodes.md#quorum-seals-for-search-queries) |

That is 60 ms for a query that waits for everyone, which it already took, and 75 ms for a search query.

## Changes

Milliseconds for a search query, as the mean and the worst of 29 rounds:

| Version | Nodes take 500 ms | Nodes take 100 ms |
|---|---|---|
| Before | 179, 210 | 114, 139 |
| Only: a relay reports each of its last quarter of answers at once, instead of at its tick | 165, 194 | 107, 125 |
| Only: no grace period, which was a tenth of the query's time, or 30 ms | 86, 100 | 86, 100 |
| Both | 75, 75 | 75, 75 |

The grace period bought a few percent more residents in queries that only steer. The cutoff's own round trip still admits the answers that arrive during it.

Three changes save CPU time, and their gains were not measured apart. A waiting job decided its admission at every flush, with several passes over the nodes; it now does so
every 40 ms among 2,000. A holder of mask keys looked up every pending query at every flush, a tenth of the leader's profile; it now does so after an entry or a request.
A relay compared every awaited node with 64 recent queries at every tick, a third of its profile.

## A query that is lost

A frozen relay, a lost node or a new leader abandons a query. A new leader cannot resume one that feeds a result, because a vouched log might then
[hold a second seal](forced-recovery.md#a-sealed-query). But the cost of a repeat was the nodes' computation, and not the query's identity. A node now keeps its clipped sum for a minute, and
answers the repeat from it with new noise and a new mask. The protocol and the ledger are unchanged. In the simulation, a query of 3 s that loses a relay or its leader at its end no longer
takes those 3 s again.

The sum is reused only for an equal plan, eligibility, store and weights. So the leader keeps a repeat's weights while they are within 0.5% of the new ones. A node computes again if one of its residents has revoked
meanwhile, if it had not finished, or if a new leader weights it differently, which is usual while other nodes are absent.

## Concurrent fits

After each answer, a job kept its turn on a node for 500 ms or more, idle, so that its next query would not wait for another job's long step. Among equal jobs that only wasted time. A job now does so only if
its institution has credit, or if the other step is over 4 times its whole query.

Equal shares by institution would give a fit behind a batch half of each node, and so twice its time plus a step for every round, which misses the target by construction. The credit of 10 s makes a short fit go first.

On 12 production nodes and 3 shared cores, with one run each, at load averages of 24 to 70:

| Version | One fit, s | Fits a minute: one at a time; 16 at once | A fit behind a batch, s |
|---|---|---|---|
| Shares by institution | 7.0 to 8.2 | 7.8; 8.5 | 7.5 to 8.7, behind 20 |
| Without idle turns and the grace period, and with other changes to the fit and the nodes | 3.4 to 4.9 | 13.3; 16.2 | 4.4 to 4.9, behind 32 |

Concurrency went from 9% to 22% more. One fit already keeps those cores busy for most of its time, so the gain on separate machines should be larger; it was not measured.

## Measured on processes, and left as it is

Five operators, two relays and 250 scripted nodes with 400,000 residents ran default `metro` fits, 106 steps in 45 s, on 4 busy cores. CPU time for each step was 89 ms in the leader, 68 ms in a relay and 25 ms in the planner, idle work included.
By a sampling profile, the parts that a round waits for are about 11 ms in the leader (applying, sealing, batching) and 14 ms in a relay, of which 3 ms pack the candidates. No function had over a few milliseconds.
With the links' 75 ms, the servers add about 125 ms to each of a fit's 11 to 18 queries, or 1.4 to 2.3 s.

| Option | Gain for a fit, computed | Why not |
|---|---|---|
| Followers acknowledge a seal to each other, so shares leave half a round trip sooner | 0.1 s | It changes how commits are learnt |
| Seal the next query before the previous step commits | None | A default fit's queries now all depend on their predecessors |
| A long poll in place of the client's 100 ms | 0.05 s | A held request looks like a paused operator to the client's hedging, and holds an admission slot |
