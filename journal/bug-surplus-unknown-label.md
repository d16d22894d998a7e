# A misspelt label gave a wrong surplus

Found by an independent model tester. `predict --surplus` accepted a label that the dictionary
lacks.

**Cause.** The surplus was the only expression that was not checked against the dictionary.

**Fix.** `resolve_task` checks its terms.

**Cost.** None.

**Test.** `test_surplus_is_checked_against_the_dictionary`.
