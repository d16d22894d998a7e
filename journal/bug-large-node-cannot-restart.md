# A large node never returned after a restart

Found by an independent model tester.

**Symptom.** A node with 102,000 long identifiers enrolled and worked. After a restart it never became ready, and its relay's other
nodes dropped out.

**Cause.** The leader sent the whole roster in one reply, which exceeded the frame limit and so closed the link to the relay.

**Fix.** A reply holds 1,000 residents and the roster's size. The node asks again until it has them all, and sends no statement
before that. A batch of replies is bounded by its rosters and dictionaries too, so that it fits into the link's write buffer.

**Cost.** One round trip per 1,000 residents at a node's start.

**Test.** `test_restarted_node_receives_its_roster_in_pages`.
