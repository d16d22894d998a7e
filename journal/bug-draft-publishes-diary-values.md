# A local cluster's draft publishes labels and ranges of its diaries (partly open)

Found by the project's developers.

**How it showed.** Without a dictionary, `local up` published `dialysis`, a label that one resident had.

**Cause.** A draft lists every label, and a range of 1.5 times the extremes, rounded to one digit.

**Fix.** A column with a label that fewer than five residents have is published as `text`, without labels. Its values stay
usable in models and in tables that name their labels. This is a threshold, and not differential privacy.

A second reading found that a file's profile was built twice, which doubled its counts, so that three residents sufficed. It is now built once.

**Why no full fix exists.** A draft must admit every value and label, or else `local up` refuses or drops valid trips. Take any
population and the finite range that its draft has, and move one resident's value beyond that range. The new draft must differ with
certainty, so no draft with finite ranges is differentially private for any epsilon. The same holds for a list of labels or modes. What is
left is to publish neither, or to have the user write them, which `dictionary.toml` does. A local cluster listens only on the loopback
address, and its user holds every diary.

**Rejected.** Omitting only the rare labels would make their trips read as missing. Ranges cannot be private for free: imports
need them to include every value, so any finite range moves with one diary, and noise would spend allowances before a ledger
exists. Publishing no ranges refuses means, histograms and weights. Requiring a dictionary breaks a documented use by someone who
holds all the diaries anyway.

**Tests.** `test_draft_shows_a_label_only_from_five_residents` and `test_draft_does_not_show_one_residents_label`; `test_draft_does_not_show_one_residents_extreme_value` is expected to fail.
