# A node that stopped during its start could not be restarted at once

**Found** by a test of a node's capacity, which failed in one of two runs with "another process is already running".

**Cause.** A forked shard shares the directory's lock until it closes its inherited files. The node sent it SIGKILL and
released its own descriptor, without waiting for the shard to exit.

**Fix.** `ShardPool.kill_processes` waits for every exit.

**Test.** `test_directory_is_unlocked_once_shards_that_are_still_starting_have_been_killed` in `tests/node/test_shards.py`.
