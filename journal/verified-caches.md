# Damaged caches, stopped children and reused descriptors

Each fault here was found by damaging a file or stopping a process under a running cluster. The alternatives were
compared on paper, except where a number is given.

## The job archive

One flipped bit in an index page of `jobs.cache` made a resident's record list 3 studies of 7. Content had zlib's
checksum, but a missing row meant "took no part", and nothing tied a row to its key.

| Option | Result |
|---|---|
| `PRAGMA integrity_check` at every start | Reads the whole file, and misses later damage |
| The job's checksum at every read | One resident's history would read every resident's blocks |
| Compare the key in the index with that in the table, and verify the job's checksum only if a block is absent | Chosen. It needs no new format |

A test flips a bit in every nonzero byte of an archive, and each read is either right or an error. The first version
treated every `OperationalError` of a write as a full disk, but a damaged column name raises one too. The operator
replaces its own program to rebuild the file. Rebuilding in place would have reset the state machine under a leader.

## Compiled kernels

Numba's cache has no checksum, and is not synced. Catching errors at the load is not enough, because damaged machine code
loads and then raises SIGILL. `likelihood/compilation.py` keeps Numba's choice of directory and its serialization, and replaces
its index and data files by one checksummed file. The price is a dependence on Numba's internal cache class.

## The client's sockets

Closing the shared `httpx.Client` closed a socket under a hedged request's thread, whose TLS session then wrote into the
next file that the program opened: 6 of 12 trials. Joining the threads would delay `close` by up to 9 s. Each request now
borrows a whole client, which only its borrower closes: 0 of 12. The snapshot writer had the same hazard after its fork,
through inherited finalizers and the event loop's signal descriptor, and now shares the shards' isolation.

## Stopped shards

A timeout on a slice would depend on the model, and its expiry could depend on a diary. A thread in each shard sends
heartbeats instead. The node resumes a silent shard, which keeps its residents in the query, and exits if that has no
effect for 30 s. Scoring in the node's own process was rejected, because the node would stay slow until its next start.
