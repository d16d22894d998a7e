"""Checks of files against the data dictionary, and drafts of a dictionary."""
