# What a vouch keeps, and what it ends

A vouch lets a majority of disks continue without the others. If those disks are old, the end of a log is abandoned. Two things went wrong there:
a later job queried residents who had revoked, and a paid query could be released twice or block every job.

## Revocations and charges

**How it showed.** Back up, revoke, restore, vouch, run a job: the resident was charged. The [earlier entry](bug-restored-jobs-resume.md) called that impossible to fix,
with a test in which the nodes were down. That argument covers only what no disk holds. A running node can hold it.

### Merging charges

The ledger keeps each resident's spending by vouch number. One number names one linear piece of one log, in which spending only grows, so a merge takes the maximum of each term and
adds the terms. That is a grow-only counter, and it needs no record of who has returned what. A repeat, an old copy, a late node and a second vouch are all the same case.

| Option | Why not |
|---|---|
| The maximum of the totals | Loses the charges of one log whenever both have some, as with a late node |
| Add the difference from the backup's total | A repeat doubles it, and the node does not know where the backup ended |
| Nodes count their own answers | Overcharges for every abandoned or late query, and needs a write for each query |
| Nodes store spending plus reservations before they answer | Has no lag, but charges a whole job's budget for a job that had just begun, even after a vouch for intact disks |
| Return the jobs themselves | A node has no seals, and the job's steps cannot be verified without them |

### Merging rule changes

My first rule was that the latest change wins, by vouch number and index. It is wrong. The lost log has a grant and then a revocation. After the restore, a delayed copy of that grant is valid
again, commits, and is the latest. So a revocation loses only to a later grant of its own log, which the resident signed after it. The price is that a late node also ends a consent that was given
knowingly after the restore. The resident can give it again, which is the safe direction.

Never letting a returned grant end a revocation was considered too. It would lose a confirmed consent that was given after the backup. The grant's signed `replaces_version` shows whether the resident had seen the revocation, so that decides.

A history for an unknown key waits in the ledger until the key is enrolled. At first the node was to return histories after its enrolments. That leaves a window in which the resident is eligible with the initial rule,
and it fails if the holder of the history is not the node that enrols the key. With the waiting list, the order does not matter, and a node returns everything first. For the same reason any node may return any key. A node that deviates from the protocol could
therefore spend other residents' allowances after a vouch. It cannot forge a rule [unnoticed](link-replacement.md#after-a-restore), and its statement is on the ledger under its signature.

### Getting the histories to the nodes

| Option | Cost at a million residents on 2,000 nodes |
|---|---|
| In the periodic sync | No new message, but a revocation waits up to 2 minutes, and each reply makes the node rebuild its roster |
| Announce a revision in the view | 1,000 revocations an hour would cause 550 syncs a second (calculated) |
| Nodes poll | 200 requests a second for ever, for a lag of 10 s (calculated) |
| **A request that the leader holds until there is news** | Measured below |

A rule change is sent at the next tick. While a job is active, spending goes out at 50 pages or 25,000 residents a second, whatever the number of queries, and a seal only sets one index. The node writes the file in a thread.
`benchmarks/cluster/resident_histories.py` runs both ends without sockets, for 120 s of a job with 5 seals a second and 1,000 revocations an hour. One run each, on a busy machine:

| | 2,000 nodes of 500 | 4 nodes of 100,000 |
|---|---|---|
| Leader's core during the job | 0.40% | 0.42% |
| Longest tick | 9 ms | 10 ms |
| Traffic | 196 kB/s | 420 kB/s |
| Age of a node's spending during the job | 41 s | 8 s |
| All nodes current after the job | 1.8 s | 0.3 s |
| A node's file | 21 kB | 4.2 MB |
| Applying all returns | 13.8 s, 45 MB | 4.1 s, 18 MB |
| Longest such entry | 188 ms | 68 ms |

Three more runs of the first column gave 0.56 to 0.57%, ticks of up to 12 ms, and 11.6 to 12.8 s and 46 MB for the returns, with a longest entry of 167 to 179 ms.

The large nodes showed that saving after every page encoded the whole file 13 times per round, at 6 ms each. A node now saves after the last page, or after one with a rule change.
The leader appends only a statement that changes something, so a vouch for intact disks adds nothing to the log.

A relay of the earlier release closes a link on an unknown message. It also drops unknown fields when it forwards a view, so a flag in the view tells the node whether it may ask.

