# A segment's count of trips could be 5 standard errors too low

Found by a check of 2,000 tables on cohorts of 1,500 to 3,000 residents at epsilon 1, whose worst error was 5.4 standard errors.

**Cause.** The count is a share times a size. Its variance lacked the product of their variances, and its standard error came
from an interval that had already been cut off at 0.

**Fix.** Both are corrected. With 2,000 new seeds the worst error was 4.0, and the lowest coverage 97%.

**Cost.** Wider intervals where both factors are very noisy.

**Test.** `test_error_of_a_total_allows_for_an_uncertain_share_of_an_uncertain_size`.
