# `job wait` never ended on a stopped cluster

Found by an independent model tester.

**How it showed.** It printed one line and waited for ever.

**Cause.** It could not tell an outage from a consortium that was never there, and had no timeout.

**Fix.** A client that gets no first answer in 60 s fails, and `job wait` has `--timeout`. A client that has had an
answer still waits through any outage, because a failed `fit` invites a second submission and a second charge.

**Test.** `test_wait_ends_if_the_consortium_never_answers`.
