# One absent operator blocks recovery after a majority was down

**Found.** It is a documented limit, seen twice in the promise checks. Revocations are refused until the operator
returns or an administrator vouches.

**Why it stays.** Take operators A, B and C. In one run, all lose power, and A and B return intact. In another, A and
C commit a revocation that B misses, all lose power, A returns with an image from just before the revocation, and B
returns intact. A and B have the same disks and get the same messages in both runs. The second is within the fault
model, since only one disk lost data, and resuming would undo a confirmed revocation. So they must wait in the first
run too.

**Tried on paper.** A mark written at a clean stop is part of an image taken after an earlier clean stop. The mark on
backups does not cover images or lost writes. Committing on all operators would make two disks enough, but one failure
would then stop the ledger. A counter outside the disk, such as a TPM's, would tell the runs apart, but operators are
not required to have one.

**Test.** `test_intact_majority_waits_after_a_power_cut_for_the_last_operator_or_a_vouch` checks what is promised: the majority
waits, and then loses nothing, whether the last operator returns or the administrator vouches.
