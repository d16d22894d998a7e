# Two limits of a drafted dictionary

Both were expected failures. No code removes them, so the manual states them, and a test checks what is promised.

**A unit that all files share.** A draft refuses a file that disagrees with most. Cycling times that are all in seconds are the same input as a valid study in seconds, and a column's name does not give its unit.
Plausible ranges by column name would be a guess that fails for the next survey. The unit has to come from outside the files: `median_range` in a dictionary refuses them
(`test_declared_median_range_notices_a_unit_that_all_files_share`).

**A range shows the most extreme value.** The draft's range must admit every trip of the files, or `local up` would refuse its own population. A range that admits the maximum depends on it, and so on one resident.
A noised range would spend allowance before anyone has enrolled, and would still refuse some trips. The draft rounds 1.5 times the extreme outward to one digit, so 90 and 120 minutes both give 200
(`test_draft_shows_an_extreme_value_to_one_significant_digit`). Only `local up` publishes a draft, and its user holds all the files; with real diaries, they should supply a dictionary.
