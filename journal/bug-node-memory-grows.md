# Nodes' memory grew over back-to-back fits (bounded)

Found by the developers: ten `metro` fits took the machine from 51.2 to 58.5 GiB, or about 3.5 MiB for each node.

**Cause.** The builds and queries of a job leave nothing allocated. The noise sampler does: its arrays have random small sizes, and the pattern is that of NumPy's
cache, which keeps up to 7 freed blocks of each size below 1 KiB, or at most 3.5 MiB. The sampler alone kept 0.9 MiB after 400 calls, 1.3 after 4,000 and 1.4 after 16,000.

**Result.** Nothing was changed for this. Over 40 fits of the `metro` model, a real node's anonymous memory rose from 82.6 to 83.9 MiB, and its allocated heap by 0.76 MiB,
of which 0.04 in the last ten. A node also keeps a set of query indices for each job of its session, and
[a trace's leak](bug-decline-reveals-diary-length.md) for each different job before Python 3.12.5. The whole `metro` preset was not run again.
