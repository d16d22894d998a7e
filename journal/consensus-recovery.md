# Recovery from old and empty disks

**Problem.** Raft assumes that a disk never goes back in time. A restored backup breaks that, and
here a lost entry can undo a revocation. An old disk looks valid to its owner, so every start has to
be treated as a possible restore. With recovery skipped for non-empty disks, as in plain Raft, 59 of
400 simulated seeds lost a committed entry or forked with 3 operators, and 16 of 400 with 5.

## One round instead of two

The first plan was to read a quorum's incarnation vectors, choose a higher number, and announce it
under a separate nonce. Putting the nonce in the low 40 bits of the incarnation merges the rounds: a
reply that carries exactly the announced value proves that it is fresh and that the responder knows
nothing higher. An intact disk recovers in one round trip, an old one in two.

The cost: a start that reached only one operator and was then forgotten can leave a higher
incarnation there. The owner recovers again when it hears of it. Adopting the number without
recovering was rejected, because no quorum would have stored it and a later start could fall below it.

## The exception: reports from all the others

One round was wrong for the quorum of all the others. 3,000 seeds passed, but 2 of 200,000 runs with 5 operators
(`system` 83345 and `consensus` 82350, at `b65c31b`) elected a leader that lacked a committed entry. The entry was
on A, B and E. A and B were restored, and B reported its old log to A. B then recovered the entry from E, E was
restored, and E reported its old log to A. Never had a majority lost data at once, yet no report showed the entry.

That quorum now counts only in a second round, started after the first is complete, with no new incarnation since.
At the instant between the rounds a minority at most has lost data, and no disk rolls back before it reports again.
A directed test replays the sequence and fails on the earlier code. Using a new incarnation as the second round was
rejected on paper: at first boot the operators would keep invalidating one another's rounds.

Two more seeds (`system` 54191, `consensus` 95938) reported a commit without a majority. Both were errors of the
checker: the leader had counted by a membership that it had proposed, and had crashed or proposed the next one before
the commit was observed.

## A vouch during the second round

The second round first began by discarding the first round's reports. If the vouched operators then answered before an
unvouched one, recovery completed without that operator's log, which it had already seen. With intact vouched disks
this loses nothing, because a majority holds every commit. With old ones it lost an entry that a running operator had
reported: a directed test with 3 operators elected a leader that lacked it. The random seeds vouch only for intact
disks, so they cannot find this.

The first round's reports now stay until they are replaced or expire after 1.5 s, and the vouch applies only once a
report is missing. An operator that stops between the rounds delays a vouch by that timeout.

## Checking a commit where it is decided

The first correction of the checker accepted a majority of *any* of three memberships, and looked up the pending one
by the term of whichever operator showed the commit first. It therefore did not enforce the two majorities of an
addition. With that rule removed from the product, 1 of 400 `consensus` seeds failed (3 operators), and only through
the later loss of an entry.

The checker now wraps `Replica.flush` and judges each commit in the flush that decides it, even one that ends in a power
loss. It derives the required memberships from the leader's log, requires the entry to be of the leader's term, and
holds every later term's leader to it. No operator may show a commit that no leader decided. The same bug now fails 4
of the 400 seeds, at the commit itself, and is one of the planted bugs.

## Quorum size

For an even membership, `N/2` other operators already intersect every majority, which would let a
successor join three operators of which one is dead. It was rejected on paper: with four operators
and a fifth being added, the recovering operator, one other and the newcomer are a majority of five
that the two remaining operators know nothing of. The quorum stays `N/2 + 1`, and a dead operator is
removed before its successor is added. The leader refuses the other order when it would stall.

The same argument found a hole at size two, which every replacement among three passes through. A
and the newcomer can commit the addition without B; A, restored from before it, then recovers from B
alone. An addition therefore also needs a majority of the earlier membership.

Accepting any majority of reports, recovered or not, failed 16 of 400 seeds with 3 operators and 4 of
400 with 5. "All the others" is further refused when a majority of the logs is empty, since that
loss is visible and outside the fault model.

## Vouching

An operator that returns after a vouch may have a longer log, a higher term, or may still believe
that it leads. Ordering logs by `(vouch_count, term, index)` handles votes but needs a second rule
for appends and a third for terms. Moving the term to the next multiple of 10^9 covers all three
with Raft's existing comparisons, and tells any later leader that it must write the vouched epoch.

## Stalls

Timeouts run on a clock that advances at most 100 ms per reading. A process that was stalled has not
read its sockets yet, so the gap is no evidence against its peers. The same rule absorbs clock jumps.
In simulated time, over 500 leader crashes each, the first commit of the next leader came after a
median of 760 ms with 3 operators (99th percentile 1,140 ms, worst 2,020 ms) and 670 ms with 5
(1,020 ms, worst 1,050 ms).

## Settings and measurements at c26afe9

| Setting | Value |
|---|---|
| Heartbeat | 100 ms |
| Election timeout | 600 to 1,200 ms, with pre-vote |
| After the links to the leader close, as when it is killed | The first follower campaigns after 40 ms, each further one 150 ms later |
| An operator with over 256 committed entries left to apply | Campaigns 2,400 ms later than it otherwise would |
| A leader without a quorum steps down after | 1,200 ms |
| A stall of the process itself counts as at most | 100 ms |
| Entries per message | 256 KiB, or one larger entry |
| Entries in flight per follower | 4 MiB |
| Entries cached in memory | 16 MiB |

The leader sends an entry before its own write, and announces a commit at once. An operator writes
once per flush, and only for new entries, terms, votes, incarnations and committed memberships.

`python benchmarks/cluster/consensus_replication.py` runs five replicas in one thread on ext4, with encoded
frames and no network, so each figure is the sum of all five replicas' work. Ranges span three runs
on a shared AMD EPYC virtual machine.

| Operation | Time |
|---|---|
| Commit of a 13 KB entry (five writes in sequence), median | 2.5 ms |
| Read at a follower, median | 0.07 to 0.11 ms |
| Recovery of an empty disk from a 100 MB log | 0.7 to 0.9 s |
