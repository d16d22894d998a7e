# An appraisal's interval missed if a column had no range

Superseded by `analysis-estimands.md`, whose tests are in `tests/tasks/test_caps.py`.

Confirmed by an independent model tester. With 20 of 20,000 residents at 2,000 km in a column without a maximum, 20 of 20
intervals of `distance.transit` missed, with a warning.

**Cause.** One open range turned off the search for all of a job's limits, and each was assumed to be 32 mean magnitudes.
Without a limit no private interval holds: noise hides one resident, whose value may be anything.

**Fix.** The search runs on open ranges too, at widths of 10 to 100,000, and once at 1e10. A result that still grows there
is refused at submission, with the columns and the remedy. Any other gets its true limit, so a flat toll's surplus or
`min(distance, 50)` needs no range. Two huge utilities can tie, which the search would miss, so an elasticity is also refused if its
column and another are open.

**Cost and limits.** Such jobs used to run. The check takes 0.4 to 1.2 s with four modes, and only if a range is open. A consortium that predates
dictionaries kept the assumed limit at first, and so the same wrong intervals. It now gets the same refusal until it publishes one. That at first refused the repetition of an earlier release's job, so a used job identifier skips the check. The search remains a lower bound of a range.

**Tests.** `test_result_without_a_limit_is_refused_before_any_charge` and the three after it in `tests/tasks/test_outliers.py`.
They replace a test that required a value for the first case.
