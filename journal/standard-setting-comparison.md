# The standard setting, before and after

## The question for many machines

How long does the main job take in the standard setting with production nodes, in the previous release and now? And with busy hosts, for 2,000
iterations, and when the leader and a relay host fail in mid-fit?

One machine cannot say. 2,000 production nodes need over 200 GiB, and about 2,000 CPU seconds a fit even now, so on 32 cores they would only wait for one
another. The slice answers a different question: its largest node holds a fifth of the residents, so every query waits for it, while at full size that
node is left out of the search. The mask shares, the relays' sums and the slowest of 2,000 links also exist only at full size. The setting is defined by
its 486 hosts, so no smaller cluster gives the figure.

Machines differ by up to a factor of 2, so both versions run on the same ones, side by side, and fit alternately. In a rehearsal with 12 nodes on one
machine, an idle node took 0.2% of a core, so the idle version does not slow the other.
