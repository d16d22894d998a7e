"""Readers of diary and resident files."""
