# Offline residents without a history biased a result

**Found by** the project's own benchmark, and shown on a cluster by an independent model tester.

**How it showed.** On new nodes, where transit users were offline half of the time, a share was 18 standard errors off, without a warning.

**Cause.** Weights come from the history, and intervals assumed that they had removed the bias. The same held for a group beyond the largest weight.

**Fix.** Each answer carries the number of offline residents that the included residents' histories predict: the sum of their weights, less
their number. Relays add it up. Its difference from the actual number, beyond two standard deviations of chance, counts as an outage
(`add_offline_imbalance`). That share is then 1.1 standard errors off.

**Cost.** Until nodes have a history, offline residents widen the intervals as an outage of their share does, even if they are like the others.
Not built: a job could wait for a history, but that takes hours.

**Tests.** `test_offline_residents_without_a_history_widen_the_intervals`, and the case with `--history-hours` in `tests/tasks/test_absent_residents.py`.
