# A large `tabulate` job missed after a departure

**Found by** the project's developers, from a reviewer's remark that overall rows were widened as if they had 500 residents.

**How it showed.** A job of over about 2,000 cells measures its tables in groups. If 600 of 6,000 residents left after the first group, its count of residents
was 5,999, and the intervals of residents and of trips missed. A mean missed if only six residents with extreme values left. The intervals of overall shares were too wide instead.

**Cause.** Earlier rows had their standard errors multiplied by one factor. That assumes a sampling error, which a total of everyone lacks, and departed residents within two standard deviations.

**Fix.** Totals are scaled to the last step's population. If a share d of the trips with the mean x leaves, the mean of the others moves by d times its distance from x. So each side of an
interval grows by d times the width of the value's range. As in an outage, the departed residents may pass the filter and have the maximum weight.

**Cost.** Only such jobs are affected. If 1% leave, an overall share's interval grows by 0.02, and a mean's by 2% of its range.

**Tests.** `tests/tasks/test_table_departures.py`.
