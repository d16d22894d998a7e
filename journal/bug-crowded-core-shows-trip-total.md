# A crowded core showed a node's number of trips

Found by the developers' [timing review](timing-review.md).

**How it showed.** On an overloaded machine, a short diary made steps faster, with an advantage of 2.8 points (bound 5.3).

**Cause.** The budget was CPU time, but the node slept until a deadline in elapsed time. With a fraction of a core, the real work ended after it.

**Fix.** The node consumes the rest of the budget as CPU time, so any diary takes the same share of the core. It then sleeps until 1.25 times the
budget has elapsed, which hides the wait for the store's disk. The filler releases the interpreter lock as the real work does, so heartbeats no longer
follow a sleeping thread. A node that scores dead shards in turn pads each of them, so it is slower by a public amount.

**Rejected.** Stretching the sleep by the measured slowdown multiplies every pause by the budget over the real work, which itself shows the total.
Doubling the budget after an overrun still shows each overrun.

**Cost.** A step on a free core takes 1.25 times as long. A mean `metro` node uses about 4 times the CPU time. A local cluster would take that much
longer, and whoever runs one holds all its diaries, so simulated nodes still sleep.

**Tests.** `test_time_on_a_crowded_core_does_not_depend_on_one_diary`, `test_padding_consumes_its_budget_on_the_real_clock`.
