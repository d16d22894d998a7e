"""What only earlier ledger formats need. Each `format_N` overrides the rules of the next one."""
