# Where the main job's time goes, with production nodes

## The question for many machines

How long does the main job take in the standard setting when every node is a production node, and
which of computing, links, coordination and the long tail takes that time? One machine cannot say:
2,000 production nodes need about 8,000 CPU seconds a fit and over 400 GiB, so on 32 cores every
node would only wait for a core. The long tail is a property of the full size too, since the largest
node and the worst link decide it. The standard setting is the smallest that has both.
