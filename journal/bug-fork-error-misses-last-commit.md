# A returning operator overwrote its last committed entry

**Found.** An independent model tester. After a vouch for backups, the only operator with a confirmed revocation
replaced it without a `ForkError`.

**Cause.** The commit index was stored only with the next entry, so the last commit looked uncommitted after a
restart. The same lag kept a restarted operator from adopting a snapshot of its last entry, so `status` showed an
empty ledger while recovery was blocked.

**Fix.** An idle operator stores the commit index after 500 ms. That leaves a window, so an entry of a vouch for
backups replaces no earlier entry at all.

**Cost.** At most two more writes a second. An operator whose extra entries were never committed must also be
restarted with an empty disk.

**Test.** `test_returning_operator_keeps_its_last_commit` in `tests/consensus/test_restored_disks.py`.
