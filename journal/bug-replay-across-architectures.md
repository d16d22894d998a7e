# Replay had not been compared across processor architectures

**Found.** The promise check compared replays only on one processor model, although P2 says "on any machine".

**Check.** Five exports were replayed on x86-64, and on AArch64 under QEMU with conda-forge's Python 3.11 and PyPI's wheels: the
three stored ones of the releases, and two of upgraded consortia. Together they have 9,903 effective entries and 3,184 steps.
Every decision, parameter and charge was equal, and both machines accepted the operators' state digests. The conversions of 2,000
values of epsilon, in both directions, were equal bit for bit too.

**Cause and fix.** There was no difference to fix. The step rule uses exact fractions, and the state machine only integers. The
audit keeps its tolerance for a conversion, because another C library may round its logarithm differently.

**Limits.** QEMU follows the architecture's floating-point rules, but is not the hardware. No big-endian machine was tried.

**Test.** Each export of format 4 now carries its operator's [state digest](bug-divergence-unnoticed.md), so every audit on another
machine repeats this comparison. `tests/release/` replays the stored ledgers on whichever machine runs it.
