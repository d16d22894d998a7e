# Skims, outliers and OpenPATH: what remained of the reported limits

**Found by** the project's developers, as notes on earlier work. Each was checked again.

| Note | Result | Test |
|---|---|---|
| A code or a 0 in a later matrix of a sum | Codes count in every matrix, and a 0 in the larger one [stops the import](bug-zero-in-later-skim.md). A 0 in a smaller one is a time, as for transfers | `test_code_in_any_summand_means_no_path` |
| A repeated largest time | It stops the import if it is twice the next. A nearer one is the same input as a cap on real times, so it needs `no_path` | `test_unusual_code_on_many_pairs_must_be_declared` |
| Skims in `.zip` or `.xz` | Tables import | `test_table_of_skims_may_be_compressed` |
| One blank identifier in a long file | Only the trips that may own the row are skipped | `test_long_row_without_its_trip_id_skips_only_the_trips_that_it_may_belong_to` |
| A node whose covariate has another median | It imports | `test_draft_accepts_a_covariate_that_differs_by_node` |
| The limit of 10% | [Fixed](bug-skipped-trips-of-one-mode.md) | |
| Real outliers | By design: the import stops before any change. MTC's two densities are the same input as two typing errors, so only the host can confirm them, with the line that the error prints | |
| OpenPATH | No deployment's export was available. The mapping agrees with the dashboard's `pages/data.py` (headers, `N/A`, pairs of coordinates), with the server's sample of confirmed trips (times with microseconds and offsets), and with the example study's mode labels. No change was needed | `test_openpath_download_may_overlap_and_relabel_the_last` |
