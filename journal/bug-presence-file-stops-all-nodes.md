# One damaged file stopped all of a simulated host's nodes

Found by an independent model tester.

**How it showed.** With one empty file of offline probabilities, `local start` started no node.

**Cause.** The launcher loaded every file before it forked, and the error ended it.

**Fix.** The error is raised in the forked node that owns the file, and names the file.

**Test.** `test_damaged_presence_file_stops_only_its_node`.
