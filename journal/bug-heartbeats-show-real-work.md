# A node's work on diaries shared its process with its links

Found by the developers' [timing review](timing-review.md), and by an independent model tester who read the memory check. No attack was demonstrated.

**How it showed.** A node without shards computed in a thread. That had three effects:

- The real work holds the interpreter lock for longer than the padding does, so the delays of heartbeats and pings could tell a relay when the padding began. On a loaded
  machine, a timer's median delay was 0.150 ms during padding, 0.159 during a fit's query and 0.176 during a prediction's build.
- A trace of the sample's memory counted all threads. The dictionary check reads the real diaries just after an import, so they could decide a decline.
- Before Python 3.12.9, `tracemalloc.stop` can crash a process in which another thread allocates without the interpreter lock (CPython issue 128679). Under 3.11.7, 29,467 traces
  in 60 s beside a node's link and 660 dictionary checks did not crash it. The nodes of a local cluster still have these threads.

**Fix.** On Linux, `node run` always computes in a child process, as a sharded node did. Its only other thread sleeps and writes one byte of shared memory.
If that process exits, the node computes in a thread until it restarts, and logs so.

**Rejected.** Sending heartbeats on a time grid: the sending itself needs the lock. Forking for each trace: a fork's duration follows the memory in use.

**Result.** The relay's view was not measured again.

**Cost.** The child has about 19 MiB of its own, and reads the store a second time after each import.

**Still open.** A node that has threads and mask keys cannot fork a new child. Exiting instead would let one killed child take the node out of all jobs.

Reading the store is not padded either. With 20 columns, one more diary of the maximum length took 0.3 to 0.4 ms longer to read, and about 50 ms longer to import
(nine reads and one import on shared cores). The import counter is the time of the import's start, so the ledger shows that duration, to within a poll of 1.5 s.
Padding the read would therefore hide only the smaller part, and would block the node's links for as long as a full store does.

**Tests.** `test_work_on_diaries_never_takes_the_interpreter_lock_of_the_nodes_links`. `test_work_on_diaries_stays_apart_from_the_links_after_a_child_has_exited`
and `test_node_reads_as_much_at_its_start_for_any_diaries` are expected to fail.

## The related channels

| Channel | Finding |
|---|---|
| A step's count of late residents | Lateness follows from the padded time, and so from the capacity and the machine. No diary changes either |
| Declines | They follow from the job and the [capacity](bug-decline-reveals-diary-length.md) |
| Column names, import times | They are the host's choices, and no trip or value of a person. Operators need them to select the nodes that can answer |
| The time to read the store | It follows the node's total number of trips, once for each start, import or erasure. No researcher or relay can repeat it. It is not padded |
| Local clusters, which sleep and size their padding to their trips | Their processes listen on loopback only, and one directory of one user holds the diaries, all operators' keys and the researcher's credentials. The brief's promise is about data that leaves a host, and they stand in for hosts only in tests. Padding as `node run` does would take 4 times the CPU time |
