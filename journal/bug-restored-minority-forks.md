# A restored minority formed a second ledger

**Found.** An independent model tester, twice: two of five operators restored from a backup while a replaced operator
still ran, and three of seven restored from a backup of the three founders. With the majority paused, they became
ready, denied a revocation, and signed a receipt that was then lost.

**Cause.** Recovery accepted reports from all the others of the most advanced membership that it had seen. After
growth, a whole earlier membership is a minority, and its logs hold no trace of the later operators.

**Fix.** `operator backup` and `operator restore` mark the log as stale, in the checksummed state record, so backups
of earlier releases are marked too. A revoked operator marks itself when it is told. Reports from all the others do
not count if one is stale, or if a retired operator has a commit that every member lacks. That second rule also covers
unmarked disk images in the first case. Operators that have all restarted wait 3 s, so that an operator which they
have forgotten can redial.

**Rejected on paper.** Silencing every operator that is not a member: a joiner that lacks its own addition must
answer, or a power cut during the addition blocks recovery. Recognizing a copied file by its inode or change time:
`chown` and a move to another disk look the same, and a block-level snapshot does not.

**Second fix: leases.** That left unmarked images of a whole earlier membership, cut off from every present operator.
They have the same bytes and get the same messages as after a power cut, and the first attempt concluded that nothing
tells the two apart. The time does. A disk now records its last contact with a leader, and recovery from all the others
needs at least half of those to be within 24 hours. A change that makes a membership a minority waits until 25 hours after
that membership ended, or needs `--vouch`. Even after `--vouch`, only images of that one day can fork. `operator replace`
checks its addition before its removal, and not again, since another leader might then refuse it. `local start` renews expired leases, since one person owns all its disks.

The leases at first blocked two operators for good if one disk was empty, because a vouch needed a majority of logs. A vouch for
all operators may now include empty disks, unless those are a majority.

The 25 hours were at first on the leader's own clock. `restore` seed 503483 with five operators and an independent model tester both
showed one wrong clock ending the wait early. They are now on the operators' agreed time, and without one no time counts as passed
(`test_leaders_clock_does_not_shorten_the_wait_for_leases`).

Requiring a majority of current leases stalled `consensus` seeds 500908 and 501527, in which one of two operators had had a wrong clock.
Half is enough, since a single lease by a right clock shows that the membership is recent.

The same tester found a change refused 30 days after the last one, because a rebuilt or upgraded leader dated every membership to
its own start. Operators now take the earliest time that a peer knows, and do not wait for memberships that ended under an earlier
release. The tester also showed that skipping 25 hours in the tests' helper let leases mask three older guards, so it now vouches instead.

That exemption let another independent model tester fork the ledger. An upgraded disk dates its epoch to time 0, and the earliest time won,
so an operator that was upgraded after a replacement ended everyone's wait. Time 0 now counts only for the earliest epoch that
an operator or its peers have dated, since an earlier one shows that leases already existed
(`test_late_upgrade_does_not_shorten_the_wait_for_leases`). Never sending time 0 would have made a disk that is rebuilt after an upgrade wait again.
The cost is one needless wait of 25 hours if an operator is upgraded with a log that lacks the latest change.

**Rejected on paper, the second time.** A vouch after every power cut, or after every one of three or fewer operators:
that is the default size. A permanent bound on growth: two replacements among three already exceed it. Nodes as
witnesses: a partition can separate the images together with nodes that know nothing later, and a revocation after a
power cut would depend on nodes. Judging every removal as a replacement: it refuses moving all operators to new addresses.

**Third fix: disks without a lease.** An image from before the first start, or from an earlier release, had none and was trusted.
At its start, such a disk now takes its lease from the last time in its log, or else from the date of the authority's certificate.
Both precede every copy of the disk. A file's modification time was rejected, because `cp` and `scp` renew it. A late first start has the
same bytes, clock and messages as old images of the founders, so no rule can spare it the vouch, which the audit then reports. The same holds for
an idle consortium that is stopped for its upgrade. Counting every missing lease as expired was rejected: it would also stop a prompt
first start and the upgrade of an active consortium (`tests/operator/test_initial_lease.py`).

Most real consortia take over a day to start, so the guides were followed with a consortium that was three days old. It needed only that vouch, but the README issued
no administrator's credentials, `status` said to wait, and the command's prompt said that revocations would be lost. `consortium create`, `status`, the operators' logs and both
guides now give the whole command.

**Still open.** Images that are started with an earlier release run none of this release's code, and exchange no message with anything that
does, so no fix is possible. An earlier release also did not wait before a change, so images from the day before such a change still hold a lease.
Refusing those needs a vouch for every stopped upgrade, and protects nobody who starts the images as they are. A membership that was appended but never committed is not
in the leader's log, so its leases are not waited for.

**Cost.** An outage of a majority for over 24 hours needs a vouch, and so does a power cut after most clocks were over a
day behind. The simulation's administrator now gives that vouch once the faults have ended. Growth from 1 to 3 or 3 to 7,
and a second replacement among three, wait 25 hours or need `--vouch`. An idle operator writes once in 10 minutes.
A power cut takes 3 s longer to recover from. If a majority restarts before a restored operator has caught
up, recovery needs a vouch, or that operator's disk must be emptied.

**Test.** `tests/consensus/test_restored_disks.py`, `tests/consensus/test_leases.py` with one expected failure for the open case, and the `restore`
seeds of the simulation.
On 840798c, 76, 70 and 85 of their first 100 fail with 3, 5 and 7 operators.
