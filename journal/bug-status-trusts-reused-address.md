# `status` took one operator's report for another's

**Found.** An independent model tester. A new operator had the former address of one that was down, and `--can-stop`
permitted an outage.

**Cause.** The name in a report was not compared with the name that was asked for.

**Fix.** Such a report counts as no answer, so the member's current address is asked.

**Test.** `test_status_does_not_take_one_operator_for_another` in `tests/cluster/test_partial_administration.py`.
