"""Errors and interval coverage of fits and analyses."""
