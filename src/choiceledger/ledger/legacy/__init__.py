"""What only the replay of earlier ledger formats needs."""
