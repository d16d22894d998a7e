# Running thousands of processes on one machine, and leaving none behind

## Problem

`metro` needs 2,000 node processes, each with NumPy, Numba and compiled kernels loaded, beside operators
whose heartbeats must stay on time. The demo must leave nothing behind however it ends, and tests kill,
pause and restart single processes.

## Starting nodes

A node that has fitted `town` has a resident set of 120 MiB, so 2,000 separate interpreters were not
tried. Nodes are forked from one parent after it has loaded the kernels and called `gc.freeze()`. The
median node then has 16.7 MiB of private memory, diaries included.

That parent is a program of its own, not the `local up` process. Reading diaries starts Arrow's threads,
and a fork copies no thread but every lock. The split also lets the kernels compile during the import.
A cold compile takes 12 to 17 s and generating `town` under 2 s, so starting the compile before `synth`
was not worth a lock between two compiling processes.

`local up` for `metro` took 56 s on 32 shared cores: about 3 s reading residents, 10 s issuing
credentials, 12 s importing, and 32 s forking and enrolling. The forks are serial; a tree of parents is
the untried next step.

## Priority

Niceness orders processes only within a scheduler group, and with Linux's autogroups each session is a
group. A session per node would give the nodes 2,000 shares against the operators' 5, whatever their
niceness. So the nodes share the launcher's session and are niced too, and each operator and relay has
its own session. `metro` finished at a load average of 1,250. The alternative was not measured.

## Cleaning up

| Option | Verdict |
|---|---|
| `finally` and signal handlers | Nothing runs after SIGKILL |
| A parent-death signal in each process | Nodes outlive the launcher by design, and nobody deletes the files |
| A watchdog that reads pid files | Misses `synth`, the import workers and any process whose pid is not written yet |
| A watchdog that finds an inherited environment variable | Chosen. It needs no cooperation from the processes, and the test fixtures reuse it |

The watchdog does the cleaning after a normal exit too, so the path that matters after SIGKILL runs every
time.

## Failures on the way

- The first demo run lost its majority of operators at step 14 and waited for ever, and its logs were
  deleted with the workspace. Source files were being edited under it; the cause was not established,
  and it has not recurred. The demo now ends a pause that an exited process explains, with the last line
  of that process's log.
- One Ctrl-C was lost, and the demo ran its 5,000 steps to the end. Signalling a client at random
  moments reproduced it in 2 of 400 trials, both in the first millisecond of creating the client and with
  no output, so library code had discarded the `KeyboardInterrupt`. The interrupt now repeats every half
  second until it is being handled.
- A killed node's main thread is a zombie while its other threads still hold the directory lock, so a
  prompt restart failed. A process now counts as stopped only after its last thread has exited.
- The test harness first polled jobs through the command line, which starts an interpreter per reading.
  It now polls through the Python client.

## Emulated community links

| Share of nodes | Round trip + jitter, ms | Loss | Bandwidth |
|---|---|---|---|
| 35% | 15 + 5 | None | Unlimited |
| 55% | 40 + 20 | 0.1% | Unlimited |
| 8% | 60 + 100 | 0.5% | 2 Mbit/s |
| 2% | 150 + 250 | 1% | 2 Mbit/s |

A loss delays the stream by a round trip and 200 ms. Congestion control is not modelled.
