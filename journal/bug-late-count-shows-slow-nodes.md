# A step's late count shows which nodes were slow

Known from the privacy guide.

**Why it stays.** The ledger must record each step's exact cohort, so operators and auditors see which nodes it lacks. A researcher needs the
cohort's size to interpret a sum, and the residents of a late node are missing from that size, with or without a count of their own. Padding makes a node's
time independent of its diaries, so lateness shows its capacity and its machine. `consortium limits --search-quorum 100` leaves no node late, but every step
then lasts as long as the slowest node, which shows its speed too.

Column names and imports are on the ledger because eligibility, and the rejection of an outdated store, must replay exactly.

**Test.** None, since this is the intended record.
