"""Diaries in memory, and the arrays that a model derives from them."""
