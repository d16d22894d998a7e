"""Private travel mode choice estimation over a replicated consent ledger."""
