"""Runs a simulated consortium as processes of one machine."""
