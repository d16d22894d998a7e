# `audit queries --node` omitted a moved resident's earlier queries

**Found.** An independent model tester. With a node's new name, every query from before the move said `"included":false`, so the check of a revocation always passed.

**Cause.** The name was compared at each seal, when the resident was still on the old node.

**Fix.** The replay keeps the inclusion of every resident with the identifier, and chooses one at its end, by any node that has held that resident.

**Test.** `test_either_name_of_a_moved_residents_node_finds_the_earlier_queries`.
