# Drawing noise ahead

## Problem

OpenDP's exact sampler takes 11 µs a value. A derivative query of 40 parameters has 3,000 to 7,000 words, so every
node spent 33 to 77 ms on noise inside each query. That is more than the mean `metro` node spends on its likelihood.
A query's scale is known only when it opens.

## Options

| Option | Result |
|---|---|
| Guess the next query's scale | Not built: the scale follows the previous result and the number of ready nodes |
| Draw at a large scale, and divide on the node | Not built: rounding before the nodes' values are added leaves the proof for sums of discrete Gaussians |
| Quantize each resident to a coarser grid | Not built: truncation costs every resident up to one unit in each word, which biases a long vector |
| Round each node's sum to a coarser grid | Chosen. The sensitivity grows by the root of the word count, in coarse units. Clipping, the ledger and the step rule are unchanged |

The pool's scale is about 2^16. A larger one makes the integer granularity too coarse for expensive queries, and a smaller one
makes the rounding too costly for cheap ones. For `metro`, the granularity is about 100 to 1,000, and the noise's
standard deviation grows by 1% at most (computed). A query whose noise would grow by over 2% draws at its own scale.
That choice depends on the ledger entry alone, so all nodes use one grid. A node with an empty pool draws at the pool's
scale during the query.

## The sampler's cost

Most of it is OpenSSL's generator, which OpenDP calls for every few random bytes, and which makes a system call each
time. Among 17 scales from 255 to 2^18, timed in turn, those of the form 2^k - 1 were all 3 to 4% faster than
2^16 + 2^-7, and 2^15 was 14% slower. So the scale is 65,535. The cost hardly depends on the scale's size, but the
digits of one large Gaussian value are not Gaussian, so a draw cannot be split into several.

## Refilling

At first a node drew 512 values after each 0.4 s without a message. That took a minute even on an idle host, and on a
shared machine it also ran between the queries of a fit, while other nodes were still computing.

Now a node draws without a pause while the machine has no more runnable threads than the node has cores. Otherwise it
draws only while no job is active, and pauses for 50 times each batch's wall time. A fixed pause of 0.5 s left no core
for enrolment when 2,000 nodes started on one machine. It never draws while it has a query, so nothing runs
during padding. A thread of low priority would be simpler, but if it were preempted while holding the interpreter
lock, heartbeats would stop.

## Replaced by a faster sampler

The pool hid the sampler's cost without removing it. `privacy/discrete_gaussian.py` runs Karney's exact algorithm
on whole NumPy arrays, in integers, on `os.urandom`. CPU milliseconds per call at scale 65,535, three alternating
runs on a shared machine:

| Words | OpenDP | Vectorized |
|---|---|---|
| 1 (a batch of 128) | 1.43, 1.36, 1.37 | 0.32, 0.29, 0.30 |
| 512 | 5.45, 5.30, 5.48 | 0.63, 0.64, 0.61 |
| 2,048 | 22.9, 29.7, 29.7 | 2.83, 2.62, 2.70 |

At 1.3 microseconds a word, the pool, its coarser grid (up to 2% more noise) and the idle scheduling were deleted.
The minimum batch of 128 stays, so that only a batch's total time shows. Numba was not tried.
