"""The parts of `Connection`: its sockets, its threads and what it remembers of the ledger."""
