"""Turns diaries into noised sums, in a time that depends only on public values."""
