# One diary could change a node's capacity

Found by the developers' [timing review](timing-review.md).

**How it showed.** A diary of 8,000 trips that moved the capacity gave a researcher an advantage of 8 to 9 points from one step's duration.

**Cause.** The default capacity was the number of trips, rounded up at secret boundaries. Every such rule has neighbouring stores that differ.

**Fix.** The capacity follows from the number of residents, or is the host's `--trip-capacity`. An import or a start beyond it is refused, which only
the host sees. Each shard has a fixed part of it, so a declared capacity now gets shards too.

**Rejected.** A differentially private capacity that always suffices needs room for about ln(1 / delta) / epsilon diaries of the maximum
length: 2.3 million trips at epsilon 0.1. A coarser ladder, or one that is chosen once, makes the leak rarer but keeps it.

**Cost.** A host whose diaries average over 200 trips must declare a capacity. A large node with short diaries is slower unless its host declares
one: 2,000 residents with 30 trips each are padded to 414,000 trips instead of about 90,000. Simulated nodes keep the old rule, since they have no host.

**Regressions of this fix,** found by an independent model tester. An upgraded node above the default exited; it now gets a power of 2 once, which is
coarser than what it had already shown. And diaries within a declared capacity could exceed one shard's part, which now has a margin of 1.5.

**Tests.** `tests/node/test_fixed_capacity.py`.
