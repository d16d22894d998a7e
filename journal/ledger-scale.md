# The ledger at 4 million residents

A job stores a code for each resident, into a table of distinct histories, in place of six columns.
`benchmarks/cluster/ledger_scale.py` measures it, and its decision digest is the same as before.
