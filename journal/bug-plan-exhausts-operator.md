# A 4 KB model took 1.8 GB to check

Found by an independent model tester.

**How it showed.** One free `plan` of a product of two sums held every operator's background thread for 11 s.

**Cause.** Limits bounded a model's text. The parser copies a factor into each term, and the identification check then
expanded every product.

**Fix.** `model/checks/costs.py` counts the expanded tree, and stops counting at the limit, before anything else walks it.
The count alone left a sum of 900 columns times 58 factors at 74 s, so the identification check also treats such a
product as one unknown function. The script's model is refused in 0.14 s. The worst of eight models built to be slow
within the limits takes 2.2 s of CPU and 394 MiB.

**Cost and limits.** The limits apply to new jobs only, so that a larger model on a ledger stays readable.

**Test.** `tests/http/test_task_sizes.py`.
