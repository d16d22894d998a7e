"""The processes and event loops around the operator's core."""
