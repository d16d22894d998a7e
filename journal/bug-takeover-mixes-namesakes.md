# A takeover put diaries under the consent of other people with the same identifiers

Found by an independent model tester.

**How it showed.** Two hosts numbered their residents from 1. The import of the revoked one's saved residents failed and advised `--replace`, which then
joined 600 pairs of diaries. A mean was 55 for 10, and used diaries whose owners had not allowed its purpose.

**Cause.** An enrolled key overrode a row's explicit key, on the assumption that the row's had never been enrolled.

**Fix.** A row whose key is not the enrolled one stops the import, also with `--replace`. On an empty disk the import knows no enrolled keys. The node therefore
looks up each stored key that differs from its roster's. If that key is enrolled too, it uses no diary and reports no erasure for the identifier.

**Cost.** Saved keys that were never enrolled must be left out of the residents file. Two nodes that share an identifier cannot be merged.
A residents file without keys cannot show that a row is another person's.

**Tests.** `test_takeover_of_other_people_with_equal_identifiers_is_refused` and `test_other_peoples_diaries_on_an_empty_disk_stay_out_of_queries`.
