# The allowance for an absent node depended on how dummies were coded

**Found by** an independent model tester. The case of many dummies appeared during the fix.

**How it showed.** A district of 3,000 among 30,000 residents had one of its five nodes absent. With the term `b * district`, the error
was 1.4 standard errors, and with `b * (1 - district)` 3.5. With a dummy for each of five districts, it was 3.5 for that district's own.

**Cause.** [The allowance](bug-outage-of-concentrated-information.md) grows as fewer residents have a parameter's attribute. Nobody has an attribute
for the reference group. That fraction was also relative to the median attribute, which is itself a dummy if there are many.

**Fix.** The fraction is relative to the common attributes. `estimation/search/reference_groups.py` finds a reference group's size from variance inflation factors
in the Hessian, among the terms that differ only in discrete factors: a constant and its dummies, or a time and its interactions. The errors are now 1.4 and 1.3,
and the two codings' standard errors 0.129 and 0.114.

**Rejected.** The inflation factor over all terms gave the intercity survey's constants a fraction of 0.02, since they are collinear with
times and costs. The mean magnitude of the residents' influence shows a district of 0.1 as 0.36, by arithmetic, and needs another block.

**Cost.** None without absent nodes. Otherwise such coefficients, and the constant, get the width of a small group's dummy: ten times wider in the case above.
Without a dictionary, an attribute of one alternative's term counts as a possible indicator, which lowered the fractions of a survey with
income terms to between 0.05 and 0.3. Reference groups changed no fraction in three other surveys, or in `town`.

**Products.** In `b * (time + w * (1 - district))` the error was still 2.5 standard errors. Each coefficient of a product now counts with the term that its search parameter multiplies, which gives 1.1
(`test_dummy_under_a_multiplier_covers_its_reference_district`).

**Limit.** A dummy in a term with a parameter inside a function has no such measure. Two fits of `exp(b * (1 - district))` covered. There, only a group of a few percent shows, in the Hessian's far layers.

**Tests.** `test_coefficient_covers_a_district_with_a_tenth_of_the_residents`, and the first four of `tests/estimation/test_regional_absence.py`.
