# A large `tabulate` job missed after an import

**Found by** an independent model tester, as a regression of [the fix for departures](bug-departure-between-table-groups.md).

**How it showed.** A host with 10% of the residents imported six more days after the first group of tables. The trips were 32,349 to 40,119 for 57,600, and a share 0.145 to 0.356 for 0.417.
The departure of a host with long diaries missed too.

**Cause.** The changed residents were assumed to have diaries of the old mean length.

**Fix.** In a job of several groups, each group measures the mean diary size. After a change, earlier totals take the last size, and earlier intervals allow the difference of the two sizes
any values in their range. If the last group is withheld, and so has no main query, three more queries measure the size with a quarter of the budget that it left.

**Cost.** Only jobs of several groups are affected. That share is now 0 to 0.84. A change that is smaller than the noise of the sizes gets only the earlier margin, and so does one whose new size is too noisy to measure.

**Tests.** `test_earlier_group_of_tables_allows_for_the_length_of_departed_diaries` and `test_sizes_are_measured_again_if_the_last_group_is_withheld`.
