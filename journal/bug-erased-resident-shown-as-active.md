# An erased resident's page said that studies may count them

Noticed by an independent model tester.

**How it showed.** After `node erase`, `consent show` said only "in force", and the page "Your consent is active".

**Cause.** The ledger records erasures, but the resident's record did not report them.

**Fix.** The record has `is_erased`, which the page and the command show, and which `consent verify --export` checks.

**Test.** `test_record_says_that_the_diary_is_erased`.
