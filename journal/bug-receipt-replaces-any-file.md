# `--receipt` and `audit export` replaced any file

Found by an independent model tester.

**How it showed.** A mistyped path lost the file that was there.

**Cause.** Neither checked what it replaced.

**Fix.** Each replaces only a file of its own kind. A receipt's path is checked after the request, so it never holds up
a revocation, and `consent receipt` fetches the receipt again. Dictionary drafts are now written atomically.

**Test.** `test_output_replaces_only_a_file_of_its_own_kind`.
