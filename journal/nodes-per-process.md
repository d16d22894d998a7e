# Simulated nodes that share a process

A process for each of `metro`'s 2,000 nodes takes over 50 GiB, of which the diaries' arrays are about a tenth.

With `--nodes-per-process`, the nodes of a process share its event loop and one scoring thread. They cannot pad: a node that slept would hold that thread, and the traces
of memory are global to a process. A local cluster's padding protects nothing from whoever runs it, so they skip it, which also saves the sample's CPU time.

`city` (250 nodes) on 17 cores of a busy machine, alternately. Memory is the nodes' proportional set size after the fit.

| Nodes a process | Fit, s | Queries | The nodes' CPU time, s | Their memory, GiB |
|---|---|---|---|---|
| 1 | 15.0, 18.2, 15.6 | 11, 13, 12 | 195, 238, 204 | 10.3 |
| 16 | 14.4, 14.5, 18.7 | 12, 13, 13 | 131, 143, 136 | 1.4 |

The fit is no faster, probably because 16 processes of unequal size share 17 cores, and the largest node has no shards. `metro` has not been measured this way.

One process a node stays the default, since a fault test must be able to kill or freeze one node, and since only then do the tests run the padding.
