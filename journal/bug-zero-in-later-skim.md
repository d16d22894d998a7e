# A missing path in a later matrix of a sum was read as a time

Found by the project's developers.

**Symptom.** The project's own review noted that walking time plus a riding time of 0 made transit available.

**Cause.** A later matrix, such as a transfer time, may really be 0.

**Fix.** If a later matrix has the larger median and is 0 where the first shows a path, the import stops until it is
listed first or `no_path` is set.

**Test.** `test_zero_in_the_main_matrix_of_a_sum_is_not_taken_for_a_time` in `tests/importer/test_ambiguous_input.py`.
