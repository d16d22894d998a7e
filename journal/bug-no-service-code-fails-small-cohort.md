# A no-service code made a small cohort's fit take the count of 500

**Found by** an independent model tester, as a regression of [the count in analyses](bug-analyses-skip-minimum-count.md).

**How it showed.** A fit of 560 residents failed after a charge, because a column that only transit reads had a no-service code. Every trip was usable.

**Cause.** Any column with such a code counted as able to drop a trip.

**Fix.** It counts only if another mode reads it, or if fewer than two modes are always available.

**Test.** `test_no_service_code_needs_the_count_only_if_it_can_drop_a_trip`.
