"""Merges the trips of files with the stored ones."""
