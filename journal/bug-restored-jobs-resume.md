# Restored jobs resumed by themselves

**Found.** It was a documented limit. After a vouch for backups, their jobs queried residents whose later revocations
and charges were lost.

**Cause.** The ledger could not tell a vouch for backups from one for intact disks.

**Fix.** A vouch without a majority of unmarked disks starts in the upper half of its range of terms. The state
machine then marks the active jobs as held, and the leader pauses them until `job continue`. They do not expire. The
term carries the fact because it is durable, reaches whichever operator leads, and needs no entry type that an earlier
release cannot decode.

**Rejected.** Failing the jobs, which loses what they have spent.

**What remains.** The entries after the backup are lost if every disk that held them is. No protocol can recover bytes
that exist nowhere. An operator that still has them [keeps them](bug-fork-error-misses-last-commit.md).

For revocations, `test_revocation_outlasts_a_vouch_for_an_earlier_backup` shows that a later job then charges the resident. The nodes are down during
its revocation, which must succeed all the same. After the restore, every operator and node has the same bytes and gets the same messages as if nobody had
revoked, and in that case the resident must be included. So no rule is right in both. Three partial measures were considered:

- Residents' receipts are the only evidence there, and no server can reach a resident. Those who return see their lost revocation as active consent, and can repeat it.
- Ending all consent at such a vouch is safe for revocations, but leaves nobody to query until each resident has granted again. Unmarked images would escape it.
- Nodes could store their residents' signed revocations, and submit them again after a vouch. Today they hold only a checkpoint, which shows that
  entries were lost, but not whose. That needs a new message and a new file on each node, and covers only the revocations that a node has received. It was not built.

**Disk images.** They have no mark, so their jobs still resumed. The leader now compares each node's checkpoint with the
vouched log. If the log lacks it, the leader commits `RollbackDetected`, which holds the active jobs and ends their unsealed queries, before it answers
that node. A node's checkpoint advances with every query and at least every two minutes, so only a loss that no node has
seen goes unnoticed. Holding the jobs after every vouch was rejected: most vouches are for intact disks.

**`job limits` ended the hold too.** An independent model tester found that, since both commands write one entry. The entry now
says which it was.

**An image's certificate may have expired,** and `operator backup`, which the guide prescribes for images, then refused it. It now reads
only the genesis hash.

**An operator of an earlier release ignored the hold,** and upgraded operators even left the leadership to it. They now publish no epoch key
while a job of format 3 is held. Nodes start no session without a majority of keys, so an old leader can open no query and charges nothing. Withholding
mask shares was rejected, since that comes after the charge. Other jobs wait too, and `job limits` is refused for a held job, because format 3 cannot
record that it keeps the hold. On real processes, an old leader then paused the job for an outage of all nodes, and `job continue` was rejected for excluding them, so it now excludes none from a held job. A majority of old operators needs nothing from this release, so it cannot be stopped. Jobs of formats 1 and 2 have no
`job continue`, so holding them would lose what they have spent (`test_release_without_job_continue_cannot_resume_its_restored_job` is expected to fail).
They stay paused for as long as no operator of their release runs, and the upgrade steps say to start none on a restored ledger. See `test_earlier_release_gets_no_node_session_while_its_restored_job_is_held`.

**Test.** `test_restored_job_waits_for_its_researcher` in `tests/deterministic/test_restores_and_revocations.py`, and
`tests/cluster/test_backup.py`.

**Since then,** [nodes return revocations and charges](forced-recovery.md), and restored jobs of formats 1 and 2 withhold the keys too, until they are cancelled.
