# A recovered node took both parts of a later split

**Found** by an independent model tester. After a split, the node in the old directory recovered from its saved `node residents`, which
lists both halves. At a later split of the other half it imported 50 residents and took all 600. A mean was 17 instead of 55.

**Cause.** The recovery claims every listed resident, and a trip of one of them then suffices for all of the revoked node's.

**Fix.** `node residents` marks the rows that a split has omitted, and a marked row claims nobody. Leaving them out could lose the only copy of a key.
A file that was saved before the split has no marks. For that case, listing another node's resident again renews the claim, and claims from before
the store's first diary of that node move nobody. Renewing the claims of the node's own residents too would let a backup from before their first trips pass for current.

**Tests.** In `tests/node/test_moves.py`: `test_recovered_node_takes_only_its_part_of_a_second_split`, `test_rows_that_are_marked_as_omitted_take_no_trips`
and `test_backup_from_before_the_first_trips_takes_nobody_by_a_weekly_import`.

[Declared moves](declared-moves.md) have since replaced the claims, and the tests of their thresholds.
