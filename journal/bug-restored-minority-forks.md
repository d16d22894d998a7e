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

**Still open.** Unmarked images of a whole earlier membership, cut off from every present operator. Those disks,
started after a power cut at the time of the images, must recover without a vouch. Started later behind a partition,
they have the same bytes and get the same messages, so they do the same. Only a vouch after every power cut, or
refusing growth that makes an earlier membership a minority, would prevent it. Both break ordinary use.

**Cost.** A power cut takes 3 s longer to recover from. If a majority restarts before a restored operator has caught
up, recovery needs a vouch, or that operator's disk must be emptied.

**Test.** `tests/consensus/test_restored_disks.py`, with one expected failure for the open case, and the `restore`
seeds of the simulation.
On 840798c, 76, 70 and 85 of their first 100 fail with 3, 5 and 7 operators.
