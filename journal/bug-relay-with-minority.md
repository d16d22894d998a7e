# A relay that was cut off with a minority paused jobs

Found by the history checker: jobs paused for 8 to 13 s, although a majority was running.

**Cause.** A node could not tell its relay's partition from an election, and so waited 20 s before it changed relays.

**Fix.** A relay without a leader says whether it has heard from a majority of the operators in the last 3 s. If not, its nodes leave at
once. They do so three times at most before they hear of a leader again, so a lost majority causes no lasting storm of handshakes.

**Cost.** Up to three more handshakes per node when the majority is down.

**Test.** `test_nodes_leave_a_relay_that_is_cut_off_with_a_minority`: all nodes are ready within 5 simulated seconds.