### Two finds of an independent model tester

**An erasure after a move was undone.** I had assumed that erasures needed nothing, since a node reports them again. But if the move is lost too, the erasing node only has a copy, and the old node uses the diary.
A history now says whether the ledger had recorded an erasure. An erasure that no ledger ever recorded still binds only its own node. A deviating node could now also have others' diaries erased after a vouch.

**A crashed operator's `ledger.sqlite` merged without its latest entries,** which were in the `-wal` file. A cleanly stopped one has no such file either, and the two look the same. So a lone copy is refused until the administrator declares which it is.

### What stays lost

A change that reached no node, and the charges since a node's last page. `operator merge` closes both gaps if any operator's log survives. It includes that log's uncommitted end, since the operator may not have heard of the last commit,
and so can charge one query that was never released. An audit cannot check the returned amounts, because their seals are gone.

**Tests.** `tests/ledger/test_resident_histories.py` compares random restores with what really happened. In `tests/deterministic/test_returned_histories.py`, a backup is taken amid random faults, and the nodes restart and lose frames while
they return. Its first 120 other seeds gave 8 failures, all in the checker, which had never replayed a restored log with jobs in it. They then passed, as did 200 new seeds after the last fix. `test_nodes_and_a_surviving_log_return_what_a_backup_lacks` runs real processes.

## A sealed query

A vouched log can hold a seal that never committed, while a later leader of the abandoned log sealed and released the same query for another cohort. The two sums would differ by a few nodes, with little noise.
The earlier design asked the nodes' checkpoints for proof that no other seal exists. It took [four rounds of fixes](bug-one-old-node-releases-second-cohort.md), and still had two leaks, a void and a wait that blocked every job.

| Option | Keeps the paid step | Why not |
|---|---|---|
| More rules for witnesses | Mostly | Each rule trusts some node's disk, and any of them may be old |
| Unmask only a seal that the vouched disks know to be committed | Seldom | The commit index is stored with the next entry, which is the step. The old keys must stay, so other jobs still wait |
| Void every sealed query | No | Built first. It loses a table's whole budget on intact disks, where the witnesses lost nothing |
| Only the leader that opened a query may seal it | Yes, given the keys | It ends the [resumption of queries](failover.md), which saves about 1.4 s at every change of leader |
| **That rule for the queries that feed a result, and a void for search queries** | Where it matters | Chosen |

One leader's log is linear, so a query that only its opener may seal has at most one seal in all logs. No node's disk matters, and nothing is awaited but one exchange of shares. A search query can still be resumed, and its void costs a fit one small step.
A change of leader during an estimation query or an analysis now repeats that query, at no charge.

In the simulation, all three operators lost power at a random time in a job, and two were vouched for. There were 150 seeds for each kind of job, and the table counts those in which the job was still running. The planner is scripted, and nodes answer in 10 ms, so seals take an unusually large share of the time.

| Job | Runs | Result query void, if every sealed query is | Result query void now | Search query void, in both |
|---|---|---|---|---|
| One query, like a table | 101 | 23 | 0 | 0 |
| Nine search queries and one more, like a fit | 113 | 3 | 0 | 21 |

The query is still void if the running majority lacks the keys. The leader does not wait for an absent holder, because no other job runs until the old keys are erased. It is also void once the job is held after a restore.
There the seal may never have committed, so the charges that nodes return would lack it, and their maximum would absorb its charge. Unmarked images are held only once a node shows a lost entry, so they can undercount that one query.
Jobs of format 4 were resumed by any leader, so theirs are always void. The state machine did not change, and a holder of mask keys applies the same rule as the leader.

## Earlier releases

Released code cannot be fixed, so three known issues became upgrade steps, with a refusal wherever this release can tell. A report that omits the lease now counts as an ended lease. At first any disk without a lease did, and 2 of 500 new seeds then stalled: an operator that has just joined or been rebuilt has none yet either. A restored job of format 1 or 2 withholds the
epoch keys like one of format 3: its hold was thought to have no end, but cancelling it is one. A child process already refused a parent of another release. Refusing every peer before format 4 was rejected, because it would stop a rolling upgrade
half way and refuse revocations meanwhile. Images that all run an earlier release, and reach no present operator, meet no code of this one.
