# A recovered node takes both parts of a later split

**Found** by an independent model tester. After a split, the node in the old directory recovered from its saved `node residents`, which
lists both halves. At a later split of the other half it imported 50 residents and took all 600. A mean was 17 instead of 55.

**Cause.** The recovery claims every listed resident, and a trip of one of them then suffices for all of the revoked node's.

**Open.** Untried: marking the unclaimed rows in `node residents`, so that a recovery does not claim them.

**Test.** `test_recovered_node_takes_only_its_part_of_a_second_split` in `tests/node/test_moves.py` is an expected failure.
