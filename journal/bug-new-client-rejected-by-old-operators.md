# The new client could not change limits on old operators

Found by an independent model tester, who was trying to break a fix.

**How it showed.** `job continue`, `job limits` and `consortium limits` failed with an unknown field.

**Cause.** `read_index` was in the body, where the earlier release forbids unknown fields.

**Fix.** It is in the query string.

**Test.** `test_bodies_of_limit_changes_have_only_the_fields_of_the_earlier_release`.
