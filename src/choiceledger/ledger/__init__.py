"""Ledger entries, the replicated state machine and offline audit."""
